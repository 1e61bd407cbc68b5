package directory

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// Creation is a request to create a bucket.
type Creation struct {
	Name         string
	RequestID    uint64
	Creator      *AccessKey // Nil for a holder of the cluster secret.
	Destinations []routing.Destination
	IsHashed     bool
	Site         routing.Site
	IsPublicRead bool
	Ownership    routing.Ownership
	// AvoidsDestroyedNodes makes a destination that was declared destroyed and does not answer cause a *DestinationError.
	AvoidsDestroyedNodes bool
}

// CreateBucket is CreateBucketOnce for a request that is never repeated.
func (d *Directory) CreateBucket(ctx context.Context, name string, destinations []routing.Destination) (*routing.Config, error) {
	return d.CreateBucketOnce(ctx, Creation{Name: name, RequestID: rand.Uint64(), Destinations: destinations})
}

// CreateBucketOnce decides the creation by a conditional write of the name (R13), and offers the first config to the
// sources. A repetition of request.RequestID creates nothing, and returns the config of the bucket that the request has
// created, which may have been deleted since. After a *DestinationError, other destinations may succeed.
func (d *Directory) CreateBucketOnce(ctx context.Context, request Creation) (*routing.Config, error) {
	if err := routing.ValidateBucketName(request.Name); err != nil {
		return nil, wire.WrapInvalid(err)
	}
	var config *routing.Config
	bucketID := deriveBucketID(d.options.BucketIDKey, request)
	err := d.updateItem(ctx, nameTable+request.Name, func(current []byte) (_ []byte, err error) {
		var previous *routing.Config
		if current != nil {
			for _, key := range d.listBucketIDKeys() {
				if config, err = d.ReadConfig(ctx, deriveBucketID(key, request)); err != nil || config != nil {
					return current, err
				}
			}
			if previous, err = d.confirmDeletion(ctx, current); err != nil {
				return nil, err
			}
		}
		if config, err = d.prepareFirstConfig(ctx, request, bucketID, previous); err != nil {
			return nil, err
		}
		return wire.Encode(config), nil
	})
	if err != nil {
		return nil, err
	}
	d.options.Caller.BroadcastConfig(ctx, config, config.Sources)
	return config, nil
}

// prepareFirstConfig runs between the read of the name and its conditional write. previous is the deleted config of
// the last bucket with that name, or nil.
func (d *Directory) prepareFirstConfig(ctx context.Context, request Creation, bucketID routing.PartitionID, previous *routing.Config) (*routing.Config, error) {
	if err := d.CheckRestored(ctx, "a bucket called "+request.Name); err != nil {
		return nil, err
	}
	version, err := d.chooseFirstVersion(ctx, previous)
	if err != nil {
		return nil, err
	}
	// A drain that the check of the destinations misses finds this intent, and fences the write of the name.
	if err := d.recordIntent(ctx, creationTable, request.Name, previous.GetVersion()+1); err != nil {
		return nil, err
	}
	destinations, err := d.confirmDestinations(ctx, request.Destinations, request.AvoidsDestroyedNodes)
	if err != nil {
		return nil, err
	}
	config, err := routing.NewConfig(bucketID, request.Name, max(version, d.GetSystemConfig().GetMinFirstVersion()), destinations, d.options.Clock().UnixNano())
	if err != nil {
		return nil, wire.WrapInvalid(err)
	}
	config.OrderCreationAfter(previous)
	config.Interval.IsHashed, config.Settings.Site = request.IsHashed, request.Site
	config.Settings.IsPublicRead = request.IsPublicRead
	config.Settings.SetOwnership(request.Ownership)
	if config.Settings.Generation = d.selectGeneration(previous); request.Creator != nil && !request.Creator.HasRight(config, RightAdmin) {
		config.Settings.CreatorKeyID = request.Creator.ID
	}
	if previous != nil && request.Creator != nil && !request.Creator.IsClusterAdmin() { // Only a cluster admin may remove a quota.
		config.Settings.Quota = routing.Quota{MaxBytes: previous.Settings.Quota.MaxBytes, MaxObjects: previous.Settings.Quota.MaxObjects}
	}
	return config, nil
}

// splitVersionGap exceeds the versions that a partition still chooses under the seal, for its deletion or a move that ends.
const splitVersionGap = 1000

// chooseFirstVersion returns a version above those of all partitions of the deleted bucket previous, which may be nil.
func (d *Directory) chooseFirstVersion(ctx context.Context, previous *routing.Config) (uint64, error) {
	if previous == nil || previous.Interval.IsWhole() {
		return previous.GetVersion() + 1, nil
	}
	err := d.Refresh(ctx) // The deletion has recorded the sealed config of each partition.
	var highest uint64
	for _, config := range d.ListBucketPartitions(previous) {
		highest = max(highest, config.Version)
	}
	return highest + splitVersionGap, err
}

func (d *Directory) listBucketIDKeys() [][]byte {
	return append([][]byte{d.options.BucketIDKey}, d.options.OtherBucketIDKeys...)
}

// deriveBucketID is keyed, so that a client cannot choose a RequestID that yields the ID of another bucket.
func deriveBucketID(key []byte, request Creation) routing.PartitionID {
	mac := hmac.New(sha256.New, key)
	mac.Write(binary.BigEndian.AppendUint64([]byte(request.Name), request.RequestID))
	return routing.PartitionID(binary.BigEndian.Uint64(mac.Sum(nil)) | 1<<63) // Outside the reserved low values.
}

// confirmDeletion returns the last config of the bucket whose first config is nameValue, or CodeAlreadyExists. A name
// is free once the directory has recorded the deletion of its last bucket.
func (d *Directory) confirmDeletion(ctx context.Context, nameValue []byte) (*routing.Config, error) {
	config, err := decodeConfig(nameValue)
	if err == nil {
		config, err = d.ReadConfig(ctx, config.PartitionID)
	}
	if err != nil {
		return nil, err
	}
	// Clients learn of a deletion from the sources, possibly before it is recorded.
	if config, err = d.ConfirmOpen(ctx, config); err == nil {
		return nil, wire.NewError(wire.CodeAlreadyExists, "bucket %s exists", config.Name)
	} else if isLive(config) {
		return nil, err
	}
	return config, d.RecordConfig(ctx, config)
}
