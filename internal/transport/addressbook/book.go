// Package addressbook finds nodes whose addresses have changed, without consensus. A node that has moved issues a numbered
// claim. The directory distributes claims, and nodes that fail to reach each other exchange them directly.
package addressbook

import (
	"cmp"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

// Book is one node's knowledge of addresses. A wrong entry costs time only, because each request names its recipient.
type Book struct {
	self         Claim // With generation 0.
	checkAddress func(address string) error
	claims       sync.Map      // Of Claim, by routing.NodeID. Writers hold mutex.
	changed      chan struct{} // This node or a suspect has a new claim, or there is a first suspect.

	mutex    sync.Mutex
	digest   uint64 // Of claims.
	disputed Claim  // The highest claim that puts this node at another address.
	suspects map[routing.NodeID]*suspect
}

// NewBook returns the book of the node nodeID at address. checkAddress fails if another process serves nodeID at the
// given address. It may block.
func NewBook(nodeID routing.NodeID, address string, checkAddress func(address string) error) *Book {
	return &Book{self: Claim{NodeID: nodeID, Address: address}, checkAddress: checkAddress, changed: make(chan struct{}, 1),
		suspects: map[routing.NodeID]*suspect{}}
}

// Resolve returns the address of nodeID, which a config or the directory lists at listedAddress. b may be nil.
func (b *Book) Resolve(nodeID routing.NodeID, listedAddress string) string {
	switch {
	case b == nil:
		return listedAddress
	case nodeID == b.self.NodeID:
		return b.self.Address
	}
	return cmp.Or(b.getClaim(nodeID).Address, listedAddress)
}

func (b *Book) getClaim(nodeID routing.NodeID) Claim {
	value, _ := b.claims.Load(nodeID)
	claim, _ := value.(Claim)
	return claim
}

// GetOwnClaim returns this node's address, with generation 0 if it has never changed.
func (b *Book) GetOwnClaim() Claim { return cmp.Or(b.getClaim(b.self.NodeID), b.self) }

// AddClaims keeps the highest claim of each node. It does not block.
func (b *Book) AddClaims(claims ...Claim) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, claim := range claims {
		switch {
		case claim.Generation == 0 || !claim.isAbove(b.getClaim(claim.NodeID)):
		case claim.NodeID != b.self.NodeID || claim.Address == b.self.Address:
			b.storeClaim(claim)
		case claim.isAbove(b.disputed):
			b.disputed = claim
			b.signalChange()
		}
	}
}

// storeClaim requires b.mutex.
func (b *Book) storeClaim(claim Claim) {
	b.digest += claim.computeHash() - b.getClaim(claim.NodeID).computeHash()
	b.claims.Store(claim.NodeID, claim)
	if suspected := b.suspects[claim.NodeID]; suspected != nil {
		b.suspects[claim.NodeID] = &suspect{listedAddress: suspected.listedAddress, failedAt: suspected.failedAt}
		b.signalChange()
	}
}

// ReplaceAddress issues a claim above the one that lists this node at address under generation, which is 0 in a config.
// It fails if another process serves this node's ID there: the two would take each other's sources without end.
func (b *Book) ReplaceAddress(address string, generation uint64) error {
	if address == b.self.Address {
		return nil
	}
	if err := b.checkAddress(address); err != nil {
		return err
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.GetOwnClaim().Generation <= generation {
		b.storeClaim(Claim{b.self.NodeID, b.self.Address, generation + 1})
		b.signalChange()
	}
	return nil
}

// refuteDispute replaces the highest known claim that puts this node at another address.
func (b *Book) refuteDispute() error {
	b.mutex.Lock()
	disputed := b.disputed
	b.mutex.Unlock()
	if disputed.Generation == 0 {
		return nil
	}
	return b.ReplaceAddress(disputed.Address, disputed.Generation)
}

// listClaims returns every claim, or none if digest is that of this book.
func (b *Book) listClaims(digest uint64) (claims []Claim) {
	if digest != b.getDigest() {
		for _, claim := range b.claims.Range {
			claims = append(claims, claim.(Claim))
		}
	}
	return claims
}

func (b *Book) getDigest() uint64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.digest
}

func (b *Book) signalChange() {
	select {
	case b.changed <- struct{}{}:
	default:
	}
}

// isAbove orders the claims of one node. A node that has lost its disk may issue a generation twice.
func (c Claim) isAbove(other Claim) bool {
	return cmp.Or(cmp.Compare(c.Generation, other.Generation), cmp.Compare(c.Address, other.Address)) > 0
}

func (c Claim) computeHash() uint64 {
	if c.Generation == 0 {
		return 0
	}
	return xxh3.HashStringSeed(string(c.NodeID)+" "+c.Address, c.Generation)
}
