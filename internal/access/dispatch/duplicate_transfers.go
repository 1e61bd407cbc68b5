package dispatch

import "slices"

// The handshake of a paced chunk may wait in the link's queue for longer than its hedge delay. The attempts then share a link
// that carries only one of them within maxTransitTime, so all but one must end.

// findCarrier returns the node to or from which the operation's chunk is in transit, or nil. It also returns nil unless the
// pacing allows that chunk alone, since the bytes on a connection could otherwise belong to another.
func (o *operation) findCarrier() *server {
	use := o.link
	if use == nil || use.pacedLimit != 1 || o.call.isAmongSmallPuts {
		return nil
	}
	if !slices.Contains(o.outstanding, use.carrier) || !use.isInTransit(use.carrier) {
		use.carrier = nil
		if index := slices.IndexFunc(o.outstanding, use.isInTransit); index >= 0 {
			use.carrier = o.outstanding[index]
		}
	}
	return use.carrier
}

func (u *linkUse) isInTransit(target *server) bool {
	return u.observer.IsTransferringWith(target.address, u.isUpload)
}

// dropDuplicateTransfers spares an attempt that takes no bandwidth, which may be about to succeed, and a connection that
// carries a chunk in the other direction.
func (o *operation) dropDuplicateTransfers() {
	use, carrier := o.link, o.findCarrier()
	for _, other := range o.outstanding {
		if carrier != nil && other != carrier && use.isInTransit(other) && !use.observer.IsTransferringWith(other.address, !use.isUpload) {
			use.observer.DropBulkConnection(other.address)
		}
	}
}
