package directory

// adoptUpgradedCopy counts a filled copy of disk format 1 or 2, which recorded no refresh, as refreshed before this start if its disk was at its mark.
// The mark shows nothing before its incarnation, so the copy must also hold that incarnation's registration.
func (d *Directory) adoptUpgradedCopy() {
	upgraded := d.options.Store.GetProvenUpgrade()
	if upgraded == 0 || len(d.AccessKeys.List()) == 0 {
		return
	}
	if own, isFound := d.Nodes.Get(string(d.options.Caller.NodeID)); !isFound || own.Incarnation != upgraded {
		return
	}
	if err := d.saveRefreshedIncarnation(); err != nil {
		d.options.Logger.Warn("this node confirms no access key until it has reached the system bucket", "error", err)
	}
}
