package wire

import (
	"reflect"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/transport/rpc"
)

// maxDecodeOverhead is what a decoder may allocate for array lengths that its input declares and does not deliver.
const maxDecodeOverhead = 16 << 20

func newMessages() []Message {
	return []Message{
		new(ChunkReply), new(Condition), new(ConditionKind), new(GetChunkRequest), new(GetReply), new(GetRequest),
		new(InspectReply), new(InspectRequest), new(ListItem), new(ListReply), new(ListRequest), new(LookupRequest),
		new(Progress), new(PutChunkRequest), new(PutRequest), new(Row), new(Target), new(Token), new(TokenRequest),
		new(AnnounceReply), new(AnnounceRequest), new(Announcement), new(ConfigPaxosReply), new(ConfigPaxosRequest),
		new(Cursor), new(ExchangeConfigReply), new(ExchangeConfigRequest), new(FeedReply), new(FeedRequest),
		new(FeedRow), new(Fence), new(FetchChunkReply), new(FetchChunkRequest), new(FetchReply), new(FetchRequest),
		new(FetchedEntry), new(InstancePaxosReply), new(InstancePaxosRequest), new(ReplicateChunkRequest),
		new(ReplicateRequest), new(ScanReply), new(ScanRequest), new(VersionAnswer), new(VersionQuery),
		new(VersionsReply), new(VersionsRequest), new(Vote), new(Code), new(Hints), new(Status), new(ReadVoteRequest),
		new(BlobRenewal), new(RenewBlobRequest), new(ReplicateRenewalRequest), new(ChunkTokenRequest), new(ChunkToken),
		new(LostBodyRequest), new(LostBodyReply),
	}
}

// FuzzDecode checks that no input crashes a decoder or makes it allocate without bound, and that whatever decodes has
// a stable encoding.
func FuzzDecode(f *testing.F) {
	for index, message := range newMessages() {
		encoded := Encode(message)
		f.Add(uint8(index), encoded)
		for offset, marker := range encoded { // Inflates the length of each empty array, string and byte string.
			if inflated, isEmpty := map[byte]byte{0x90: 0xdd, 0xa0: 0xdb, 0xc4: 0xc6}[marker]; isEmpty {
				f.Add(uint8(index), append(encoded[:offset:offset], inflated, 0, 0x40, 0, 0))
				f.Add(uint8(index), append(encoded[:offset:offset], inflated, 0, 0, 0x40, 0))
			}
		}
	}
	f.Fuzz(func(t *testing.T, index uint8, data []byte) {
		messages := newMessages()
		message := messages[int(index)%len(messages)]
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := message.UnmarshalMsg(data)
		runtime.ReadMemStats(&after)
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(maxDecodeOverhead+64*len(data)), "%T", message)
		if err != nil {
			return
		}
		encoded := Encode(message)
		decoded := reflect.New(reflect.TypeOf(message).Elem()).Interface().(Message)
		_, err = decoded.UnmarshalMsg(encoded)
		require.NoError(t, err)
		require.Equal(t, encoded, Encode(decoded))
	})
}

// FuzzDecodeResponse checks that a client never accepts an invalid config, and that PeekTarget agrees with the decoder.
func FuzzDecodeResponse(f *testing.F) {
	f.Add(EncodeResponse(&Reply{Message: &GetReply{}, Status: Status{Hints: &Hints{}}}, nil).Header)
	f.Add(Encode(&GetRequest{Target: Target{PartitionID: 1 << 63, ConfigVersion: 1 << 63}, Key: "key"}))
	f.Fuzz(func(t *testing.T, header []byte) {
		status, err := DecodeResponse(rpc.Response{Header: header}, new(GetReply))
		require.Equal(t, status.Code, GetCode(err))
		if status.Config != nil {
			require.NoError(t, status.Config.Validate())
		}
		var request GetRequest
		target, isFound := PeekTarget(&rpc.Request{Method: MethodGet, Header: header[:min(len(header), rpc.HeaderPrefixSize)]})
		if _, err := request.UnmarshalMsg(header); err == nil {
			require.True(t, isFound)
			require.Equal(t, request.Target, target)
		}
	})
}
