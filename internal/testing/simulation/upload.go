package simulation

import (
	"bytes"
	"context"
	"crypto/md5"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/s3/multipart"
	"github.com/reelhouse/reelstore/internal/tools/history"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// upload is one multipart upload with two parts. In the history it is one put, which lasts from the first call of
// Complete until the first success of Complete or Abort.
type upload struct {
	client     *client
	write      write
	name       multipart.Name
	references []multipart.PartReference

	mutex                  sync.Mutex
	operation              *history.Operation // Nil until Complete is called.
	isCompleted, isAborted bool
	hasAbortStarted        bool
	missingError           error // Of a Complete that missed the record or a part although no Abort had started.
}

func (c *client) newUploadService() *multipart.Service {
	return &multipart.Service{Dispatcher: c.dispatcher, Clock: time.Now}
}

// startUpload creates an upload of key and adds its parts. The client must be a peer.
func (c *client) startUpload(bucket, key string, size int) (*upload, error) {
	ctx, service := context.Background(), c.newUploadService()
	u := &upload{client: c, write: write{bucket: bucket, key: key, content: c.cluster.contents.createContent(key, size, true), shouldReserve: true}}
	var err error
	if u.name, err = service.Create(ctx, bucket, key, nil); err != nil {
		return nil, err
	}
	for index, half := range u.write.content.splitBody() {
		if err := u.addPart(index+1, half); err != nil {
			return nil, err
		}
		u.references = append(u.references, multipart.PartReference{Number: index + 1, MD5: md5.Sum(half)})
	}
	return u, nil
}

func (u *upload) addPart(number int, body []byte) error {
	ctx := context.Background()
	extent, err := u.client.dispatcher.UploadBlob(ctx, u.name.Bucket, u.name.Key, bytes.NewReader(body))
	if err != nil {
		return err
	}
	part := multipart.Part{Number: number, MD5: md5.Sum(body), Extent: extent}
	return u.client.newUploadService().AddPart(ctx, &multipart.Upload{Name: u.name}, part, dispatch.WriteOptions{ShouldReserve: true})
}

// addUnusedPart adds a part that Complete does not name. Its success rules out every earlier Abort (R6), so none may be running.
func (u *upload) addUnusedPart() error {
	err := u.addPart(len(u.references)+1, []byte("unused"))
	u.client.cluster.trace.addEvent("client: unused part of value %x: %v", u.write.content.value, err)
	if err == nil {
		u.hasAbortStarted = false
		u.client.cluster.monitor.countEvent("multipart upload continued after a failed call")
	}
	return err
}

// checkListed reports a violation if a listing of the uploads or of the parts omits this upload, which must be open.
func (u *upload) checkListed() {
	ctx, service, monitor := context.Background(), u.client.newUploadService(), u.client.cluster.monitor
	names, _, err := service.ListUploads(ctx, u.name.Bucket, multipart.ListOptions{Limit: wire.MaxListLimit})
	if err == nil && (!slices.Contains(names, u.name) || !slices.IsSortedFunc(names, func(first, second multipart.Name) int { return strings.Compare(first.Key, second.Key) })) {
		monitor.reportViolation("the listing %v of uploads omits %v or is out of order", names, u.name)
	}
	parts, _, err := service.ListParts(ctx, &multipart.Upload{Name: u.name}, 0, len(u.references))
	if err == nil && len(parts) != len(u.references) {
		monitor.reportViolation("upload %v lists %d parts, expected %d", u.name, len(parts), len(u.references))
	}
}

// completeUpload calls Complete through gateway.
func (u *upload) completeUpload(gateway *client) error {
	u.mutex.Lock()
	if u.operation == nil {
		u.operation = new(u.client.beginWrite(u.write))
	}
	u.mutex.Unlock()
	_, err := gateway.newUploadService().Complete(context.Background(), u.name, u.references, multipart.CompleteOptions{Write: u.write.getOptions()})
	u.client.cluster.trace.addEvent("client: Complete of value %x by %s: %v", u.write.content.value, gateway.name, err)
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if (errors.Is(err, multipart.ErrInvalidPart) || errors.Is(err, multipart.ErrNoSuchUpload)) && !u.hasAbortStarted && u.missingError == nil {
		u.missingError = err
	}
	if err == nil && !u.isCompleted {
		u.isCompleted = true
		u.client.endOperation(*u.operation, nil)
		u.client.cluster.monitor.countEvent("multipart upload completed")
	}
	return err
}

// abortUpload calls Abort through gateway.
func (u *upload) abortUpload(gateway *client) error {
	u.mutex.Lock()
	u.hasAbortStarted = true
	u.mutex.Unlock()
	err := gateway.newUploadService().Abort(context.Background(), u.name)
	u.client.cluster.trace.addEvent("client: Abort of value %x by %s: %v", u.write.content.value, gateway.name, err)
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if err == nil {
		u.isAborted = true
		u.client.cluster.monitor.countEvent("multipart upload aborted")
	}
	return err
}

// recordOutcome is called after the last Complete and Abort have returned.
func (u *upload) recordOutcome() {
	if u.missingError != nil && u.name.Bucket == mainBucket {
		u.client.cluster.monitor.reportViolation("the upload of value %x has lost its record or a part: %v", u.write.content.value, u.missingError)
	}
	switch {
	case u.isCompleted && u.isAborted:
		u.client.cluster.monitor.reportViolation("the upload of value %x was both completed and aborted", u.write.content.value)
	case u.isCompleted || u.operation == nil:
	case u.isAborted:
		u.client.endOperation(*u.operation, wire.NewError(wire.CodeUnavailable, "the upload was aborted"))
	default:
		u.client.endOperation(*u.operation, errors.New("no Complete succeeded"))
	}
}
