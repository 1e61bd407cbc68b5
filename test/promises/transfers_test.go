package promises

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

// startTransfers starts a multipart upload, a put and a download of large objects in interval, and leaves them
// incomplete until the caller calls finish.
func (c *testCluster) startTransfers(bucket string, interval routing.Interval) (finish func()) {
	var finishers []func()
	for _, start := range []func(context.Context, objectName) func(){c.startMultipartUpload, c.startStreamedPut, c.startDownload} {
		for range 10_000 { // A narrow interval may have no such key.
			name := objectName{bucket, fmt.Sprintf("%s-large-%x", interval.Start, rand.Uint32())}
			if interval.ContainsKey(name.key) {
				ctx, cancel := context.WithTimeout(c.t.Context(), waitTimeout)
				finishers = append(finishers, start(ctx, name), cancel, func() {
					// Most are deleted, so that later splits and moves do not copy more and more.
					if c.readObject(pickRandom(c.stores), name) != "" && rand.N(4) != 0 {
						c.deleteObject(pickRandom(c.stores), name)
					}
				})
				break
			}
		}
	}
	return func() {
		for _, finishTransfer := range finishers {
			finishTransfer()
		}
	}
}

func (c *testCluster) startMultipartUpload(ctx context.Context, name objectName) (finish func()) {
	written, body := c.createValue(value{size: pickRandom([]int{1000, 1 << 20, 1 << 20, minPartSize}) + rand.N(1000) + 1, isMultipart: true})
	put := operation{objectName: name, client: "s3-any", kind: kindPut, eTag: written.eTag, start: c.getTime()}
	completion, result := c.drawGateway().uploadParts(ctx, name, written, body)
	return func() {
		if put.outcome = result; result == outcomeOK {
			c.checkUploadIsListed(ctx, completion)
			_, err := c.drawGateway().CompleteMultipartUpload(ctx, completion)
			put.outcome = classifyS3Error(err)
		}
		if c.addResult(put); put.outcome == outcomeOK {
			c.countEvent("multipart upload across a split")
		}
	}
}

func (c *testCluster) checkUploadIsListed(ctx context.Context, upload *s3.CompleteMultipartUploadInput) {
	parts, err := c.drawGateway().ListParts(ctx, &s3.ListPartsInput{Bucket: upload.Bucket, Key: upload.Key, UploadId: upload.UploadId})
	if classifyS3Error(err) == outcomeNoUpload || err == nil && len(parts.Parts) != len(upload.MultipartUpload.Parts) {
		c.addViolation("the listing of the parts of %s/%s is incomplete: %v", *upload.Bucket, *upload.Key, err)
	}
	uploads, err := c.drawGateway().ListMultipartUploads(ctx, &s3.ListMultipartUploadsInput{Bucket: upload.Bucket})
	if err == nil && !*uploads.IsTruncated &&
		!slices.ContainsFunc(uploads.Uploads, func(listed types.MultipartUpload) bool { return *listed.UploadId == *upload.UploadId }) {
		c.addViolation("the listing of uploads omits that of %s/%s", *upload.Bucket, *upload.Key)
	}
}

func (c *testCluster) drawNative() nativeStore {
	return c.stores[2*rand.N(len(c.nodes))+1].(nativeStore)
}

func (c *testCluster) startStreamedPut(ctx context.Context, name objectName) (finish func()) {
	const headSize = 2<<20 + 1000
	written, body := c.createValue(value{size: headSize + rand.N(1<<20)})
	writer := c.drawNative()
	put := operation{objectName: name, client: writer.name, kind: kindPut, eTag: written.eTag, start: c.getTime()}
	bodyReader, bodyWriter := io.Pipe()
	results := make(chan error)
	go func() {
		_, err := writer.Put(ctx, name.bucket, name.key, bodyReader, nil)
		_ = bodyReader.Close()
		results <- err
	}()
	_, _ = bodyWriter.Write(body[:headSize]) // It fails only if the put has.
	return func() {
		_, _ = bodyWriter.Write(body[headSize:])
		_ = bodyWriter.Close()
		put.outcome = classifyNativeError(<-results)
		if c.addResult(put); put.outcome == outcomeOK {
			c.countEvent("streamed put across a split")
		}
	}
}

// downloadSize is more than the Go client reads ahead.
const downloadSize = 6 << 20

func (c *testCluster) startDownload(ctx context.Context, name objectName) (finish func()) {
	if c.writeObject(c.drawNative(), name, value{size: downloadSize}, "") != outcomeOK {
		return func() {}
	}
	opened, err := c.drawNative().Get(ctx, name.bucket, name.key, nil)
	return func() {
		if err != nil {
			c.addFailure(fmt.Sprintf("the start of the download of %v", name), classifyNativeError(err))
			return
		}
		defer opened.Close()
		var body bytes.Buffer
		switch _, err := body.ReadFrom(opened); classifyNativeError(err) {
		case outcomeOK:
			c.checkBody(name, opened.ETag, 0, body.Bytes())
			c.countEvent("download across a split")
		default:
			c.addFailure(fmt.Sprintf("the download of %v ended with %v", name, err), classifyNativeError(err))
		}
	}
}
