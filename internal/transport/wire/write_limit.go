package wire

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple LimitWritesRequest LimitWritesReply

// LimitWritesRequest makes a source measure, and perhaps limit, the clients' writes that it coordinates for the bucket.
// It has an effect until LeaseMillis pass without another request of the same TransferID.
type LimitWritesRequest struct {
	Fence
	TransferID      uint64
	LeaseMillis     uint32
	WritesPerSecond float64 // Entries and chunks. 0 is no limit.
}

// LimitWritesReply holds the rates since the previous request of the transfer. They are 0 for its first.
type LimitWritesReply struct {
	Vote
	WritesPerSecond, BytesPerSecond float64
}
