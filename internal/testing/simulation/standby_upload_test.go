package simulation

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/s3/multipart"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func (p *sitePair) startOriginUpload(key string) *upload {
	p.t.Helper()
	started, err := p.origin.newClientVia(time.Second).startUpload(mainBucket, key, object.ChunkSize)
	require.NoError(p.t, err)
	return started
}

func (p *sitePair) listStandbyUploads() []multipart.Name {
	p.t.Helper()
	names, _, err := p.standby.newClientVia(time.Second).newUploadService().ListUploads(p.t.Context(), mainBucket, multipart.ListOptions{Limit: wire.MaxListLimit})
	require.NoError(p.t, err)
	return names
}

// R23
func TestHandoverCarriesOpenUploadsOver(t *testing.T) {
	runSitePair(t, func(p *sitePair) {
		p.origin.completeSplit(splitPoint, "dij")
		early, aborted := p.startOriginUpload(lowerKey), p.startOriginUpload("aborted")
		fence := p.origin.network.holdMessages(matchHandover(adminapi.HandoverBegin, false))
		p.startPromotion()
		p.origin.waitForCapture(fence)
		late := p.startOriginUpload(testKey)
		require.NoError(p.t, aborted.abortUpload(aborted.client))
		fence.releaseMessages()
		require.Zero(p.t, p.waitForState(adminapi.StandbyPromoted).Promotion.OpenUploadCount)

		require.ElementsMatch(p.t, []multipart.Name{early.name, late.name}, p.listStandbyUploads())
		gateway := p.standby.newClientVia(time.Second)
		for _, open := range []*upload{early, late} {
			require.NoError(p.t, (&upload{client: gateway, name: open.name}).addPart(1, open.write.content.splitBody()[0]))
			require.NoError(p.t, open.completeUpload(gateway))
			p.standby.requireContents(open.write.content)
		}
	})
}

// decisionDispatcher fails every call of a Complete after its decision, except the write of the object if storesObject is set.
type decisionDispatcher struct {
	multipart.Dispatcher
	storesObject, isDecided bool
}

var errGatewayCrashed = wire.NewError(wire.CodeOutcomeUnknown, "the gateway has crashed")

func (d *decisionDispatcher) WriteWithToken(ctx context.Context, bucket string, token wire.Token, entry *object.Entry, inline []byte) (dispatch.WriteResult, error) {
	if d.isDecided = true; d.storesObject {
		return d.Dispatcher.WriteWithToken(ctx, bucket, token, entry, inline)
	}
	return dispatch.WriteResult{}, errGatewayCrashed
}

func (d *decisionDispatcher) Write(ctx context.Context, bucket string, entry *object.Entry, inline []byte, options dispatch.WriteOptions) (dispatch.WriteResult, error) {
	if d.isDecided {
		return dispatch.WriteResult{}, errGatewayCrashed
	}
	return d.Dispatcher.Write(ctx, bucket, entry, inline, options)
}

func (d *decisionDispatcher) ProbeKey(context.Context, string, string) (wire.Token, error) {
	return wire.Token{}, errGatewayCrashed
}

// The origin has decided a Complete. Its retry in the new primary writes the object exactly if the origin has not.
func TestHandoverSettlesDecidedUploads(t *testing.T) {
	for _, name := range []string{"unwritten", "unwritten, replacing", "unwritten, replacing, overwritten", "stored", "stored, overwritten"} {
		t.Run(name, func(t *testing.T) {
			runSitePair(t, func(p *sitePair) {
				if strings.Contains(name, "replacing") {
					p.origin.putKey(testKey, 100)
				}
				decided, isStored := p.startOriginUpload(testKey), strings.Contains(name, "stored")
				decided.operation = new(decided.client.beginWrite(decided.write))
				service := multipart.Service{Dispatcher: &decisionDispatcher{Dispatcher: decided.client.dispatcher, storesObject: isStored}, Clock: time.Now}
				_, err := service.Complete(p.t.Context(), decided.name, decided.references, multipart.CompleteOptions{Write: decided.write.getOptions()})
				require.Equal(p.t, isStored, err == nil, "Complete returned %v", err)
				p.startPromotion()
				p.waitForState(adminapi.StandbyPromoted)

				expected := decided.write.content
				if strings.Contains(name, "overwritten") {
					if later := p.standby.putKey(testKey, 100); isStored {
						expected = later
					}
				}
				require.NoError(p.t, decided.completeUpload(p.standby.newClientVia(time.Second)))
				p.standby.requireContents(expected)
				require.Empty(p.t, p.listStandbyUploads())
			})
		})
	}
}

// The standby follows the uploads after an aborted promotion, but misses the end of one.
func TestForcedPromotionKeepsNoOutdatedUpload(t *testing.T) {
	runSitePair(t, func(p *sitePair) {
		listing := p.origin.network.holdMessages(matchStandby(), matchRequests(wire.MethodList))
		p.startPromotion()
		p.origin.waitForCapture(listing)
		require.NoError(p.t, withdrawals[adminapi.StandbyFollowing](p))
		listing.releaseMessages()
		aborted := p.startOriginUpload(testKey)
		p.standby.waitForCondition("the upload is copied", func() bool { return len(p.listStandbyUploads()) == 1 })

		p.origin.network.dropMessages(matchStandby())
		require.NoError(p.t, aborted.abortUpload(aborted.client))
		_, err := p.admin.ForcePromotion(p.t.Context(), mainBucket)
		require.NoError(p.t, err)
		require.Empty(p.t, p.listStandbyUploads())
	})
}

func TestWatchOfUploadsNeedsAdminRight(t *testing.T) {
	runScenario(t, func(s *scenario) {
		for right, expected := range map[adminapi.Right]wire.Code{adminapi.RightWrite: wire.CodeDenied, adminapi.RightAdmin: wire.CodeOK} {
			client := s.newClientAs(dispatch.Options{}, rpc.Principal{AccessKey: s.createKey(mainBucket, right).AccessKey})
			_, err := client.dispatcher.ReadChanges(s.t.Context(), mainBucket, wire.WatchRequest{IsForUploads: true})
			require.Equal(s.t, expected, wire.GetCode(err), "with the right %v: %v", right, err)
		}
	})
}
