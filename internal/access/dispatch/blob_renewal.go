package dispatch

import (
	"context"
	"sync"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// releaseTimeout bounds how long the release of a blob delays the error of its upload.
const releaseTimeout = time.Second

// StartRenewals keeps the chunks of an upload of key from expiring, however slowly they arrive, until the caller passes
// the result of the upload to finish. After a failure, finish releases the chunks, unless ctx has ended.
//
// Renewals and the release are best effort: a lost one costs disk space for object.BlobLifetime, or makes the write of
// the entry fail.
func (d *Dispatcher) StartRenewals(ctx context.Context, bucket, key string, blob object.BlobID) (finish func(uploadErr error)) {
	renewalCtx, stopRenewals := context.WithCancel(ctx)
	var renewals sync.WaitGroup
	renewals.Go(func() {
		for clock.Sleep(renewalCtx, object.BlobRenewalInterval) == nil {
			_ = d.renewBlob(renewalCtx, bucket, wire.BlobRenewal{Key: key, Blob: blob})
		}
	})
	return func(uploadErr error) {
		stopRenewals()
		renewals.Wait()
		// A cluster that is unavailable or overloaded would refuse the release too.
		if code := wire.GetCode(uploadErr); code != wire.CodeOK && code != wire.CodeUnavailable && code != wire.CodeOverloaded {
			releaseCtx, cancel := context.WithTimeout(ctx, releaseTimeout)
			defer cancel()
			_ = d.renewBlob(releaseCtx, bucket, wire.BlobRenewal{Key: key, Blob: blob, IsAbandoned: true})
		}
	}
}

func (d *Dispatcher) renewBlob(ctx context.Context, bucket string, renewal wire.BlobRenewal) error {
	c := createRenewBlobCall(&wire.RenewBlobRequest{Renewal: renewal})
	c.bucketName, c.deadline = bucket, d.computeDeadline(ctx)
	_, err := d.executeCall(ctx, c)
	return err
}

func createRenewBlobCall(request *wire.RenewBlobRequest) *call {
	return &call{method: wire.MethodRenewBlob, class: classPut, key: request.Renewal.Key, message: request, request: request}
}
