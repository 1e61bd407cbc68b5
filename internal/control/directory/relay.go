package directory

import (
	"context"
	"time"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// A relay passes its mirror on to other nodes, so that the system bucket's sources do not send every change to every node.

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:vartuple relayRequest relayReply relayedItem
//msgp:limit arrays:1048576

const (
	relayPageRows  = 1024
	relayPageBytes = 512 << 10
	// maxRelayLag is how long a relay serves without progress on a source's feed, and how long its followers wait for it.
	maxRelayLag = 5 * time.Second
)

// relayRequest is the header of wire.MethodRelay. It asks for the entries after a position in the feed of a relay's mirror.
type relayRequest struct {
	Incarnation   routing.Incarnation // Of the relay.
	Sequence      uint64
	Fingerprint   [2]uint64 // Of the follower's mirror. A relay with the same one sends no entries.
	SystemVersion uint64    // The reply's status carries a newer config of the system bucket.
	Head          uint64    // See wire.Cursor.
}

type relayReply struct {
	Incarnation routing.Incarnation
	Sequence    uint64
	Items       []relayedItem
	IsEnd       bool
	// SourceCursors are the relay's cursors from before it read the page. A follower that has applied the end page holds
	// everything that they cover (R8), and so continues from them in a refresh or after the relay has failed.
	SourceCursors    []wire.Cursor
	HasBeenAvailable bool // The relay's Directory.HasBeenAvailable.
	Head             uint64
}

type relayedItem struct {
	Entry object.Entry
	Body  []byte
}

// pullFromRelay applies the next page of relay.
func (d *Directory) pullFromRelay(ctx context.Context, relay *NodeRecord) (isEnd bool, err error) {
	cursor := d.mirror.getRelayCursor()
	request := &relayRequest{Incarnation: cursor.Incarnation, Sequence: cursor.Sequence, Head: cursor.Head,
		Fingerprint: d.mirror.getIntactFingerprint(), SystemVersion: d.GetSystemConfig().GetVersion()}
	response, err := wire.Call(ctx, d.options.Caller.GetTransport(relay.NodeID), relay.Address,
		rpc.Request{Method: wire.MethodRelay, Header: wire.Encode(request), Timeout: d.options.Caller.GetTransferTimeout(relay.Address), IsBulk: true})
	if err != nil {
		return false, err
	}
	var reply relayReply
	status, err := wire.DecodeResponse(response, &reply)
	if err == nil && status.Config != nil {
		err = d.options.Caller.Install(status.Config)
	}
	if err == nil && len(reply.Items) > 0 {
		err = d.applyRelayedItems(reply.Items)
	}
	if err != nil {
		return false, err
	}
	if reply.HasBeenAvailable {
		d.startup.markAvailable()
	}
	if d.mirror.setRelayCursor(wire.Cursor{Incarnation: reply.Incarnation, Sequence: reply.Sequence, Head: reply.Head}); reply.IsEnd {
		d.mirror.adoptCursors(d.GetSystemConfig(), reply.SourceCursors)
	}
	return reply.IsEnd, nil
}

func (d *Directory) applyRelayedItems(relayed []relayedItem) error {
	items := make([]replica.Item, len(relayed))
	for index := range relayed {
		items[index] = replica.Item{Entry: &relayed[index].Entry, Body: relayed[index].Body}
		if err := items[index].Entry.ValidateContent(items[index].Body); err != nil {
			return err
		}
	}
	return d.mirror.Apply(0, items...)
}

func (d *Directory) serveRelay(_ context.Context, _ *rpc.Call, request *relayRequest) (wire.Reply, error) {
	cursors, pulledAt := d.mirror.getSourceProgress()
	if time.Since(pulledAt) > maxRelayLag {
		return wire.Reply{}, wire.NewError(wire.CodeUnavailable, "node %s has not followed the system bucket for %s", d.options.Caller.NodeID, maxRelayLag)
	}
	page := &relayReply{Incarnation: d.options.Replicas.GetIncarnation(), SourceCursors: cursors, HasBeenAvailable: d.HasBeenAvailable()}
	reply := wire.Reply{Message: page}
	if config := d.GetSystemConfig(); config.GetVersion() > request.SystemVersion {
		reply.Status.Config = config
	}
	if summary := d.mirror.GetSummary(); summary.Fingerprint == request.Fingerprint {
		page.Sequence, page.Head, page.IsEnd = summary.Head, summary.Head, true
		return reply, nil
	}
	cursor := wire.Cursor{Incarnation: request.Incarnation, Sequence: request.Sequence, Head: request.Head}
	page.Sequence = replica.GetResumeSequence(cursor, cursor.SourceID, d.options.Store.GetIdentity())
	return reply, d.fillRelayPage(page)
}

// fillRelayPage adds the entries after page.Sequence, and advances that.
func (d *Directory) fillRelayPage(page *relayReply) error {
	feed, err := d.options.Store.ReadFeed(routing.MirrorSourceID, page.Sequence, relayPageRows)
	if page.Head, page.IsEnd = max(feed.Head, page.Sequence), feed.IsEnd; err != nil || len(feed.Rows) == 0 {
		return err
	}
	keys := make([]string, len(feed.Rows))
	for index, row := range feed.Rows {
		keys[index] = row.Key
	}
	entries, bodies, err := d.options.Store.ReadEntries(routing.MirrorSourceID, keys, relayPageBytes)
	if err != nil {
		return err
	}
	for index, stored := range entries {
		if stored.IsDamaged {
			return wire.NewError(wire.CodeUnavailable, "directory key %s is damaged on node %s", keys[index], d.options.Caller.NodeID)
		}
		page.Items, page.Sequence = append(page.Items, relayedItem{stored.Entry, bodies[index]}), feed.Rows[index].Sequence
	}
	page.IsEnd = feed.IsEnd && len(entries) == len(keys)
	return nil
}
