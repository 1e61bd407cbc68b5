package promises

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

const (
	versionedKeyCount = 8
	// The versions of keys with removedPrefix are deleted by their IDs. Keys with keptPrefix keep all theirs.
	removedPrefix, keptPrefix = "removed/", "kept/"
)

// recordedVersion is what clients know of one version. Each time is never until it is known.
type recordedVersion struct {
	objectName
	id, eTag string // A delete marker has no ETag.
	// Its write began at createdFrom, and a client had its ID at createdBy.
	createdFrom, createdBy time.Duration
	// The first delete that was not refused began at removedFrom, and the first acknowledged one ended at removedBy.
	removedFrom, removedBy time.Duration
}

// versionRead is a listing, or a read of one version.
type versionRead struct {
	objectName
	ids        []string // From the newest.
	selectedID string   // Of a read by ID.
	isCurrent  bool     // It has asked only for the current version.
	start, end time.Duration
}

// versionRecord holds what the S3 clients of buckets with versioning sent and received.
type versionRecord struct {
	*testCluster
	versionMutex sync.Mutex
	versions     map[objectName]map[string]*recordedVersion
	reads        []versionRead
	refusedETags []string
}

// addVersion records that a client has received id. createdFrom is 0 unless that client has written it.
func (r *versionRecord) addVersion(name objectName, id, eTag string, createdFrom time.Duration) {
	r.versionMutex.Lock()
	defer r.versionMutex.Unlock()
	if r.versions[name] == nil {
		r.versions[name] = map[string]*recordedVersion{}
	}
	known := r.versions[name][id]
	if known == nil {
		known = &recordedVersion{name, id, eTag, 0, r.getTime(), never, never}
		r.versions[name][id] = known
	}
	if id == "" || known.eTag != eTag || known.createdFrom != 0 && createdFrom != 0 {
		r.addViolation("%+v has also ETag %q, or a second write", *known, eTag)
	}
	known.createdFrom = max(known.createdFrom, createdFrom)
}

func (r *versionRecord) addRead(read versionRead) {
	r.versionMutex.Lock()
	defer r.versionMutex.Unlock()
	read.end = r.getTime()
	r.reads = append(r.reads, read)
}

func (r *versionRecord) countOutcome(request string, result outcome) {
	if r.countEvent(request + " " + string(result)); result != outcomeOK {
		r.addFailure(request, result)
	}
}

// drawVersion returns a version of name, seldom a deleted one, or nil.
func (r *versionRecord) drawVersion(name objectName) (drawn *recordedVersion) {
	r.versionMutex.Lock()
	defer r.versionMutex.Unlock()
	for _, drawn = range r.versions[name] {
		if drawn.removedBy == never || rand.N(50) == 0 {
			break
		}
	}
	return drawn
}

func (r *versionRecord) putVersion(ctx context.Context, gateway s3Store, name objectName) outcome {
	written, body := r.createValue(value{size: pickRandom([]int{100, 100, 100, 100, 300 << 10}), isMultipart: rand.N(8) == 0})
	var result outcome
	start, id := r.getTime(), ""
	if !written.isMultipart {
		output, err := gateway.PutObject(ctx, &s3.PutObjectInput{Bucket: &name.bucket, Key: &name.key, Body: bytes.NewReader(body)})
		if result = classifyS3Error(err); err == nil {
			id = aws.ToString(output.VersionId)
		}
	} else if upload, uploadResult := gateway.uploadParts(ctx, name, written, body); uploadResult != outcomeOK {
		result = uploadResult
	} else {
		output, err := gateway.CompleteMultipartUpload(ctx, upload)
		if result = classifyS3Error(err); err == nil {
			id = aws.ToString(output.VersionId)
		}
	}
	if r.countOutcome("put", result); result == outcomeOK {
		r.addVersion(name, id, written.eTag, start)
	} else if result == outcomeRefused {
		r.versionMutex.Lock()
		defer r.versionMutex.Unlock()
		r.refusedETags = append(r.refusedETags, written.eTag)
	}
	return result
}

func (r *versionRecord) addMarker(ctx context.Context, gateway s3Store, name objectName) {
	start := r.getTime()
	output, err := gateway.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &name.bucket, Key: &name.key})
	if r.countOutcome("delete", classifyS3Error(err)); err == nil {
		r.addVersion(name, aws.ToString(output.VersionId), "", start)
	}
}

func (r *versionRecord) removeVersion(ctx context.Context, gateway s3Store, version *recordedVersion) {
	start := r.getTime()
	_, err := gateway.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &version.bucket, Key: &version.key, VersionId: &version.id})
	result := classifyS3Error(err)
	r.countOutcome("delete by ID", result)
	r.versionMutex.Lock()
	defer r.versionMutex.Unlock()
	if result != outcomeRefused {
		version.removedFrom = min(version.removedFrom, start)
	}
	if result == outcomeOK {
		version.removedBy = min(version.removedBy, r.getTime())
	}
}

// readVersion reads the version with id, which is no delete marker, or the current one if id is "".
func (r *versionRecord) readVersion(ctx context.Context, gateway s3Store, name objectName, id string) outcome {
	read, input := versionRead{objectName: name, selectedID: id, isCurrent: id == "", start: r.getTime()}, &s3.GetObjectInput{Bucket: &name.bucket, Key: &name.key}
	if id != "" {
		input.VersionId = &id
	}
	output, err := gateway.GetObject(ctx, input)
	if failure, isAnswered := errors.AsType[smithy.APIError](err); isAnswered && failure.ErrorCode() == "NoSuchVersion" {
		r.addRead(read)
		return outcomeOK
	} else if isAnswered && id == "" && failure.ErrorCode() == "NoSuchKey" {
		return outcomeOK
	} else if err == nil {
		defer output.Body.Close()
		read.ids = []string{aws.ToString(output.VersionId)}
		r.addVersion(name, read.ids[0], unquoteETag(output.ETag), 0)
		r.addRead(read)
		var body []byte
		if body, err = io.ReadAll(output.Body); err == nil {
			r.checkBody(name, unquoteETag(output.ETag), 0, body)
		}
	}
	r.countOutcome("get", classifyS3Error(err))
	return classifyS3Error(err)
}

// listVersions records the order of the objects. That of the delete markers among them is lost in the SDK.
func (r *versionRecord) listVersions(ctx context.Context, gateway s3Store, bucket, prefix string) outcome {
	start, idsByKey := r.getTime(), map[string][]string{}
	input := &s3.ListObjectVersionsInput{Bucket: &bucket, Prefix: &prefix, MaxKeys: new(pickRandom([]int32{3, 20, 1000}))}
	for pages := s3.NewListObjectVersionsPaginator(gateway, input); pages.HasMorePages(); {
		page, err := pages.NextPage(ctx)
		if err != nil {
			r.countOutcome("listing", classifyS3Error(err))
			return classifyS3Error(err)
		}
		for _, marker := range page.DeleteMarkers {
			page.Versions = append(page.Versions, types.ObjectVersion{Key: marker.Key, VersionId: marker.VersionId})
		}
		for _, item := range page.Versions {
			r.addVersion(objectName{bucket, *item.Key}, *item.VersionId, unquoteETag(item.ETag), 0)
			idsByKey[*item.Key] = append(idsByKey[*item.Key], *item.VersionId)
		}
	}
	for index := range versionedKeyCount {
		key := fmt.Sprint(prefix, index)
		r.addRead(versionRead{objectName: objectName{bucket, key}, ids: idsByKey[key], start: start})
	}
	r.countOutcome("listing", outcomeOK)
	return outcomeOK
}

func (r *versionRecord) runVersionOperation(gateway s3Store) {
	ctx, cancel := context.WithTimeout(r.t.Context(), callTimeout)
	defer cancel()
	prefix := pickRandom([]string{removedPrefix, removedPrefix, removedPrefix, keptPrefix})
	name := objectName{pickRandom(bucketNames), fmt.Sprint(prefix, rand.N(versionedKeyCount))}
	switch version, choice := r.drawVersion(name), rand.N(16); {
	case choice < 4 || version == nil:
		r.putVersion(ctx, gateway, name)
	case choice < 5:
		r.addMarker(ctx, gateway, name)
	case choice < 10 && prefix == removedPrefix:
		r.removeVersion(ctx, gateway, version)
	case choice < 13 && version.eTag != "":
		r.readVersion(ctx, gateway, name, version.id)
	case choice < 15:
		r.readVersion(ctx, gateway, name, "")
	default:
		r.listVersions(ctx, gateway, name.bucket, removedPrefix)
	}
}

// checkRead requires that read has every version that existed throughout it, none that was deleted before it, and their order.
func (r *versionRecord) checkRead(read *versionRead) {
	versions := r.versions[read.objectName]
	for _, version := range versions {
		index := slices.Index(read.ids, version.id)
		isCovered := read.selectedID == version.id || read.selectedID == "" && (!read.isCurrent || versions[read.ids[0]].createdBy < version.createdFrom)
		switch {
		case index < 0 && isCovered && version.createdBy < read.start && read.end < version.removedFrom:
			r.addViolation("%+v is missing in %+v", *version, *read)
		case index >= 0 && version.removedBy < read.start:
			r.addViolation("%+v has come back in %+v", *version, *read)
		case index >= 0 && slices.ContainsFunc(read.ids[index+1:], func(id string) bool {
			return id == version.id || version.eTag != "" && versions[id].eTag != "" && version.createdBy < versions[id].createdFrom
		}):
			r.addViolation("%+v is repeated, or precedes a newer version, in %+v", *version, *read)
		}
	}
}

// checkVersions reads every version back, and checks the record.
func (r *versionRecord) checkVersions() {
	waitForSuccess := func(request func(context.Context) outcome) {
		r.waitUntil(func(ctx context.Context) error {
			if result := request(ctx); result != outcomeOK {
				return errors.New(string(result))
			}
			return nil
		})
	}
	for _, bucket := range bucketNames {
		for _, prefix := range []string{removedPrefix, keptPrefix} {
			waitForSuccess(func(ctx context.Context) outcome { return r.listVersions(ctx, r.drawGateway(), bucket, prefix) })
		}
	}
	isTaken := map[string]bool{}
	for _, eTag := range r.refusedETags {
		isTaken[eTag] = true
	}
	for name, versions := range r.versions {
		for _, version := range slices.Collect(maps.Values(versions)) {
			if version.eTag == "" {
				continue
			} else if isTaken[version.eTag] {
				r.addViolation("the put of %+v was refused, or has added two versions", *version)
			}
			if isTaken[version.eTag] = true; version.removedBy == never {
				waitForSuccess(func(ctx context.Context) outcome { return r.readVersion(ctx, r.drawGateway(), name, version.id) })
			}
		}
	}
	for index := range r.reads {
		r.checkRead(&r.reads[index])
	}
}

func TestVersionsSurviveFaults(t *testing.T) {
	c := startCluster(t)
	r := &versionRecord{testCluster: c, versions: map[objectName]map[string]*recordedVersion{}}
	for _, bucket := range bucketNames {
		request := adminapi.CreateBucketRequest{Name: bucket}
		if bucket == hashedBucket {
			request.PartitionBy = adminapi.PartitionByHash
		}
		_, err := c.admin.CreateBucket(t.Context(), request)
		require.NoError(t, err)
		c.waitUntil(func(ctx context.Context) error { return c.runCommand(ctx, "bucket", "versioning", bucket, "enable") })
	}
	l := newLoad(t)
	for range 18 {
		l.addLoop(3*c.delayUnit, func() { r.runVersionOperation(c.drawGateway()) })
	}
	l.addLoop(time.Second, func() { c.moveRandomPartition(l.ctx) })
	for bucket, point := range map[string]string{bucketNames[0]: removedPrefix + "4", hashedBucket: routing.FormatHash(1 << 63)} {
		l.addLoop(8*time.Second, func() { _ = c.runCommand(l.ctx, "bucket", "split", bucket, "--key", point) }) // One succeeds at most.
	}
	c.injectFaultRounds()
	l.stop()
	r.checkVersions()
	c.requirePromises("put ok", "delete ok", "delete by ID ok", "get ok", "listing ok")
}
