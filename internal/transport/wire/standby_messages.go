package wire

import (
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple ExportRequest ListRowsRequest ImportRequest

// ExportRequest reads a key (R4) for a standby, also during a handover (R22). The reply is a GetReply, whose entry may be a
// tombstone or have the zero version. The response body is the inline body.
type ExportRequest struct {
	Target
	BucketID   routing.PartitionID // Another bucket with the same name refuses.
	Key        string
	IsHeadOnly bool
}

// ComputeRoutingKey implements RoutedRequest.
func (r *ExportRequest) ComputeRoutingKey(i routing.Interval) string {
	return i.ComputeRoutingKey(r.Key)
}

// ListRowsRequest lists the live archive rows of a key (R4) for a standby, from the newest, also during a handover (R22). The reply
// is a ListReply, whose items have the keys of the rows.
type ListRowsRequest struct {
	Target
	BucketID routing.PartitionID // Another bucket with the same name refuses.
	Key      string
	Before   object.Version // The rows have lower IDs.
	Limit    int            // 1 to MaxListLimit.
}

// ComputeRoutingKey implements RoutedRequest.
func (r *ListRowsRequest) ComputeRoutingKey(i routing.Interval) string {
	return i.ComputeRoutingKey(r.Key)
}

// ImportRequest stores an origin's entry with its version on a quorum of a standby (R22). The request body is the inline
// body. The reply has no message.
type ImportRequest struct {
	Target
	BucketID routing.PartitionID // Another bucket with the same name refuses.
	Entry    object.Entry
}

// ComputeRoutingKey implements RoutedRequest.
func (r *ImportRequest) ComputeRoutingKey(i routing.Interval) string {
	return i.ComputeRoutingKey(r.Entry.Key)
}
