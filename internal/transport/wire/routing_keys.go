package wire

import "github.com/reelhouse/reelstore/internal/model/routing"

// RoutedRequest is a client's request that one partition serves (R15).
type RoutedRequest interface {
	Message
	GetTarget() *Target
	// ComputeRoutingKey returns the routing key in the bucket of a partition with interval. For a request that is not
	// bound to a key, that is the start of the interval.
	ComputeRoutingKey(interval routing.Interval) string
}

// ComputeRoutingKey implements RoutedRequest.
func (r *GetRequest) ComputeRoutingKey(i routing.Interval) string { return i.ComputeRoutingKey(r.Key) }

// ComputeRoutingKey implements RoutedRequest.
func (r *GetChunkRequest) ComputeRoutingKey(i routing.Interval) string {
	return i.ComputeRoutingKey(r.Key)
}

// ComputeRoutingKey implements RoutedRequest.
func (r *PutChunkRequest) ComputeRoutingKey(i routing.Interval) string {
	return i.ComputeRoutingKey(r.Key)
}

// ComputeRoutingKey implements RoutedRequest.
func (r *TokenRequest) ComputeRoutingKey(i routing.Interval) string {
	return i.ComputeRoutingKey(r.Key)
}

// ComputeRoutingKey implements RoutedRequest.
func (r *PutRequest) ComputeRoutingKey(i routing.Interval) string {
	return i.ComputeRoutingKey(r.Entry.Key)
}

// ComputeRoutingKey implements RoutedRequest.
func (r *ListRequest) ComputeRoutingKey(i routing.Interval) string { return r.ComputeInterval(i).Start }

// ComputeRoutingKey implements RoutedRequest.
func (*GetBatchRequest) ComputeRoutingKey(i routing.Interval) string { return i.Start }

// ComputeRoutingKey implements RoutedRequest.
func (r *RenewBlobRequest) ComputeRoutingKey(i routing.Interval) string {
	return i.ComputeRoutingKey(r.Renewal.Key)
}
