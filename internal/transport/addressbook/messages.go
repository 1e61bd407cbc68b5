package addressbook

import "github.com/reelhouse/reelstore/internal/model/routing"

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:vartuple Claim exchangeRequest exchangeReply
//msgp:limit arrays:65536

// Claim is a node's statement of its address. Each of its claims has a higher Generation than all that it has seen.
type Claim struct {
	NodeID     routing.NodeID
	Address    string
	Generation uint64
}

// exchangeRequest is the header of wire.MethodExchangeAddresses.
type exchangeRequest struct {
	Sender Claim
	Digest uint64 // Of the sender's claims.
}

type exchangeReply struct {
	Claims []Claim // All that the node knows, or none if the digests match.
}
