package uploads

import (
	"cmp"
	"context"
	"time"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/consensus"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// decidedUploadTimeout bounds how long a write waits for the object of a decided upload that precedes it.
const decidedUploadTimeout = time.Second

// writeDecidedUpload writes the object of an upload whose Complete has been decided on base, so that a later write of
// the key follows it (R6). After a failure the two compete in base's instance, and the upload is reopened if it loses.
func (r Resolver) writeDecidedUpload(ctx context.Context, config *routing.Config, key string, base *object.Entry) error {
	ctx, cancel := context.WithTimeout(ctx, decidedUploadTimeout)
	defer cancel()
	return r.visitDecisions(ctx, config, key, func(string) bool { return true }, func(_ string, decision *wire.PutRequest) error {
		if decision.Token.Version != consensus.ComputeSuccessor(config, key, base.Version) { // The decision has lost its base.
			return nil
		}
		write, err := decision.CreateEntry(nil)
		if err != nil {
			return err
		}
		return r.WriteOrdered(ctx, config, write, true)
	})
}

// CheckDecision returns CodeInvalid unless request is the write that a decided upload has stored. The MAC of its token may
// date from a cluster secret that has been retired since.
func (r Resolver) CheckDecision(ctx context.Context, config *routing.Config, request *wire.PutRequest) (err error) {
	isDecided := false
	if request.Entry.PartCount > 0 {
		err = r.visitDecisions(ctx, config, request.Entry.Key, func(string) bool { return true }, func(_ string, decision *wire.PutRequest) error {
			isDecided = isDecided || decision.Token == request.Token && decision.Entry.ComputeDigest(nil) == request.Entry.ComputeDigest(nil)
			return nil
		})
	}
	if isDecided {
		return r.refuseCopiedDecision(ctx, config, request)
	}
	return cmp.Or(err, error(wire.NewError(wire.CodeInvalid, "the write token was not issued for this bucket, key and content")))
}

// refuseCopiedDecision returns an error if the decision of request was made in the bucket's origin (R23). No write of this bucket competes
// in its instance, so it is never written here. It is void, which CodeConflict reports, unless the key has reached its version.
func (r Resolver) refuseCopiedDecision(ctx context.Context, config *routing.Config, request *wire.PutRequest) error {
	site, version := config.Settings.Site, request.Token.Version
	if site.Generation == 0 || !version.IsBelow(object.GetUpgradeBase(0, site.Generation)) {
		return nil
	} else if site.Role != routing.RolePrimary { // The object may yet be copied.
		return wire.NewRoleError(config)
	}
	head, err := r.ReadEntry(ctx, config, request.Entry.Key, true)
	if err != nil {
		return err
	} else if head.Version.IsBelow(version) {
		return wire.NewError(wire.CodeConflict, "a handover has interrupted the Complete of key %q", request.Entry.Key)
	}
	return wire.NewError(wire.CodeSuperseded, "key %q has version %s", request.Entry.Key, head.Version)
}

// visitDecisions calls visit, until it fails, with the write of each decided upload of key whose ID satisfies isSelected.
func (r Resolver) visitDecisions(ctx context.Context, config *routing.Config, key string, isSelected func(id string) bool,
	visit func(id string, decision *wire.PutRequest) error) error {
	return r.visitUploadRecords(ctx, config, key, func(item *wire.ListItem) bool {
		return object.IsDecidedUpload(key, item.Key, item.PartCount) && isSelected(object.GetUploadID(item.Key))
	}, func(record *object.Entry) error {
		if entry, token, err := wire.DecodeUploadDecision(key, record); err == nil && len(entry.Extents) > 0 { // The record may have changed.
			return visit(object.GetUploadID(record.Key), &wire.PutRequest{Token: token, Entry: *entry})
		}
		return nil
	})
}

// visitUploadRecords calls visit, until it fails, with the current version of each upload record of key whose row satisfies isSelected.
func (r Resolver) visitUploadRecords(ctx context.Context, config *routing.Config, key string, isSelected func(*wire.ListItem) bool,
	visit func(record *object.Entry) error) error {
	recordKeys, err := r.listUploadRecords(ctx, config, key, isSelected)
	if err != nil {
		return err
	}
	for _, recordKey := range recordKeys {
		record, err := r.ReadEntry(ctx, config, recordKey, false)
		if err == nil {
			err = visit(record)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// listUploadRecords returns the keys of those upload records of key whose rows satisfy isSelected.
func (r Resolver) listUploadRecords(ctx context.Context, config *routing.Config, key string, isSelected func(*wire.ListItem) bool) (recordKeys []string, err error) {
	for _, prefix := range object.ListRecordPrefixes(key) {
		request := &wire.ListRequest{Prefix: prefix, Limit: wire.MaxListLimit}
		for isTruncated := true; isTruncated; {
			page, err := r.ListAtVersion(ctx, config, request)
			if err != nil {
				return nil, err
			}
			for _, item := range page.Items {
				if request.StartAfter = item.Key; isSelected(&item) {
					recordKeys = append(recordKeys, item.Key)
				}
			}
			isTruncated = page.IsTruncated
		}
	}
	return recordKeys, nil
}
