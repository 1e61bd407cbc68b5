package simulation

import (
	"fmt"
	"slices"

	"github.com/tinylib/msgp/msgp"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/continuity"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// message is a request or its response on the simulated network. It is immutable.
type message struct {
	id       uint64 // Shared by a request and its response.
	from, to string // Names of endpoints.
	address  string // That the request was sent to.
	request  *rpc.Request
	response *rpc.Response // Nil in a request.
	// finish ends the call. Only its first use has an effect.
	finish func(rpc.Response, error)
}

// getFence returns the bucket and config version that the request names, or zeros.
func (m *message) getFence() wire.Fence {
	if target, isFound := wire.PeekTarget(m.request); isFound {
		return wire.Fence{PartitionID: target.PartitionID, ConfigVersion: target.ConfigVersion}
	}
	switch request := m.decodeRequest().(type) {
	case interface{ GetFence() wire.Fence }:
		return request.GetFence()
	case *wire.ExchangeConfigRequest:
		return wire.Fence{PartitionID: request.PartitionID, ConfigVersion: request.Config.GetVersion()}
	}
	return wire.Fence{}
}

// isAccept reports whether the request is the second phase of Paxos.
func (m *message) isAccept() bool {
	switch request := m.decodeRequest().(type) {
	case *wire.ConfigPaxosRequest:
		return request.Value != nil
	case *wire.InstancePaxosRequest:
		return request.Value != nil
	}
	return false
}

// filter selects messages.
type filter func(*message) bool

func matchAll(filters ...filter) filter {
	return func(m *message) bool {
		return !slices.ContainsFunc(filters, func(isMatch filter) bool { return !isMatch(m) })
	}
}

// matchRequests selects the requests with one of methods.
func matchRequests(methods ...rpc.Method) filter {
	return func(m *message) bool { return m.response == nil && slices.Contains(methods, m.request.Method) }
}

// matchValues selects the requests by which a coordinator makes a source store an entry or accept a value.
func matchValues() filter {
	return func(m *message) bool {
		return m.response == nil && (m.request.Method == wire.MethodReplicate || m.request.Method == wire.MethodInstancePaxos && m.isAccept())
	}
}

// matchHeartbeats selects heartbeats and their replies.
func matchHeartbeats() filter {
	return func(m *message) bool { return m.request.Method == wire.MethodHeartbeat }
}

func matchSender(names ...string) filter {
	return func(m *message) bool { return slices.Contains(names, m.from) }
}

func matchReceiver(names ...string) filter {
	return func(m *message) bool { return slices.Contains(names, m.to) }
}

// matchCrossing selects the messages between names and all other endpoints.
func matchCrossing(names ...string) filter {
	return func(m *message) bool { return slices.Contains(names, m.from) != slices.Contains(names, m.to) }
}

func matchBucket(partitionID routing.PartitionID) filter {
	return func(m *message) bool { return m.getFence().PartitionID == partitionID }
}

// methodType names a method and creates its headers.
type methodType struct {
	name                       string
	createRequest, createReply func() any
}

func describeMethod[Request, Reply any](name string) methodType {
	return methodType{name, func() any { return new(Request) }, func() any { return new(Reply) }}
}

var methodTypes = map[rpc.Method]methodType{
	wire.MethodLookup:           describeMethod[wire.LookupRequest, struct{}]("Lookup"),
	wire.MethodGet:              describeMethod[wire.GetRequest, wire.GetReply]("Get"),
	wire.MethodReadVote:         describeMethod[wire.ReadVoteRequest, struct{}]("ReadVote"),
	wire.MethodGetChunk:         describeMethod[wire.GetChunkRequest, struct{}]("GetChunk"),
	wire.MethodPutChunk:         describeMethod[wire.PutChunkRequest, struct{}]("PutChunk"),
	wire.MethodChunkToken:       describeMethod[wire.ChunkTokenRequest, wire.ChunkToken]("ChunkToken"),
	wire.MethodToken:            describeMethod[wire.TokenRequest, wire.Token]("Token"),
	wire.MethodPut:              describeMethod[wire.PutRequest, struct{}]("Put"),
	wire.MethodList:             describeMethod[wire.ListRequest, wire.ListReply]("List"),
	wire.MethodGetVersion:       describeMethod[wire.GetVersionRequest, wire.GetVersionReply]("GetVersion"),
	wire.MethodChangeVersion:    describeMethod[wire.ChangeVersionRequest, wire.ChangeVersionReply]("ChangeVersion"),
	wire.MethodReadClock:        describeMethod[wire.Fence, wire.ClockReply]("ReadClock"),
	wire.MethodReadNodeClock:    describeMethod[struct{}, wire.ClockReply]("ReadNodeClock"),
	wire.MethodWatch:            describeMethod[wire.WatchRequest, wire.WatchReply]("Watch"),
	wire.MethodExport:           describeMethod[wire.ExportRequest, wire.GetReply]("Export"),
	wire.MethodListRows:         describeMethod[wire.ListRowsRequest, wire.ListReply]("ListRows"),
	wire.MethodImport:           describeMethod[wire.ImportRequest, struct{}]("Import"),
	wire.MethodChangeWait:       describeMethod[wire.ChangeWaitRequest, struct{}]("ChangeWait"),
	wire.MethodChangePage:       describeMethod[wire.ChangePageRequest, wire.ChangePage]("ChangePage"),
	wire.MethodKeyStates:        describeMethod[wire.FetchRequest, wire.KeyStatesReply]("KeyStates"),
	wire.MethodVersions:         describeMethod[wire.VersionsRequest, wire.VersionsReply]("Versions"),
	wire.MethodReplicate:        describeMethod[wire.ReplicateRequest, wire.Vote]("Replicate"),
	wire.MethodReplicateChunk:   describeMethod[wire.ReplicateChunkRequest, wire.Vote]("ReplicateChunk"),
	wire.MethodRenewBlob:        describeMethod[wire.RenewBlobRequest, struct{}]("RenewBlob"),
	wire.MethodReplicateRenewal: describeMethod[wire.ReplicateRenewalRequest, wire.Vote]("ReplicateRenewal"),
	wire.MethodFetch:            describeMethod[wire.FetchRequest, wire.FetchReply]("Fetch"),
	wire.MethodFetchChunk:       describeMethod[wire.FetchChunkRequest, wire.FetchChunkReply]("FetchChunk"),
	wire.MethodScan:             describeMethod[wire.ScanRequest, wire.ScanReply]("Scan"),
	wire.MethodInstancePaxos:    describeMethod[wire.InstancePaxosRequest, wire.InstancePaxosReply]("InstancePaxos"),
	wire.MethodCommit:           describeMethod[wire.CommitRequest, struct{}]("Commit"),
	wire.MethodConfigPaxos:      describeMethod[wire.ConfigPaxosRequest, wire.ConfigPaxosReply]("ConfigPaxos"),
	wire.MethodExchangeConfig:   describeMethod[wire.ExchangeConfigRequest, wire.ExchangeConfigReply]("ExchangeConfig"),
	wire.MethodSync:             describeMethod[wire.Fence, wire.Vote]("Sync"),
	wire.MethodProbe:            describeMethod[wire.Fence, wire.Vote]("Probe"),
	wire.MethodLimitWrites:      describeMethod[wire.LimitWritesRequest, wire.LimitWritesReply]("LimitWrites"),
	wire.MethodAnnounce:         describeMethod[wire.AnnounceRequest, wire.AnnounceReply]("Announce"),
	wire.MethodFeed:             describeMethod[wire.FeedRequest, wire.FeedReply]("Feed"),
	wire.MethodBackfill:         describeMethod[wire.FetchRequest, wire.FetchReply]("Backfill"),
	wire.MethodBackfillChunk:    describeMethod[wire.FetchChunkRequest, wire.FetchChunkReply]("BackfillChunk"),
	wire.MethodLostBody:         describeMethod[wire.LostBodyRequest, wire.LostBodyReply]("LostBody"),
	wire.MethodVerify:           describeMethod[wire.ScanRequest, wire.ScanReply]("Verify"),
	wire.MethodRestoreDirectory: describeMethod[routing.Config, struct{}]("RestoreDirectory"),
	wire.MethodFenceChild:       describeMethod[wire.FenceChildRequest, wire.ExchangeConfigReply]("FenceChild"),

	wire.MethodReplicateTombstones: describeMethod[wire.ReplicateTombstonesRequest, wire.Vote]("ReplicateTombstones"),
	wire.MethodRelay:               describeMethod[struct{}, struct{}]("Relay"),
	wire.MethodReportLoad:          describeMethod[struct{}, struct{}]("ReportLoad"),
	wire.MethodAdmin:               describeMethod[struct{}, struct{}]("Admin"),

	wire.MethodHeartbeat:           describeMethod[continuity.Heartbeat, continuity.Heartbeat]("Heartbeat"),
	wire.MethodExchangeCheckpoints: describeMethod[wire.CheckpointState, wire.CheckpointState]("ExchangeCheckpoints"),
}

func getMethodType(method rpc.Method) methodType {
	if known, isKnown := methodTypes[method]; isKnown {
		return known
	}
	return describeMethod[struct{}, struct{}](fmt.Sprintf("Method%d", method))
}

func (m *message) decodeRequest() any {
	request := getMethodType(m.request.Method).createRequest()
	if header, isDecodable := request.(msgp.Unmarshaler); isDecodable {
		_, _ = header.UnmarshalMsg(m.request.Header) // The simulated network does not corrupt messages.
	}
	return request
}

func (m *message) String() string {
	method := getMethodType(m.request.Method)
	if m.response == nil {
		return fmt.Sprintf("#%d %s>%s %s %+v", m.id, m.from, m.to, method.name, m.decodeRequest())
	}
	reply, _ := method.createReply().(msgp.Unmarshaler)
	status, err := wire.DecodeResponse(*m.response, reply)
	if err != nil {
		reply = nil
	}
	return fmt.Sprintf("#%d %s>%s %s reply: %v, config %v, %+v", m.id, m.from, m.to, method.name, status, status.Config, reply)
}
