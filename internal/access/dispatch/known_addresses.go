package dispatch

// ListKnownAddresses returns the addresses of the nodes that the dispatcher has used or learned of, in any order.
func (d *Dispatcher) ListKnownAddresses() (addresses []string) {
	for address := range d.servers.Range {
		addresses = append(addresses, address.(string))
	}
	return addresses
}
