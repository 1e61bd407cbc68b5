package simulation

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/tools/history"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// The tests of A7: a change of a version and the writes between its caller's read and its turn.

func TestDeleteOfNullVersionSelectsItsReplacement(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.changeVersioning(routing.VersioningSuspended)
		expected := []object.Version{s.addVersion(s.newPut(testKey))}
		client, start := s.newVersionClient(), time.Now()
		var checked []object.Version
		_, err := client.dispatcher.RemoveSelectedVersion(s.t.Context(), mainBucket, testKey, wire.VersionSelector{IsNull: true}, func(found *dispatch.Object) error {
			if checked = append(checked, found.Entry.Version); len(checked) == 1 {
				expected = append(expected, s.addVersion(s.newPut(testKey)))
			}
			return nil
		})
		require.NoError(s.t, err)
		require.Equal(s.t, expected, checked)
		client.recordRemoval(testKey, expected[1], start)
		s.requireVersions()
	})
}

func TestLateDeleteOfVersionIsRefusedOnlyAfterChangeOfThatVersion(t *testing.T) {
	runVersionScenario(t, func(s *scenario) {
		client, start := s.newVersionClient(), time.Now()
		var ids []object.Version
		for range 5 {
			ids = append(ids, s.addVersion(s.newPut(testKey)))
		}
		var requests []wire.ChangeVersionRequest
		for _, id := range ids {
			selector := wire.VersionSelector{ID: id}
			found, err := client.dispatcher.FindVersion(s.t.Context(), mainBucket, testKey, selector)
			require.NoError(s.t, err)
			requests = append(requests, dispatch.CreateChangeRequest(wire.RemoveVersion, selector, found))
		}
		requireResult := func(index int, expected wire.Code) {
			_, err := client.dispatcher.ChangeVersion(s.t.Context(), mainBucket, requests[index])
			if require.Equal(s.t, expected, wire.GetCode(err), "version %d: %v", index, err); err == nil {
				client.recordRemoval(testKey, ids[index], start)
			}
		}
		require.NoError(s.t, client.tagVersion(testKey, ids[1], "keep=yes"))
		requireResult(1, wire.CodePreconditionFailed)
		for _, index := range []int{0, 4, 3} { // Each rewrites the head, and the last one deletes a promoted version.
			requireResult(index, wire.CodeOK)
		}
		require.NoError(s.t, client.tagVersion(testKey, ids[2], "keep=yes"))
		requireResult(2, wire.CodePreconditionFailed)
		require.NoError(s.t, client.removeVersion(testKey, ids[2]))
		requireResult(1, wire.CodePreconditionFailed)
		s.requireVersions(ids[1])
	})
}

func TestLateDeleteOfVersionDoesNotFollowRepetitionOfItsACL(t *testing.T) {
	runVersionScenario(t, func(s *scenario) {
		first, second, client := s.addVersion(s.newPut(testKey)), s.addVersion(s.newPut(testKey)), s.newVersionClient()
		ctx, selector := s.t.Context(), wire.VersionSelector{ID: first}
		require.NoError(s.t, client.tagVersion(testKey, first, "keep=yes"))
		found, err := client.dispatcher.FindVersion(ctx, mainBucket, testKey, selector)
		require.NoError(s.t, err)
		_, err = client.dispatcher.SetVersionAttribute(ctx, mainBucket, testKey, selector, wire.SetVersionACL, "", nil)
		require.NoError(s.t, err)
		_, err = client.dispatcher.ChangeVersion(ctx, mainBucket, dispatch.CreateChangeRequest(wire.RemoveVersion, selector, found))
		require.Equal(s.t, wire.CodePreconditionFailed, wire.GetCode(err), "%v", err)
		s.requireVersions(second, first)
	})
}

// recordRemoval records the acknowledged delete of id by a call that began at start.
func (c versionClient) recordRemoval(key string, id object.Version, start time.Time) {
	c.recordWrite(history.VersionRemove, key, history.SeenVersion{ID: id}, start, nil)
}

// interruptPut crashes a after it alone has accepted a put of testKey.
func (s *scenario) interruptPut() {
	accepts := s.network.dropMessages(matchRequests(wire.MethodInstancePaxos), matchValues(), matchSender("a"), func(m *message) bool { return !matchReceiver("a")(m) })
	waitForPut := startCall(func() error {
		_, err := versionClient{s.newClientVia(time.Second, "a"), mainBucket}.addVersion(s.newPut(testKey))
		return err
	})
	s.waitForCapture(accepts)
	time.Sleep(commitTime)
	s.getMachine("a").crashProcess()
	require.Equal(s.t, wire.CodeOutcomeUnknown, wire.GetCode(waitForPut()))
	accepts.releaseMessages()
}

func TestInterruptedPutDoesNotFollowDeleteOfAbsentNullVersion(t *testing.T) {
	for name, prepare := range map[string]func(*scenario) []object.Version{
		"no versioning": func(*scenario) []object.Version { return nil },
		"no version": func(s *scenario) []object.Version {
			s.changeVersioning(routing.VersioningSuspended)
			return nil
		},
		"another version": func(s *scenario) []object.Version {
			s.changeVersioning(routing.VersioningEnabled)
			defer s.changeVersioning(routing.VersioningSuspended)
			return []object.Version{s.addVersion(s.newPut(testKey))}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				expected := prepare(s)
				s.interruptPut()
				require.NoError(s.t, s.newVersionClient("b").dispatcher.RemoveVersion(s.t.Context(), mainBucket, testKey, object.NullVersionID))
				s.startMachines("a")
				s.healCluster()
				s.requireVersions(expected...)
			})
		})
	}
}

// Otherwise a hedge that arrives after the reply would fail another client's conditional write.
func TestRepeatedDeleteOfAbsentNullVersionWritesOnce(t *testing.T) {
	runVersionScenario(t, func(s *scenario) {
		s.addVersion(s.newPut(testKey))
		dispatcher, selector := s.newVersionClient("a").dispatcher, wire.VersionSelector{IsNull: true}
		found, err := dispatcher.FindVersion(s.t.Context(), mainBucket, testKey, selector)
		require.NoError(s.t, err)
		for range 2 {
			_, err := dispatcher.ChangeVersion(s.t.Context(), mainBucket, dispatch.CreateChangeRequest(wire.RemoveVersion, selector, found))
			require.NoError(s.t, err)
		}
		current, err := dispatcher.FindVersion(s.t.Context(), mainBucket, testKey, selector)
		require.NoError(s.t, err)
		require.Equal(s.t, found.HeadVersion.GetSuccessor(), current.HeadVersion)
	})
}

// The refusal of the hedge arrives first.
func TestRefusedChangeOfTagsAwaitsItsOtherAttempt(t *testing.T) {
	runVersionScenario(t, func(s *scenario) {
		s.addVersion(s.newPut(testKey))
		tagger := s.newVersionClient()
		firstAttempt := s.network.holdMessages(matchRequests(wire.MethodChangeVersion), matchSender(tagger.name), matchFirst())
		var current object.Version
		tagged, err := tagger.dispatcher.TagVersion(s.t.Context(), mainBucket, testKey, wire.VersionSelector{}, "keep=yes", func(*dispatch.Object, object.Version) error {
			if current.IsZero() {
				current = s.addVersion(s.newPut(testKey))
				time.AfterFunc(time.Second, firstAttempt.releaseMessages)
			}
			return nil
		})
		require.NoError(s.t, err)
		require.Equal(s.t, current, tagged.ID)
	})
}

func TestChangeOfTagsGetsTurnAmongWriters(t *testing.T) {
	runVersionScenario(t, func(s *scenario) {
		s.addVersion(s.newPut(testKey))
		ctx, cancel := context.WithCancel(s.t.Context())
		var writers sync.WaitGroup
		defer writers.Wait()
		defer cancel()
		for range 6 {
			writer := s.newVersionClient("a")
			writers.Go(func() {
				for ctx.Err() == nil {
					_, err := writer.addVersion(s.newPut(testKey))
					assert.NoError(s.t, err)
				}
			})
		}
		tagger := s.newVersionClient("a")
		for index := range 3 {
			attemptCount := 0
			_, err := tagger.dispatcher.TagVersion(ctx, mainBucket, testKey, wire.VersionSelector{}, fmt.Sprint("index=", index), func(*dispatch.Object, object.Version) error {
				attemptCount++
				return nil
			})
			require.NoError(s.t, err)
			require.LessOrEqual(s.t, attemptCount, 4, "an S3 request can probe its client four times")
		}
	})
}

// The head of the suspended put names no row, because its base has the same state version.
func TestSuspendedPutRemovesRowOfLaterToken(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.changeVersioning(routing.VersioningSuspended)
		s.addVersion(s.newPut(testKey))
		put := s.network.holdMessages(matchRequests(wire.MethodPut))
		waitForPut := startCall(func() error {
			_, err := s.newVersionClient("a").addVersion(s.newPut(testKey))
			return err
		})
		s.waitForCapture(put)
		s.changeVersioning(routing.VersioningEnabled)
		_, err := s.newVersionClient("b").dispatcher.CreateToken(s.t.Context(), mainBucket, &object.Entry{Key: testKey, IsTombstone: true}, dispatch.WriteOptions{})
		require.NoError(s.t, err)
		require.True(s.t, slices.ContainsFunc([]string{"a", "b"}, func(name string) bool { return s.countArchiveRows(name) == 1 }))
		put.releaseMessages()
		require.NoError(s.t, waitForPut())
		for _, name := range []string{"a", "b", "c"} {
			s.waitForCondition("the replaced version's row has left "+name, func() bool { return s.countArchiveRows(name) == 0 })
		}
	})
}
