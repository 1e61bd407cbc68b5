package directory

import (
	"context"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

// A restored acceptor can vote for two configs of one version. Their records differ in Version.OperationID, so the
// feed delivers the higher one to the sources of both configs (R11).

// detectFork schedules the partition's step if recorded has the version of installed, from which it differs.
// Forced configs are exempt, because R2 has not chosen them, and so is the system bucket, whose branches share no feed.
func (d *Directory) detectFork(installed, recorded *routing.Config) {
	if installed.Version == recorded.Version && installed.PartitionID != routing.SystemBucketID &&
		!installed.IsView() && !installed.IsRebuilding() && !recorded.IsRebuilding() {
		d.forkedVersions.Store(installed.PartitionID, installed.Version)
		d.OnStateChange(installed.PartitionID)
	}
}

// IsForked reports whether this node has seen the record of another config with the version of installed.
func (d *Directory) IsForked(installed *routing.Config) bool {
	version, _ := d.forkedVersions.Load(installed.PartitionID)
	return version == installed.Version
}

// ConfirmFork records installed, and reports whether the system bucket holds another config of that version nevertheless.
// Otherwise IsForked becomes false, and the sources of the other config detect the fork.
func (d *Directory) ConfirmFork(ctx context.Context, installed *routing.Config) (bool, error) {
	d.forkedVersions.CompareAndDelete(installed.PartitionID, installed.Version)
	err := d.RecordConfig(ctx, installed)
	if err == nil {
		_, err = d.ReadConfig(ctx, installed.PartitionID) // Calls detectFork.
	}
	if err != nil {
		d.forkedVersions.LoadOrStore(installed.PartitionID, installed.Version)
		return false, err
	}
	return d.IsForked(installed), nil
}
