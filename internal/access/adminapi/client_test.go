package adminapi_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/testing/bubble"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// fakeTransport answers admin operations with serveAdmin and inspections with listRows. The address "silent" never
// answers, and "refused" accepts no connection.
type fakeTransport struct {
	serveAdmin func(address, operation string) (any, error)
	listRows   func(address string) []wire.Row
	lastBody   []byte // Of the last admin request.
	// installTimes has, by address, the time before which an inspection finds no bucket.
	installTimes map[string]time.Time
}

func (f *fakeTransport) IsConnected(string) bool { return true }

func (f *fakeTransport) Send(address string, request rpc.Request, done func(rpc.Response, error)) {
	var envelope adminapi.Envelope
	switch {
	case address == "silent":
		time.AfterFunc(request.Timeout, func() { done(rpc.Response{}, rpc.ErrTimeout) })
	case address == "refused":
		done(rpc.Response{}, rpc.ErrNotSent)
	case request.Method == wire.MethodInspect && time.Now().Before(f.installTimes[address]):
		done(wire.EncodeResponse(nil, wire.NewError(wire.CodeUnknownBucket, "no such copy")), nil)
	case request.Method == wire.MethodInspect:
		done(f.serveInspect(address, request.Header), nil)
	default:
		var result any
		_, err := envelope.UnmarshalMsg(request.Header)
		if err == nil && envelope.Operation != adminapi.OperationPing {
			f.lastBody = request.Body
			result, err = f.serveAdmin(address, envelope.Operation)
		}
		body, _ := json.Marshal(result)
		done(wire.EncodeResponse(&wire.Reply{Message: new(adminapi.Challenge), Body: body}, err), nil)
	}
}

func (f *fakeTransport) serveInspect(address string, header []byte) rpc.Response {
	var request wire.InspectRequest
	_, err := request.UnmarshalMsg(header)
	rows := slices.DeleteFunc(slices.Clone(f.listRows(address)), func(row wire.Row) bool {
		return row.Key <= request.StartAfter || !strings.HasPrefix(row.Key, request.Prefix)
	})
	reply := &wire.InspectReply{NodeID: routing.NodeID(address), HasData: true, Rows: rows[:min(len(rows), request.Limit)], IsTruncated: len(rows) > request.Limit}
	return wire.EncodeResponse(&wire.Reply{Message: reply}, err)
}

func newShowReply(config adminapi.Config) adminapi.Page[adminapi.Partition] {
	return adminapi.Page[adminapi.Partition]{Items: []adminapi.Partition{{Config: config}}}
}

func TestClientSkipsSilentNodesWithoutTheOperationTimeout(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		transport := &fakeTransport{serveAdmin: func(address, _ string) (any, error) {
			return adminapi.Status{ObservedBy: routing.NodeID(address)}, nil
		}}
		client, start := adminapi.NewClient(transport, []string{"silent", "refused", "a", "b"}), time.Now()
		for range 3 {
			status, err := client.GetStatus(t.Context(), adminapi.StatusRequest{})
			require.NoError(t, err)
			assert.Equal(t, routing.NodeID("a"), status.ObservedBy)
		}
		assert.Equal(t, time.Second, time.Since(start), "one ping timed out, on the simulated clock")

		_, err := adminapi.NewClient(transport, []string{"silent", "refused"}).ListNodes(t.Context())
		assert.Equal(t, wire.CodeUnavailable, wire.GetCode(err))
	})
}

func TestRetriedDeletionSucceedsOnlyIfAnEarlierAttemptMayHaveRun(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		for firstCode, expected := range map[wire.Code]wire.Code{
			wire.CodeOutcomeUnknown: wire.CodeOK, wire.CodeOverloaded: wire.CodeNoSuchBucket, wire.CodeDenied: wire.CodeDenied,
		} {
			transport := &fakeTransport{serveAdmin: func(address, operation string) (any, error) {
				if operation == adminapi.OperationShowBucket {
					return newShowReply(adminapi.Config{}), nil
				}
				return nil, &wire.Status{Code: map[string]wire.Code{"a": firstCode, "b": wire.CodeNoSuchBucket}[address]}
			}}
			assert.Equal(t, expected, wire.GetCode(adminapi.NewClient(transport, []string{"a", "b"}).DeleteBucket(t.Context(), "clips")), firstCode)
		}
	})
}

// Every report comes from a node that knows only the earlier bucket.
func TestRetriedDeletionIsUnknownIfAnotherBucketHasTheName(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		transport := &fakeTransport{serveAdmin: func(address, operation string) (any, error) {
			if operation != adminapi.OperationDeleteBucket {
				return newShowReply(adminapi.Config{BucketID: 2}), nil
			}
			return nil, &wire.Status{Code: map[string]wire.Code{"a": wire.CodeUnavailable, "b": wire.CodeConflict}[address]}
		}}
		assert.Equal(t, wire.CodeOutcomeUnknown, wire.GetCode(adminapi.NewClient(transport, []string{"a", "b"}).DeleteBucket(t.Context(), "clips")))
	})
}

func TestDeletionOfEarlierBucketIsRepeatedWithCurrentID(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		var shown adminapi.Config
		transport := &fakeTransport{serveAdmin: func(_, operation string) (any, error) {
			if operation == adminapi.OperationShowBucket {
				shown.BucketID++
				return newShowReply(shown), nil
			}
			return nil, &wire.Status{Code: map[routing.PartitionID]wire.Code{1: wire.CodeConflict, 2: wire.CodeNotEmpty}[shown.BucketID]}
		}}
		assert.Equal(t, wire.CodeNotEmpty, wire.GetCode(adminapi.NewClient(transport, []string{"a"}).DeleteBucket(t.Context(), "clips")))
		assert.JSONEq(t, `{"name": "clips", "bucket_id": "2"}`, string(transport.lastBody))
	})
}

func TestVerifyWaitsForSourceThatHasNotInstalledNewBucket(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		var config adminapi.Config
		for _, name := range []string{"a", "b", "c"} {
			config.Sources = append(config.Sources, adminapi.Source{NodeID: routing.NodeID(name), Address: name, State: routing.StateActive.String()})
		}
		for delay, isMatchExpected := range map[time.Duration]bool{time.Second: true, time.Hour: false} {
			transport := &fakeTransport{installTimes: map[string]time.Time{"c": time.Now().Add(delay)},
				serveAdmin: func(string, string) (any, error) { return newShowReply(config), nil }, listRows: func(string) []wire.Row { return nil }}
			verification, err := adminapi.NewClient(transport, []string{"a"}).VerifyBucket(t.Context(), "clips", nil)
			require.NoError(t, err)
			assert.Equal(t, isMatchExpected, verification.IsMatch, "installed after %v", delay)
		}
	})
}

func TestVerifyBucketFindsEachKindOfDifference(t *testing.T) {
	const keyCount, changedIndex = 5000, 4100 // On the third page.
	var intact []wire.Row
	for index := range keyCount {
		intact = append(intact, wire.Row{ListItem: wire.ListItem{Key: fmt.Sprintf("key-%04d", index), Size: 1}})
	}
	verify := func(t *testing.T, listThirdCopy func() []wire.Row) *adminapi.Verification {
		transport := &fakeTransport{
			serveAdmin: func(string, string) (any, error) {
				return newShowReply(adminapi.Config{Sources: []adminapi.Source{{NodeID: "a", Address: "a", State: "leaving"}, {NodeID: "b", Address: "b", State: "active"},
					{NodeID: "c", Address: "c", State: "active"}, {NodeID: "d", Address: "refused", State: "joining"}}}), nil
			},
			listRows: func(address string) []wire.Row {
				if address == "c" {
					return listThirdCopy()
				}
				return intact
			}}
		verification, err := adminapi.NewClient(transport, []string{"a"}).VerifyBucket(t.Context(), "clips", nil)
		require.NoError(t, err)
		return verification
	}
	bubble.Run(t, func(t *testing.T) {
		verification := verify(t, func() []wire.Row { return intact })
		assert.True(t, verification.IsMatch)
		assert.Equal(t, adminapi.VerifiedCopy{NodeID: "c", ObjectCount: keyCount, ByteCount: keyCount}, verification.Copies[2])

		for name, change := range map[string]func(rows []wire.Row) []wire.Row{
			"missing":  func(rows []wire.Row) []wire.Row { return slices.Delete(rows, changedIndex, changedIndex+1) },
			"version":  func(rows []wire.Row) []wire.Row { rows[changedIndex].Version.Timestamp++; return rows },
			"checksum": func(rows []wire.Row) []wire.Row { rows[changedIndex].Checksum++; return rows },
			"damaged":  func(rows []wire.Row) []wire.Row { rows[changedIndex].IsDamaged = true; return rows },
		} {
			changed := change(slices.Clone(intact))
			verification = verify(t, func() []wire.Row { return changed })
			require.False(t, verification.IsMatch, name)
			require.Len(t, verification.Differences, 1, name)
			assert.Equal(t, intact[changedIndex].Key, verification.Differences[0].Key, name)
		}

		arrival := time.Now().Add(time.Millisecond)
		verification = verify(t, func() []wire.Row {
			if time.Now().Before(arrival) {
				return intact[1:]
			}
			return intact
		})
		assert.True(t, verification.IsMatch, "a write in flight is not a difference")
	})
}

func TestVerifyMatchesKeysThatAreOverwrittenContinuously(t *testing.T) {
	for _, isCopyStalled := range []bool{false, true} {
		bubble.Run(t, func(t *testing.T) {
			start := time.Now()
			transport := &fakeTransport{
				serveAdmin: func(string, string) (any, error) {
					return newShowReply(adminapi.Config{Sources: []adminapi.Source{{NodeID: "a", Address: "a", State: "active"}, {NodeID: "c", Address: "c", State: "active"}}}), nil
				},
				listRows: func(address string) []wire.Row {
					timestamp := uint64(time.Since(start)) + 2
					if address == "c" && isCopyStalled {
						timestamp = 1
					} else if address == "c" {
						timestamp--
					}
					rows := make([]wire.Row, 1100)
					for index := range rows {
						rows[index].Key, rows[index].Version.Timestamp = strconv.Itoa(10_000+index), timestamp
					}
					return rows
				}}
			verification, err := adminapi.NewClient(transport, []string{"a"}).VerifyBucket(t.Context(), "clips", nil)
			require.NoError(t, err)
			assert.Equal(t, !isCopyStalled, verification.IsMatch)
		})
	}
}
