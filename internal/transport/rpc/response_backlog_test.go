package rpc

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAQueueOnTheLinkIsAResponseBacklog(t *testing.T) {
	const interval = 30 * time.Millisecond
	for name, testCase := range map[string]struct {
		size                                           int
		requestInterval, sendInterval, receiveInterval time.Duration
		stallDuration                                  time.Duration // Of the caller, after the first response.
		isThrottled                                    bool
		isExpected                                     bool
	}{
		"slow link":            {size: 7000, receiveInterval: interval, isExpected: true},
		"overload":             {size: 7000, receiveInterval: interval, isThrottled: true},
		"slow server":          {size: 7000, sendInterval: interval, receiveInterval: interval},
		"stalled caller":       {size: 7000, stallDuration: time.Second},
		"other traffic":        {size: 100, receiveInterval: interval},
		"stopped server clock": {size: 7000, requestInterval: interval, receiveInterval: interval},
	} {
		c, start := &callerConnection{pool: new(Pool), sender: &sender{link: &link{socket: new(socket)}}}, getTimestamp()
		if testCase.isThrottled {
			c.pool.backlog.recordThrottle(start)
		}
		for index := range time.Duration(40) {
			c.link.socket.receivedAt.store(start + index*testCase.receiveInterval + min(index, 1)*testCase.stallDuration)
			sentAt := time.Minute + index*testCase.sendInterval
			c.recordTransit(&prefix{bodySize: testCase.size, sentAt: uint32(sentAt.Microseconds())}, start+index*testCase.requestInterval)
		}
		require.Equal(t, testCase.isExpected, c.hasResponseBacklog(c.link.socket.receivedAt.load()), name)
	}
}
