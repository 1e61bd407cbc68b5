package multipart

import (
	"context"
	"slices"
	"strconv"
	"strings"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// Disk format 1 stored a part under its upload's ID alone. Such a key is not routed, so it stays in the root when a split
// takes the upload. This file moves those parts to their present keys. Nothing writes a legacy part.

// uploadedAtAttribute preserves the ModifiedAt of a migrated part.
const uploadedAtAttribute = object.ReservedAttributePrefix + "uploaded-at"

func (n Name) isLegacy() bool { return len(n.ID) == legacyIDLength }

func getLegacyPartPrefix(id string) string { return object.LegacyPartPrefix + id + "/" }

// getPartTime returns when the part in entry was uploaded.
func getPartTime(entry *object.Entry) int64 {
	if uploadedAt, err := strconv.ParseInt(entry.GetAttribute(uploadedAtAttribute), 10, 64); err == nil {
		return uploadedAt
	}
	return entry.ModifiedAt
}

// migrateParts must precede every read of an upload's parts. It is idempotent, and may run concurrently with any call.
func (s *Service) migrateParts(ctx context.Context, name Name) error {
	if !name.isLegacy() {
		return nil
	}
	numbers, _, err := s.listPartNumbers(ctx, name.Bucket, getLegacyPartPrefix(name.ID), 0, MaxPartNumber)
	if err != nil {
		return err
	}
	return runForEachPart(ctx, numbers, func(ctx context.Context, index int) error { return s.migratePart(ctx, name, numbers[index]) })
}

// migratePart writes the part only if its key was never written. So it never replaces a later part with the same number,
// even one that is written concurrently.
func (s *Service) migratePart(ctx context.Context, name Name, number int) error {
	legacyKey := formatPartKey(getLegacyPartPrefix(name.ID), number)
	found, err := s.Dispatcher.Get(ctx, name.Bucket, legacyKey, dispatch.GetOptions{IsHeadOnly: true})
	if wire.GetCode(err) == wire.CodeNotFound {
		return nil
	} else if err != nil {
		return err
	}
	legacy := &found.Entry
	entry := &object.Entry{Key: formatPartKey(name.getPartPrefix(), number), Size: legacy.Size, MD5: legacy.MD5, Extents: legacy.Extents,
		Attributes: append(slices.Clone(legacy.Attributes), object.Attribute{Name: uploadedAtAttribute, Value: strconv.FormatInt(legacy.ModifiedAt, 10)})}
	options := dispatch.WriteOptions{Condition: wire.Condition{Kind: wire.IfVersion}, BlobSourceKey: legacyKey}
	if _, err = s.Dispatcher.Write(ctx, name.Bucket, entry, nil, options); wire.GetCode(err) == wire.CodeMissingChunk {
		err = s.writePartCopy(ctx, found, *entry, options.Condition)
	}
	if err != nil && wire.GetCode(err) != wire.CodePreconditionFailed {
		return err
	}
	return s.deleteEntry(ctx, name.Bucket, legacyKey)
}

// writePartCopy writes entry with a copy of the bytes of source, which is in another partition.
func (s *Service) writePartCopy(ctx context.Context, source *dispatch.Object, entry object.Entry, condition wire.Condition) error {
	body := s.Dispatcher.OpenBody(ctx, source, object.Range{})
	defer body.Close()
	extent, err := s.Dispatcher.UploadBlob(ctx, source.Bucket, entry.Key, body)
	if err == nil {
		entry.Extents = []object.Extent{extent}
		_, err = s.Dispatcher.Write(ctx, source.Bucket, &entry, nil, dispatch.WriteOptions{Condition: condition})
	}
	return err
}

// sweepLegacyParts migrates the legacy parts of this copy, and deletes those of uploads that have ended. Only a listing of
// all records reveals the key of an upload ID.
func (p *partitionSweep) sweepLegacyParts(ctx context.Context) error {
	var ids []string
	err := p.scanRows(storage.ScanOptions{Prefix: object.LegacyPartPrefix, Delimiter: "/"}, func(row *wire.Row) (string, error) {
		id, _, _ := strings.Cut(row.Key[len(object.LegacyPartPrefix):], "/")
		ids = append(ids, id)
		return getLegacyPartPrefix(id) + afterAllSuffixes, nil
	})
	if err != nil || len(ids) == 0 {
		return err
	}
	names, err := p.service.listUnfinishedUploads(ctx, p.config.Name)
	for _, id := range ids {
		if err != nil {
			break
		} else if name, isUnfinished := names[id]; isUnfinished {
			err = p.service.migrateParts(ctx, name)
		} else {
			err = p.service.deletePartEntries(ctx, p.config.Name, getLegacyPartPrefix(id))
		}
	}
	return err
}

// listUnfinishedUploads returns the open and the decided uploads of bucket by their IDs.
func (s *Service) listUnfinishedUploads(ctx context.Context, bucket string) (map[string]Name, error) {
	names, options := map[string]Name{}, dispatch.ListOptions{Prefix: object.UploadPrefix}
	for {
		page, err := s.Dispatcher.List(ctx, bucket, options)
		if err != nil {
			return nil, err
		}
		for _, item := range page.Items {
			if name, isValid := parseHiddenKey(bucket, item.Key); isValid && state(item.PartCount) != stateCompleted {
				names[name.ID] = name
			}
			options.StartAfter = item.Key
		}
		if !page.IsTruncated {
			return names, nil
		}
	}
}
