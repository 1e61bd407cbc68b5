package directory

import (
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// refreshedKey is the record of the last incarnation under which a Refresh has succeeded.
const refreshedKey = "refreshed-incarnation"

// hasRefreshedInLineage reports whether a Refresh has succeeded since the disk was last known to be empty or lost.
func (d *Directory) hasRefreshedInLineage() bool {
	return d.HasRefreshed() || d.options.Replicas.IsInLineage(d.readRefreshedIncarnation())
}

// readRefreshedIncarnation returns 0 if the record is missing or unreadable.
func (d *Directory) readRefreshedIncarnation() (incarnation routing.Incarnation) {
	err := d.options.Store.ScanRecords(refreshedKey, func(_ string, value []byte) error {
		_, err := incarnation.UnmarshalMsg(value)
		return err
	})
	if err != nil {
		return 0
	}
	return incarnation
}

func (d *Directory) saveRefreshedIncarnation() error {
	return d.options.Store.Update(func(transaction *storage.Transaction) error {
		transaction.PutRecord(refreshedKey, wire.Encode(d.options.Replicas.GetIncarnation()))
		return nil
	})
}

// recordRefresh follows each Refresh that has succeeded.
func (d *Directory) recordRefresh() {
	if !d.HasRefreshed() {
		err := d.mirror.saveCursors() // It holds the system config, without which a restarted node cannot read the directory.
		if err == nil {
			err = d.saveRefreshedIncarnation()
		}
		if err != nil {
			d.options.Logger.Warn("the refresh of the directory was not recorded", "error", err)
		}
	}
	d.keys.firstRefreshEpoch.CompareAndSwap(nil, new(d.GetSystemConfig().GetEpoch()))
	d.keys.hasRefreshed.Store(true)
}
