package s3import

import (
	"context"
	"crypto/md5" // S3 defines the ETag as an MD5.
	"encoding/hex"
	"fmt"
	"io"
	"math"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/control/assignment"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/requester"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	// maxObjectCount bounds the objects that one worker copies at a time.
	maxObjectCount = 64
	// maxObjectBufferBytes is what the upload of one object holds.
	maxObjectBufferBytes = 7 * object.ChunkSize
	// sourceTimeout bounds the time for which a request to the source receives nothing.
	sourceTimeout       = 30 * time.Second
	partSizeConcurrency = 8
)

// copyOutcome says what has become of one object.
type copyOutcome uint8

const (
	outcomeSkipped  copyOutcome = iota // Its key has been written.
	outcomeVerified                    // It was copied, and its bytes have its ETag.
	outcomeSizeOnly                    // It was copied, and its ETag is no checksum that can be verified.
)

// copier copies the objects of one source to one bucket.
type copier struct {
	service      *Service
	bucketID     routing.PartitionID
	importID     uint64
	source       Source
	owner        assignment.Owner
	chunkedBytes *assignment.Budget
}

// bindBucket returns the bucket's name, and a context whose requests reach no later bucket with that name.
func (c *copier) bindBucket(ctx context.Context) (_ context.Context, bucket string) {
	bucket = c.service.options.Directory.GetConfig(c.bucketID).Name
	return requester.WithAuthorizer(ctx, func(config *routing.Config) error {
		if config.GetBucketID() != c.bucketID {
			return wire.NewError(wire.CodeUnavailable, "another bucket has the name %s", bucket)
		}
		return nil
	}), bucket
}

// isKeyWritten reports whether key has had a put or a delete. It fetches nothing.
func (c *copier) isKeyWritten(ctx context.Context, key string) (bool, error) {
	ctx, bucket := c.bindBucket(ctx)
	held, err := c.service.options.Dispatcher.Export(ctx, bucket, wire.ExportRequest{BucketID: c.bucketID, Key: key, IsHeadOnly: true})
	return err == nil && !held.Entry.Version.IsZero(), err
}

// copyObject writes the listed object as the first write of its key, unless that has had one (R24). An error of the cluster is a
// *wire.Status. Any other is one of the source or of the object.
func (c *copier) copyObject(ctx context.Context, listed SourceObject) (copyOutcome, error) {
	if err := object.ValidateKey(listed.Key); err != nil {
		return outcomeSkipped, err
	} else if isWritten, err := c.isKeyWritten(ctx, listed.Key); err != nil || isWritten {
		return outcomeSkipped, err
	}
	ctx, bucket := c.bindBucket(ctx)
	described, err := c.source.DescribeObject(ctx, listed)
	if err != nil {
		return outcomeSkipped, err
	} else if described.Size < 0 || described.Size > object.MaxObjectSize {
		return outcomeSkipped, fmt.Errorf("the object has %d bytes, expected 0 to %d", described.Size, int64(object.MaxObjectSize))
	}
	expectedMD5, partSizes, err := c.describeChecksum(ctx, described)
	if err != nil {
		return outcomeSkipped, err
	}
	budget := c.chunkedBytes
	if described.Size <= object.MaxInlineSize {
		budget = c.service.budgets.inlineBytes
	}
	releaseBytes, err := budget.Acquire(ctx, c.owner, min(described.Size, maxObjectBufferBytes))
	if err != nil {
		return outcomeSkipped, err
	}
	defer releaseBytes()
	ctx, stopRenewals := context.WithCancel(ctx)
	defer stopRenewals()
	entry, inline, err := c.uploadBody(ctx, bucket, described, partSizes)
	if err != nil {
		return outcomeSkipped, err
	}
	outcome := outcomeSizeOnly
	if expectedMD5 != nil {
		if outcome = outcomeVerified; entry.MD5 != *expectedMD5 {
			return outcomeSkipped, fmt.Errorf("the body has ETag %s, expected %s; if the store's ETags are no MD5, repeat the import with --size-only",
				entry.GetETag(), described.ETag)
		}
	}
	entry.Key, entry.Attributes = listed.Key, described.Attributes
	if err := entry.ValidateSizes(inline); err != nil {
		return outcomeSkipped, err
	}
	_, err = c.service.options.Dispatcher.Write(ctx, bucket, &entry, inline, dispatch.WriteOptions{Condition: wire.Condition{Kind: wire.IfVersion},
		ImportID: c.importID, ImportedModifiedAt: convertModifiedAt(described.ModifiedAt)})
	if wire.GetCode(err) == wire.CodePreconditionFailed {
		return outcomeSkipped, nil
	}
	return outcome, err
}

// convertModifiedAt returns the ImportedModifiedAt of an object with modifiedAt. An unknown time becomes the latest one, which the
// coordinator lowers to the time of the write. An early one would let a lifecycle rule expire the object at once.
func convertModifiedAt(modifiedAt time.Time) int64 {
	const maxSeconds = math.MaxInt64 / int64(time.Second)
	seconds := modifiedAt.Unix()
	if seconds <= 0 || seconds > maxSeconds {
		seconds = maxSeconds
	}
	return seconds * int64(time.Second)
}

// describeChecksum returns the MD5 in the object's ETag, and the sizes of its parts if it has any. The MD5 is nil if the ETag
// cannot be verified.
func (c *copier) describeChecksum(ctx context.Context, described *SourceObject) (_ *[md5.Size]byte, partSizes []int64, _ error) {
	digits, suffix, isMultipart := strings.Cut(described.ETag, "-")
	digest, digestErr := hex.DecodeString(digits)
	partCount, _ := strconv.Atoi(suffix)
	// MinIO gives an ETag of zeros to a file that it has not received as an upload.
	isVerifiable := digestErr == nil && len(digest) == md5.Size && [md5.Size]byte(digest) != [md5.Size]byte{} && !described.IsETagOpaque &&
		(!isMultipart || partCount > 0 && partCount <= object.MaxExtentCount)
	if !isVerifiable {
		return nil, nil, nil
	} else if !isMultipart {
		return (*[md5.Size]byte)(digest), nil, nil
	}
	partSizes, err := c.fetchPartSizes(ctx, described, partCount)
	if err != nil {
		return nil, nil, fmt.Errorf("read the size of a part: %w", err)
	} else if partSizes == nil {
		return nil, nil, nil
	}
	return (*[md5.Size]byte)(digest), partSizes, nil
}

// fetchPartSizes returns nil unless the store tells partCount positive sizes whose sum is the object's size.
func (c *copier) fetchPartSizes(ctx context.Context, described *SourceObject, partCount int) ([]int64, error) {
	partSizes := make([]int64, partCount-1, partCount)
	requests, requestContext := errgroup.WithContext(ctx)
	requests.SetLimit(partSizeConcurrency)
	for index := range partSizes {
		requests.Go(func() (err error) {
			partSizes[index], err = c.source.GetPartSize(requestContext, described, index+1)
			return err
		})
	}
	if err := requests.Wait(); err != nil {
		return nil, err
	}
	remainingBytes := described.Size
	for _, size := range partSizes {
		if remainingBytes -= size; size <= 0 {
			return nil, nil
		}
	}
	// A store that ignores the part's number gives the object's size. SeaweedFS closes the connection if asked for an empty last part.
	if remainingBytes <= 0 {
		return nil, nil
	} else if lastSize, err := c.source.GetPartSize(ctx, described, partCount); err != nil || lastSize != remainingBytes {
		return nil, err
	}
	return append(partSizes, remainingBytes), nil
}

// uploadBody returns an entry with the size and the MD5 of what it has read. Each of partSizes becomes one extent, as in a multipart
// upload. Their blobs are renewed until ctx ends.
func (c *copier) uploadBody(ctx context.Context, bucket string, described *SourceObject, partSizes []int64) (entry object.Entry, inline []byte, err error) {
	dispatcher, body := c.service.options.Dispatcher, &bodyReader{ctx: ctx, source: c.source, described: described}
	defer body.closeBody()
	if partSizes == nil {
		return dispatcher.UploadBody(ctx, bucket, described.Key, body, described.Size)
	}
	combinedDigest := md5.New()
	for _, size := range partSizes {
		digest := md5.New()
		extent, err := dispatcher.UploadBlob(ctx, bucket, described.Key, io.TeeReader(io.LimitReader(body, size), digest))
		if err != nil {
			return entry, nil, err
		}
		dispatcher.StartRenewals(ctx, bucket, described.Key, extent.Blob)
		combinedDigest.Write(digest.Sum(nil))
		entry.Size, entry.Extents = entry.Size+extent.Size, append(entry.Extents, extent)
	}
	entry.MD5, entry.PartCount = [md5.Size]byte(combinedDigest.Sum(nil)), uint32(len(partSizes))
	return entry, nil, nil
}
