package simulation

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/base/version"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/auth"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// newGrantTransport returns the transport of temporary credentials for prefix in the main bucket.
func (s *scenario) newGrantTransport(prefix string) rpc.Transport {
	grant := &auth.Grant{ParentKey: accessKeyID, Bucket: mainBucket, Prefix: prefix, MayRead: true, MayUpload: true, ExpiresAt: time.Now().Add(24 * time.Hour)}
	return &endpoint{network: s.network, name: fmt.Sprint("phone", s.clientCount.Add(1)), principal: rpc.Principal{AccessKey: "phone", Grant: grant}}
}

func (s *scenario) uploadBody(sender *dispatch.Dispatcher, key, body string) {
	entry, inline, err := sender.UploadBody(s.t.Context(), mainBucket, key, strings.NewReader(body), -1)
	require.NoError(s.t, err)
	entry.Key = key
	_, err = sender.Write(s.t.Context(), mainBucket, &entry, inline, dispatch.WriteOptions{})
	require.NoError(s.t, err)
}

// headerRecorder passes the header of each response to onHeader.
type headerRecorder struct {
	rpc.Transport
	onHeader func(header string)
}

func (r headerRecorder) Send(address string, request rpc.Request, done func(rpc.Response, error)) {
	r.Transport.Send(address, request, func(response rpc.Response, err error) {
		r.onHeader(string(response.Header))
		done(response, err)
	})
}

// The partition that holds the first key of the prefix changes three times, while its clients keep their caches.
func TestTemporaryCredentialsLearnNoForeignSplitPoint(t *testing.T) {
	runSplitScenario(t, func(s *scenario) {
		t := s.t
		const prefix = "m/"
		transport := headerRecorder{s.newGrantTransport(prefix), func(header string) { assert.NotContains(t, header, "foreign") }}
		phones := []*dispatch.Dispatcher{dispatch.New(dispatch.Options{Transport: transport, Seeds: s.names}),
			dispatch.New(dispatch.Options{Transport: transport, Seeds: s.names, ConnectionLimit: 2})}
		usePrefix := func(phone *dispatch.Dispatcher, body string) {
			for _, key := range []string{prefix + "a", prefix + "z"} {
				s.uploadBody(phone, key, body)
				found, err := phone.Get(t.Context(), mainBucket, key, dispatch.GetOptions{})
				require.NoError(t, err)
				require.Equal(t, body, string(found.Body))
			}
			for startAfter, itemCount := range map[string]int{"": 2, prefix + "a": 1, "z": 0} {
				page, err := phone.List(t.Context(), mainBucket, dispatch.ListOptions{Prefix: prefix, StartAfter: startAfter})
				require.NoError(t, err)
				require.Len(t, page.Items, itemCount)
			}
			_, err := phone.Get(t.Context(), mainBucket, "z", dispatch.GetOptions{})
			require.Equal(t, wire.CodeDenied, wire.GetCode(err))
		}
		usePrefix(phones[0], "whole")
		for _, split := range [][2]string{{"x-foreign", "def"}, {"c-foreign", "ghi"}, {"f-foreign", "jkl"}, {prefix + "k", "abc"}, {"h-foreign", "def"}} {
			s.completeSplit(split[0], split[1])
			for _, phone := range append(phones, dispatch.New(dispatch.Options{Transport: transport, Seeds: s.names})) {
				usePrefix(phone, "body")
			}
		}
		lookupPartition := func(routingKey string) routing.PartitionID {
			response, err := wire.Call(t.Context(), transport, "a", rpc.Request{Method: wire.MethodLookup, Timeout: stepTimeout,
				Header: wire.Encode(&wire.LookupRequest{PartitionID: s.partitionID, RoutingKey: routingKey})})
			require.NoError(t, err)
			status, err := wire.DecodeResponse(response, nil)
			require.NoError(t, err)
			return status.Config.PartitionID
		}
		require.Equal(t, lookupPartition("b"), lookupPartition("d"))
		require.Equal(t, lookupPartition("w"), lookupPartition("y"))
	})
}

func TestTemporaryCredentialsReadBlobOnlyUnderItsKey(t *testing.T) {
	runUnfinalizedScenario(t, func(s *scenario) {
		t := s.t
		body := strings.Repeat("x", object.MaxInlineSize+1)
		shared := dispatch.New(dispatch.Options{Transport: s.newGrantTransport("shared/"), Seeds: s.names})
		other := dispatch.New(dispatch.Options{Transport: s.newGrantTransport("own/"), Seeds: s.names})
		download := func(reader *dispatch.Dispatcher, found dispatch.Object, claimedKey string) error {
			found.Entry.Key = claimedKey
			_, err := io.ReadAll(reader.OpenBody(t.Context(), &found, object.Range{Length: found.Entry.Size}))
			return err
		}
		s.uploadBody(shared, "shared/clip", body)
		earlier, err := shared.Get(t.Context(), mainBucket, "shared/clip", dispatch.GetOptions{})
		require.NoError(t, err)
		require.NoError(t, download(shared, *earlier, "shared/clip"))

		require.NoError(t, s.getMachine("e").getNode().Directory.RaiseClusterVersion(t.Context(), version.Cluster5))
		for _, name := range s.names {
			require.NoError(t, s.getMachine(name).getNode().Directory.Refresh(t.Context()))
		}
		require.NoError(t, download(shared, *earlier, "shared/clip"), "the download began before the finalization")
		current, err := shared.Get(t.Context(), mainBucket, "shared/clip", dispatch.GetOptions{})
		require.NoError(t, err)
		selected, err := shared.GetVersion(t.Context(), mainBucket, "shared/clip", wire.VersionSelector{IsNull: true}, dispatch.GetOptions{})
		require.NoError(t, err)
		for _, found := range []*dispatch.Object{current, selected} {
			require.NoError(t, download(shared, *found, "shared/clip"))
			require.Equal(t, wire.CodeMissingChunk, wire.GetCode(download(other, *found, "own/absent")))
		}
		current.Entry.Extents[0].Size, current.Entry.Size = 2*object.ChunkSize, 2*object.ChunkSize
		_, err = io.ReadAll(shared.OpenBody(t.Context(), current, object.Range{Offset: object.ChunkSize, Length: 1}))
		require.Error(t, err)
		require.NotContains(t, err.Error(), fmt.Sprintf("%x", earlier.Entry.Extents[0].Blob))
	})
}
