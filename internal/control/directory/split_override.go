package directory

import (
	"context"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

// splitOverrideTable has a record for each child whose interval a forced config of its parent may cover (R14).
// A forced recovery writes that record and then reads the child's config. A fenced child source writes the config and
// then reads the record. So at least one of the two sees the other.
const splitOverrideTable = "split-override/"

// RecordSplitOverride announces a forced config that covers the interval of childID. If it returns a config of that child,
// the forced config must not be installed.
func (d *Directory) RecordSplitOverride(ctx context.Context, childID routing.PartitionID) (*routing.Config, error) {
	err := NewTable[struct{}](d, splitOverrideTable).Update(ctx, childID.String(), func(*struct{}) (*struct{}, error) { return &struct{}{}, nil })
	if err != nil {
		return nil, err
	}
	return d.ReadConfig(ctx, childID)
}

// PreventSplitOverride reports whether every call of RecordSplitOverride for child, past or future, finds that child or fails.
func (d *Directory) PreventSplitOverride(ctx context.Context, child *routing.Config) bool {
	isRecordAbsent := func() bool {
		record, err := NewTable[struct{}](d, splitOverrideTable).Read(ctx, child.PartitionID.String())
		return err == nil && record == nil
	}
	// An overridden child should not be published, so the record is also read first.
	if !isRecordAbsent() || d.CheckRestored(ctx, "a forced recovery of bucket "+child.Name) != nil {
		return false
	}
	return d.RecordConfig(ctx, child) == nil && isRecordAbsent()
}
