package clockskew

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const millisecond = time.Millisecond

var startDate = time.Unix(1_800_000_000, 0)

// sender has a clock with an error. All senders share one ClientID.
type sender struct {
	clients    *Clients
	clockError time.Duration
	template   Request
}

func (s sender) createRequest(sentAt, delay time.Duration) Request {
	request := s.template
	request.SignedAt, request.ArrivedAt = startDate.Add(sentAt+s.clockError).Truncate(time.Second), monotonicOrigin.Add(sentAt+delay)
	if request.RepetitionID == 0 {
		request.RepetitionID = rand.Uint64()
	}
	return request
}

// isLate delivers a request at sentAt+delay, and reports whether its client may have given up.
func (s sender) isLate(sentAt, delay time.Duration) bool {
	request := s.createRequest(sentAt, delay)
	sentBy := s.clients.EstimateSendTime(request.SignedAt, request.ArrivedAt, startDate.Add(sentAt+delay), func() Request { return request })
	return request.ArrivedAt.Sub(sentBy) >= MinClientTimeout
}

func (s sender) withAttempt(attempt int) sender {
	s.template.InvocationID, s.template.Attempt = 1, attempt
	return s
}

func TestRightClockIsLateOnlyAfterDelay(t *testing.T) {
	for sentAt := time.Duration(0); sentAt < time.Second; sentAt += 37 * millisecond {
		client := sender{clients: new(Clients)}
		require.False(t, client.isLate(sentAt, 0))
		require.False(t, client.isLate(sentAt, 899*millisecond))
		require.True(t, client.isLate(sentAt, 2*time.Second))
	}
}

func TestWrongClockPassesAtFirstRetryAndIsThenProtected(t *testing.T) {
	for _, clockError := range []time.Duration{-14 * time.Minute, -7 * time.Second, 3 * time.Second, 14 * time.Minute} {
		for sentAt := time.Duration(0); sentAt < time.Second; sentAt += 111 * millisecond {
			client := sender{clients: new(Clients), clockError: clockError}
			require.Equal(t, clockError < 0, client.withAttempt(1).isLate(sentAt, millisecond))
			require.False(t, client.withAttempt(2).isLate(sentAt+999*millisecond, millisecond))
			require.False(t, client.isLate(time.Minute+sentAt/2, millisecond))
			require.True(t, client.isLate(2*time.Minute, 2300*millisecond), "clock error %v, sent at %v", clockError, sentAt)
		}
	}
}

func TestAttemptsThatTimedOutAreAllLate(t *testing.T) {
	const timeout = 2 * time.Second
	burst, retransmitted := sender{clients: new(Clients)}, sender{clients: new(Clients)}
	for index := range 4 {
		sentAt := time.Duration(index) * timeout
		require.True(t, burst.withAttempt(index+1).isLate(sentAt, 10*time.Second-sentAt))
		require.True(t, retransmitted.withAttempt(index+1).isLate(sentAt, 12600*millisecond))
	}
}

func TestRepeatedOutagesTeachNoClock(t *testing.T) {
	const retransmissionDelay = 6200 * millisecond
	client := sender{clients: new(Clients)}
	for start := time.Duration(0); start < 10*time.Minute; start += 2 * retransmissionDelay {
		for offset := time.Duration(0); offset < retransmissionDelay; offset += 50 * millisecond {
			require.True(t, client.isLate(start+offset, retransmissionDelay), "sent at %v", start+offset)
		}
	}
}

func TestSlowClockWithoutNumberedAttemptsPassesBesideRightOne(t *testing.T) {
	for _, test := range []struct {
		clockError, limit time.Duration
		repetitionID      uint64
	}{{-2 * time.Second, 5 * time.Second, 0}, {-5 * time.Second, 8 * time.Second, 0}, {-10 * time.Minute, 32 * time.Second, 0}, {-10 * time.Minute, 2 * time.Second, 1}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			right := sender{clients: new(Clients)}
			slow := sender{right.clients, test.clockError, Request{RepetitionID: test.repetitionID}}
			for sentAt := time.Duration(0); sentAt < time.Minute; sentAt += 300 * millisecond {
				require.False(t, right.isLate(sentAt, millisecond))
				require.False(t, slow.isLate(sentAt, millisecond) && sentAt >= test.limit, "sent at %v", sentAt)
			}
		})
	}
}

func TestClockFarAheadDoesNotMakeRightOneLate(t *testing.T) {
	right := sender{clients: new(Clients)}
	require.False(t, sender{clients: right.clients, clockError: time.Minute}.isLate(0, millisecond))
	require.False(t, right.isLate(time.Second, millisecond))
}

func TestOwnWriteNeedsSameClockAndEarlierDate(t *testing.T) {
	const writeID = 7
	right := sender{clients: new(Clients)}
	slow := sender{clients: right.clients, clockError: -time.Minute}
	slow.clients.RecordWrite(slow.createRequest(5*time.Second, 0), writeID)
	require.True(t, slow.clients.FollowsOwnWrite(slow.createRequest(5*time.Second, millisecond), writeID))
	require.False(t, slow.clients.FollowsOwnWrite(slow.createRequest(5*time.Second, millisecond), writeID+1))
	require.False(t, slow.clients.FollowsOwnWrite(slow.createRequest(4*time.Second, time.Second), writeID))
	require.False(t, slow.clients.FollowsOwnWrite(right.createRequest(0, 6*time.Second), writeID))
}

func TestTableIsBounded(t *testing.T) {
	var numbers table[int, int]
	for key := range 2 * maxTableSize {
		numbers.updateItem(key, func(value *int) { *value = key })
	}
	require.Len(t, numbers.items, maxTableSize)
}
