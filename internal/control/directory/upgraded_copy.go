package directory

// adoptUpgradedCopy counts a filled copy of disk format 1 or 2, which recorded no refresh, as refreshed if its disk is proven current.
// The mark proves nothing before this incarnation, so the copy must also hold this incarnation's registration.
func (d *Directory) adoptUpgradedCopy() {
	if !d.options.Store.IsProvenUpgrade() || len(d.AccessKeys.List()) == 0 {
		return
	}
	if own, isFound := d.Nodes.Get(string(d.options.Caller.NodeID)); !isFound || own.Incarnation != d.options.Replicas.GetIncarnation() {
		return
	}
	if err := d.saveRefreshedIncarnation(); err != nil {
		d.options.Logger.Warn("this node confirms no access key until it has reached the system bucket", "error", err)
	}
}
