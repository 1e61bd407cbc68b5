package dispatch

import (
	"context"
	"errors"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func writeTestEntry(dispatcher *Dispatcher, options WriteOptions) error {
	entry := DescribeInlineBody(testBody)
	entry.Key = "key"
	_, err := dispatcher.Write(context.Background(), testBucket, &entry, testBody, options)
	return err
}

// answerPutsInOrder returns a script that repeats the last answer.
func answerPutsInOrder(answers ...scriptedAnswer) func(sentRequest) scriptedAnswer {
	return func(sent sentRequest) (answer scriptedAnswer) {
		if sent.Method == wire.MethodPut {
			if answer = answers[0]; len(answers) > 1 {
				answers = answers[1:]
			}
		}
		return answer
	}
}

func TestOutcomeAndTokenOfAWrite(t *testing.T) {
	accepted, silent := scriptedAnswer{}, scriptedAnswer{isSilent: true}
	reset, notSent := scriptedAnswer{transportErr: io.ErrUnexpectedEOF}, scriptedAnswer{transportErr: rpc.ErrNotSent}
	for name, test := range map[string]struct {
		answers            []scriptedAnswer
		expectedCode       wire.Code
		expectedTokenCount int
	}{
		"hedge and retries reuse the token":  {[]scriptedAnswer{silent, reset, refuseWith(wire.CodeOutcomeUnknown), accepted}, wire.CodeOK, 1},
		"invalid put that was hedged":        {[]scriptedAnswer{{status: &wire.Status{Code: wire.CodeInvalid}, delay: 20 * time.Millisecond}}, wire.CodeInvalid, 1},
		"never sent":                         {[]scriptedAnswer{notSent}, wire.CodeUnavailable, 1},
		"no quorum":                          {[]scriptedAnswer{refuseWith(wire.CodeUnavailable)}, wire.CodeUnavailable, 1},
		"overloaded":                         {[]scriptedAnswer{refuseWith(wire.CodeOverloaded)}, wire.CodeOverloaded, 1},
		"disk full":                          {[]scriptedAnswer{refuseWith(wire.CodeDiskFull)}, wire.CodeDiskFull, 1},
		"refusal after a reset":              {[]scriptedAnswer{reset, refuseWith(wire.CodeUnavailable)}, wire.CodeOutcomeUnknown, 1},
		"refusal after an internal error":    {[]scriptedAnswer{refuseWith(wire.CodeInternal), refuseWith(wire.CodeDenied)}, wire.CodeOutcomeUnknown, 1},
		"refusal beside a silent attempt":    {[]scriptedAnswer{silent, refuseWith(wire.CodeNoSuchBucket)}, wire.CodeOutcomeUnknown, 1},
		"conflict":                           {[]scriptedAnswer{refuseWith(wire.CodeConflict), accepted}, wire.CodeOK, 2},
		"conflict after a reset":             {[]scriptedAnswer{reset, refuseWith(wire.CodeConflict), accepted}, wire.CodeOK, 2},
		"superseded":                         {[]scriptedAnswer{notSent, refuseWith(wire.CodeSuperseded), accepted}, wire.CodeOK, 2},
		"superseded after a reset":           {[]scriptedAnswer{reset, refuseWith(wire.CodeSuperseded), accepted}, wire.CodeOutcomeUnknown, 1},
		"superseded beside a silent attempt": {[]scriptedAnswer{silent, refuseWith(wire.CodeSuperseded), accepted}, wire.CodeOutcomeUnknown, 1},
		"superseded beside a slow success":   {[]scriptedAnswer{{delay: time.Second}, refuseWith(wire.CodeSuperseded)}, wire.CodeOK, 1},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
				cluster.script = answerPutsInOrder(test.answers...)
				err := writeTestEntry(cluster.createDispatcher(Options{}), WriteOptions{Condition: wire.Condition{Kind: wire.IfAbsent}})
				require.Equal(t, test.expectedCode, wire.GetCode(err), "error: %v", err)
				tokens := make(map[wire.Token]bool)
				for _, sent := range cluster.takeRequests(wire.MethodPut) {
					tokens[decodeRequest[wire.PutRequest](sent).Token] = true
				}
				require.Len(t, tokens, test.expectedTokenCount)
			})
		})
	}
}

// Only the caller knows whether an earlier call has used the token, so the result must be neither a success nor a conflict.
func TestRepeatableWriteReportsASupersededBase(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.script = answerPutsInOrder(refuseWith(wire.CodeSuperseded))
		entry := DescribeInlineBody(testBody)
		_, err := cluster.createDispatcher(Options{}).WriteWithToken(t.Context(), testBucket, wire.Token{WriterID: 1}, &entry, testBody)
		require.Equal(t, wire.CodeSuperseded, wire.GetCode(err))
	})
}

func TestWriteWithoutATokenIsARefusal(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		errDisconnected := errors.New("client disconnected")
		err := writeTestEntry(cluster.createDispatcher(Options{}), WriteOptions{BeforeStore: func() error { return errDisconnected }})
		require.ErrorIs(t, err, errDisconnected)

		cluster.script = func(sent sentRequest) scriptedAnswer {
			return scriptedAnswer{isSilent: sent.Method == wire.MethodToken}
		}
		require.Equal(t, wire.CodeUnavailable, wire.GetCode(writeTestEntry(cluster.createDispatcher(Options{}), WriteOptions{})))
		require.Empty(t, cluster.takeRequests(wire.MethodPut))
	})
}

// Without backoff the attempts follow each other at once, so that one would be outstanding at the deadline.
func TestRefusedPutIsNotRepeatedJustBeforeItsDeadline(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.script = answerPutsInOrder(scriptedAnswer{status: &wire.Status{Code: wire.CodeUnavailable}, delay: 7 * time.Millisecond})
		err := writeTestEntry(cluster.createDispatcher(Options{IsBackoffDisabled: true}), WriteOptions{Condition: wire.Condition{Kind: wire.IfAbsent}})
		require.Equal(t, wire.CodeUnavailable, wire.GetCode(err), "error: %v", err)
	})
}

func TestUnsentPutIsNotRepeatedJustBeforeItsDeadline(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.script = answerPutsInOrder(scriptedAnswer{transportErr: rpc.ErrNotSent, delay: 7 * time.Millisecond})
		err := writeTestEntry(cluster.createDispatcher(Options{IsBackoffDisabled: true}), WriteOptions{Condition: wire.Condition{Kind: wire.IfAbsent}})
		require.Equal(t, wire.CodeUnavailable, wire.GetCode(err), "error: %v", err)
	})
}
