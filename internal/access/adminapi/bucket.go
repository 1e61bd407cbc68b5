package adminapi

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// Source is one source of a config.
type Source struct {
	NodeID       routing.NodeID `json:"node_id"`
	State        string         `json:"state"`
	WriteFrom    time.Time      `json:"write_from"`
	WriteUntil   *time.Time     `json:"write_until"` // nil if the window has no planned end.
	Address      string         `json:"address"`
	Zone         string         `json:"zone"`
	Cell         routing.CellID `json:"cell,omitempty"`
	IsRecovering bool           `json:"recovering,omitempty"`
	IsLost       bool           `json:"lost,omitempty"`
	Copy         *Copy          `json:"copy,omitempty"` // Set in the current config of a ShowBucket reply.
}

// Copy is what a source's node reports about its copy.
type Copy struct {
	Error             string         `json:"error,omitempty"` // Why the node did not report; the other fields are then zero.
	ConfigVersion     uint64         `json:"config_version"`
	IsVoter           bool           `json:"voter"`
	ObjectCount       int64          `json:"object_count"`
	ByteCount         int64          `json:"byte_count"`
	UnreferencedBytes int64          `json:"unreferenced_bytes"` // Chunks of running uploads, and those that wait for their expiry.
	Phase             string         `json:"phase,omitempty"`
	WaitReason        string         `json:"wait_reason,omitempty"`
	Lag               string         `json:"lag,omitempty"`             // How far the copy lags behind the others, and why.
	BackfillSource    routing.NodeID `json:"backfill_source,omitempty"` // The node whose feed the copy is pulling.
	RequestCount      uint64         `json:"request_count"`             // Since the node started.
	StaleRequestCount uint64         `json:"stale_request_count"`
}

// Config is one version of the config of one partition.
type Config struct {
	Name         string              `json:"name"`
	BucketID     routing.PartitionID `json:"bucket_id,string"`
	PartitionID  routing.PartitionID `json:"id,string"`
	PartitionBy  Partitioning        `json:"partition_by"`
	Start        string              `json:"start"` // The lowest routing key.
	End          string              `json:"end"`   // Exclusive, or "" if there is no bound.
	Version      uint64              `json:"version"`
	Status       string              `json:"status"`
	Sources      []Source            `json:"sources"`
	CreatedAt    time.Time           `json:"created_at"`
	IsPublicRead bool                `json:"public_read"`
	HasPolicy    bool                `json:"has_policy,omitempty"`
	Quota        Quota               `json:"quota,omitzero"`
	// Role is "" unless the bucket refuses writes in favor of PeerLocation, which is in another cluster.
	Role         string `json:"role,omitempty"`
	PeerLocation string `json:"peer_location,omitempty"`
	IsImporting  bool   `json:"importing,omitempty"` // Listings lack the objects that have not arrived.
	Move         *Move  `json:"move,omitempty"`      // The current or most recent move.
	Split        *Split `json:"split,omitempty"`     // The current or most recent split.
}

// NewConfig returns the JSON form of config.
func NewConfig(config *routing.Config) Config {
	var role string
	if config.Settings.Site.Role != routing.RolePrimary {
		role = config.Settings.Site.Role.String()
	}
	return Config{Name: config.Name, Role: role, PeerLocation: config.Settings.Site.Location, IsImporting: config.Settings.Site.ImportID != 0,
		BucketID: config.GetBucketID(), PartitionID: config.PartitionID, PartitionBy: GetPartitioning(config),
		Start: config.Interval.Start, End: config.Interval.End, Version: config.Version, Status: config.Status.String(), Sources: newSources(config.Sources),
		CreatedAt: DecodeTime(config.Settings.CreatedAt), IsPublicRead: config.Settings.IsPublicRead, HasPolicy: config.Settings.Policy != "",
		Quota: NewQuota(config.Settings.Quota), Move: NewMove(config), Split: NewSplit(config)}
}

func newSources(sources []routing.Source) (result []Source) {
	for _, source := range sources {
		converted := Source{NodeID: source.NodeID, State: source.State.String(), WriteFrom: DecodeTime(source.WriteFrom),
			Address: source.Address, Zone: source.Zone, Cell: source.Cell, IsRecovering: source.IsRecovering, IsLost: source.IsLost}
		if source.WriteUntil != 0 {
			converted.WriteUntil = new(DecodeTime(source.WriteUntil))
		}
		result = append(result, converted)
	}
	return result
}

// Condition tells whether a bucket needs attention, and why.
type Condition struct {
	Health      Health  `json:"health"`
	Reason      string  `json:"reason,omitempty"`  // What is degraded, or what the bucket or its move waits for.
	Command     string  `json:"command,omitempty"` // The command that ends the wait, if the operator has one.
	ObjectCount int64   `json:"object_count"`
	ByteCount   int64   `json:"byte_count"`
	RequestRate float64 `json:"request_rate"`            // Client requests per second, averaged over about 30 s.
	StaleShare  float64 `json:"stale_share"`             // Of those, the fraction that named an old config.
	MoveShare   float64 `json:"move_progress,omitempty"` // The lowest fraction of a moving partition that its incoming source holds.
	// IsCountUnknown says that ObjectCount and ByteCount omit a partition, because no source has reported its copy.
	IsCountUnknown bool `json:"count_unknown,omitempty"`
}

// BucketSummary is one row of a bucket listing.
type BucketSummary struct {
	Condition
	Name           string           `json:"name"`
	Version        uint64           `json:"version"` // Of the first partition.
	CreatedAt      time.Time        `json:"created_at"`
	NodeIDs        []routing.NodeID `json:"node_ids"`       // Of all partitions.
	Move           *Move            `json:"move,omitempty"` // Of the first partition with a move in progress.
	PartitionCount int              `json:"partition_count"`
	SplittingCount int              `json:"splitting_count"` // Partitions with a split in progress.
}

// Bucket describes the partitions of a bucket. Its own fields are those of the first one, except that Condition covers all.
type Bucket struct {
	Partition
	Partitions []Partition `json:"partitions"` // In key order.
}

// BucketRequest names a bucket.
type BucketRequest struct {
	Name string `json:"name"`
}

// CreateBucketRequest creates a bucket.
type CreateBucketRequest struct {
	Name    string           `json:"name"`
	NodeIDs []routing.NodeID `json:"node_ids,omitempty"` // Three nodes, or none to let the cluster choose.
	// PartitionBy is PartitionByRange if it is "".
	PartitionBy Partitioning `json:"partition_by,omitempty"`
	// RequestID makes all attempts of one call create at most one bucket. Client.CreateBucket draws it.
	RequestID uint64 `json:"request_id,omitempty,string"`
}

// DeleteBucketRequest deletes a bucket.
type DeleteBucketRequest struct {
	Name string `json:"name"`
	// BucketID, unless it is 0, makes a delayed attempt fail with CodeConflict if a later bucket has the name.
	BucketID routing.PartitionID `json:"bucket_id,omitempty,string"`
}

// ShowBucketRequest asks for one bucket, which may be routing.SystemBucketName.
type ShowBucketRequest struct {
	Name         string `json:"name"`
	HistoryLimit int    `json:"history_limit,omitempty"` // Configs to return in History: 0 to MaxPageSize.
	// StartAt is a routing key of the first partition to return.
	StartAt        string `json:"start_at,omitempty"`
	PartitionLimit int    `json:"partition_limit,omitempty"` // 0 means all partitions.
}

// CreateBucket returns the bucket's first config. It fails with CodeAlreadyExists if the name is taken.
func (c *Client) CreateBucket(ctx context.Context, request CreateBucketRequest) (*Config, error) {
	request.RequestID = rand.Uint64() | 1
	return callOperation[Config](ctx, c, OperationCreateBucket, request)
}

// ListBuckets returns every bucket on which the credential has a right, ordered by name, without the system bucket.
func (c *Client) ListBuckets(ctx context.Context) ([]BucketSummary, error) {
	return listAllPages[BucketSummary](ctx, c, OperationListBuckets, "")
}

// BucketName is a bucket without its state.
type BucketName struct {
	Name      string    `json:"name"`
	CreatedAt time.Time `json:"created_at"`
}

// ListBucketNames is ListBuckets without the load reports, for which a silent node would delay it.
func (c *Client) ListBucketNames(ctx context.Context) ([]BucketName, error) {
	return listAllPages[BucketName](ctx, c, OperationListNames, "")
}

// ListConfigs returns the recorded configs of all partitions of those buckets of ListBuckets whose names start with
// prefix, ordered by name and key. Any node answers from its copy of the directory, which it refreshes first,
// so many clients may call it at the same time.
func (c *Client) ListConfigs(ctx context.Context, prefix string) ([]*routing.Config, error) {
	encoded, err := listAllPages[[]byte](ctx, c, OperationListConfigs, prefix)
	if err != nil {
		return nil, err
	}
	configs := make([]*routing.Config, len(encoded))
	for index := range encoded {
		configs[index] = new(routing.Config)
		if _, err := configs[index].UnmarshalMsg(encoded[index]); err != nil {
			return nil, wire.NewError(wire.CodeInternal, "malformed config at index %d of the reply to %s: %v", index, OperationListConfigs, err)
		}
	}
	return configs, nil
}

// BucketPageRequest selects a page of buckets.
type BucketPageRequest struct {
	PageRequest
	Contains string         `json:"contains,omitempty"` // A part of their names.
	NodeID   routing.NodeID `json:"node_id,omitempty"`  // A node that is a source of one of their partitions.
}

// ListBucketPage returns one page of ListBuckets.
func (c *Client) ListBucketPage(ctx context.Context, request BucketPageRequest) (*Page[BucketSummary], error) {
	return callOperation[Page[BucketSummary]](ctx, c, OperationListBuckets, request)
}

// ShowBucket asks each source of each partition for its state. It also works while partitions have no quorum.
func (c *Client) ShowBucket(ctx context.Context, request ShowBucketRequest) (*Bucket, error) {
	var partitions []Partition
	for page := request; ; {
		reply, err := callOperation[Page[Partition]](ctx, c, OperationShowBucket, page)
		switch {
		case err != nil:
			return nil, err
		case len(reply.Items) == 0:
			return nil, wire.NewError(wire.CodeInternal, "the reply to %s for bucket %s has no partition", OperationShowBucket, request.Name)
		case len(partitions) > 0 && partitions[0].BucketID != reply.Items[0].BucketID: // The bucket was re-created.
			partitions, page = nil, request
			continue
		}
		partitions = append(partitions, reply.Items...)
		if page.StartAt = partitions[len(partitions)-1].End; page.StartAt == "" || len(partitions) == request.PartitionLimit {
			return newBucket(partitions), nil
		}
		page.PartitionLimit = max(request.PartitionLimit-len(partitions), 0)
	}
}

// DeleteBucket deletes an empty bucket (R13). It fails with CodeNotEmpty if the bucket holds an object.
func (c *Client) DeleteBucket(ctx context.Context, name string) error {
	for range maxRefusalCount {
		bucket, err := c.ShowBucket(ctx, ShowBucketRequest{Name: name, PartitionLimit: 1})
		if wire.GetCode(err) == wire.CodeNoSuchBucket {
			// The request fences an abandoned creation. It deletes nothing, because no bucket with that name has this ID.
			_, err = c.callWithFailover(ctx, OperationDeleteBucket, DeleteBucketRequest{Name: name, BucketID: routing.SystemBucketID}, nil)
			if wire.GetCode(err) == wire.CodeConflict {
				continue
			}
		}
		if err != nil {
			return err
		}
		isRepeated, err := c.callWithFailover(ctx, OperationDeleteBucket, DeleteBucketRequest{Name: name, BucketID: bucket.BucketID}, nil)
		switch code := wire.GetCode(err); {
		case code == wire.CodeConflict && !isRepeated: // The ID was that of an earlier bucket. The node has now read the name.
		case code == wire.CodeNoSuchBucket && isRepeated:
			return nil
		default:
			return classifyChange(isRepeated, err)
		}
	}
	return wire.NewError(wire.CodeUnavailable, "bucket %s was re-created during each of %d attempts to delete it", name, maxRefusalCount)
}

// ForceRecoverRequest rebuilds each partition of a bucket that has no quorum from one copy.
type ForceRecoverRequest struct {
	Name string `json:"name"`
	// Survivor is kept in each partition of which it is a source. Elsewhere, or if it is "", the reachable copy that looks
	// most complete is.
	Survivor routing.NodeID `json:"survivor,omitempty"`
	// Destroyed names nodes that never return with their data. Each other source of a recovered partition or of its split must
	// answer; for the system bucket, each other node. A named node that answers is treated like any other.
	Destroyed []routing.NodeID `json:"destroyed,omitempty"`
	// IsConfirmed accepts the loss. Without it the operation changes nothing and only states what may be lost.
	IsConfirmed bool `json:"confirmed,omitempty"`
}

// Recovery states what the forced recovery of one partition keeps and what it may lose.
type Recovery struct {
	Start        string           `json:"start"`
	End          string           `json:"end"`
	IsStarted    bool             `json:"started"`
	Survivor     routing.NodeID   `json:"survivor"`
	ObjectCount  int64            `json:"object_count"` // On the survivor.
	ByteCount    int64            `json:"byte_count"`
	Abandoned    []routing.NodeID `json:"abandoned"`
	Destinations []routing.NodeID `json:"destinations"`
	Warning      string           `json:"warning"`
	Error        string           `json:"error,omitempty"` // Why the partition cannot be recovered.
}

// ForceRecoverReply describes each partition without a quorum. Its own fields are those of the first that can be recovered.
type ForceRecoverReply struct {
	Recovery
	Partitions []Recovery `json:"partitions"`
	Config     *Change    `json:"config,omitempty"` // The forced configs, if IsStarted. Pass it to WaitForMove.
	// QuorumCheck names the sources that the cluster does not reach. Client.ForceRecover runs it and removes it.
	QuorumCheck *QuorumCheck `json:"quorum_check,omitempty"`
}

// ForceRecover fails with CodePreconditionFailed if every partition has a quorum, if none of the others can be recovered,
// or if one of those has a quorum that is only cut off from the cluster, and that this client reaches. It fails with
// CodeOutcomeUnknown if an attempt without an answer may have forced the recovery.
func (c *Client) ForceRecover(ctx context.Context, request ForceRecoverRequest) (*ForceRecoverReply, error) {
	dryRun := request
	dryRun.IsConfirmed = false
	reply, err := callOperation[ForceRecoverReply](ctx, c, OperationForceRecover, dryRun)
	if err == nil && reply.QuorumCheck != nil {
		err, reply.QuorumCheck = reply.QuorumCheck.CheckNoQuorum(ctx, c.transport), nil
	}
	switch {
	case err != nil:
		return nil, err
	case !request.IsConfirmed:
		return reply, nil
	}
	reply = new(ForceRecoverReply)
	if isRepeated, err := c.callWithFailover(ctx, OperationForceRecover, request, reply); err != nil && isRepeated {
		return nil, wire.NewError(wire.CodeOutcomeUnknown, "an interrupted attempt may have forced the recovery; see `reelstore bucket show %s`; last error: %v", request.Name, err)
	} else if err != nil {
		return nil, err
	}
	return reply, nil
}
