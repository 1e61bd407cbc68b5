package s3import

import (
	"context"
	"time"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/base/version"
	"github.com/reelhouse/reelstore/internal/control/assignment"
	"github.com/reelhouse/reelstore/internal/model/requester"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// This file holds the operators' commands. The caller has checked their rights.

// checkTimeout is below the timeout of the command.
const checkTimeout = 8 * time.Second

// CheckSource returns an error unless this node can list source, and every node supports its options.
func (s *Service) CheckSource(ctx context.Context, source *adminapi.ImportSource) error {
	if source.IsSizeOnly || source.ShouldSkipTags { // A node of an earlier release would ignore them.
		if current, err := s.options.Directory.ReadClusterVersion(ctx); err != nil {
			return err
		} else if current < version.Cluster5 {
			return wire.NewError(wire.CodePreconditionFailed, "--size-only and --skip-tags need cluster version %d, and the cluster has %d; finalize the upgrade first", version.Cluster5, current)
		}
	}
	connected, err := s.options.Connect(source)
	if err != nil {
		return wire.WrapInvalid(err)
	}
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	if _, err := connected.ListPage(ctx, ListQuery{}); err != nil {
		return wire.NewError(wire.CodePreconditionFailed, "node %s cannot list bucket %q of the source: %v", s.options.Caller.NodeID, source.Bucket, err)
	}
	return nil
}

// StartImport returns once every partition of the bucket of root fetches its unwritten keys from source.
func (s *Service) StartImport(ctx context.Context, root *routing.Config, source *adminapi.ImportSource) (*adminapi.Import, error) {
	created := &record{BucketID: root.PartitionID, ImportID: routing.DrawID[uint64](), Source: *source}
	root, err := s.options.Reconfigurer.Propose(ctx, root.PartitionID, func(current *routing.Config) (*routing.Config, error) {
		successor, err := current.StartImport(created.ImportID)
		if err != nil {
			return nil, wire.NewError(wire.CodeConflict, "%v", err)
		}
		return successor, nil
	})
	if err == nil { // The record follows, so that no worker can end an import that has not begun.
		err = s.records.Update(ctx, root.PartitionID.String(), func(*record) (*record, error) { return created, nil })
	}
	if err == nil {
		err = s.options.Reconfigurer.PropagateState(ctx, root)
	}
	return &adminapi.Import{Source: created.describeSource(), State: adminapi.ImportRunning}, err
}

// StopImport ends the import of the bucket of root.
func (s *Service) StopImport(ctx context.Context, root *routing.Config) (*adminapi.Import, error) {
	known, err := s.records.Read(ctx, root.PartitionID.String())
	if err == nil && root.Settings.Site.ImportID != 0 {
		err = s.endImport(ctx, root.PartitionID, root.Settings.Site.ImportID)
	}
	if err == nil && known != nil {
		err = s.endImport(ctx, root.PartitionID, known.ImportID)
	}
	if err != nil {
		return nil, err
	}
	described, err := s.DescribeImport(ctx, root)
	if wire.GetCode(err) == wire.CodeNotFound && root.Settings.Site.ImportID != 0 { // No worker has saved its progress.
		return &adminapi.Import{State: adminapi.ImportStopped}, nil
	}
	return described, err
}

// endImport makes the bucket stop fetching for importID, and then removes the record with the credential.
func (s *Service) endImport(ctx context.Context, bucketID routing.PartitionID, importID uint64) error {
	root, err := s.options.Reconfigurer.Propose(ctx, bucketID, func(current *routing.Config) (*routing.Config, error) { return current.EndImport(importID), nil })
	if err == nil {
		err = s.options.Reconfigurer.PropagateState(ctx, root)
	}
	if err != nil {
		return err
	}
	return s.records.Update(requester.WithWaitCheck(ctx, nil), bucketID.String(), func(known *record) (*record, error) {
		if known != nil && known.ImportID == importID {
			return nil, nil
		}
		return known, nil
	})
}

// DescribeImport describes the last import of the bucket of root.
func (s *Service) DescribeImport(ctx context.Context, root *routing.Config) (*adminapi.Import, error) {
	// A worker removes the record last, so this order never finds an ended import without its result.
	known, err := s.records.Read(ctx, root.PartitionID.String())
	if err == nil {
		root, err = s.options.Reconfigurer.FetchConfig(ctx, root.PartitionID)
	}
	tracker := assignment.NewTracker[progress](s.options.Dispatcher, progressKey)
	if err == nil {
		err = s.loadProgress(ctx, tracker, root.Name)
	}
	if err != nil {
		return nil, err
	}
	saved, importID := tracker.GetState(), root.Settings.Site.ImportID
	switch {
	case importID != 0 && (known == nil || known.ImportID != importID):
		return &adminapi.Import{State: adminapi.ImportFailed, Error: "the start of the import was interrupted"}, nil
	case known == nil && saved.ImportID == 0:
		return nil, wire.NewError(wire.CodeNotFound, "bucket %s has had no import", root.Name)
	case known == nil && saved.State != adminapi.ImportDone:
		saved.State = adminapi.ImportStopped
	case known != nil && known.ImportID != saved.ImportID:
		return &adminapi.Import{Source: known.describeSource(), State: adminapi.ImportRunning}, nil
	case known != nil && saved.State == adminapi.ImportDone: // The bucket may still fetch.
		saved.State = adminapi.ImportRunning
	}
	return &saved.Import, nil
}
