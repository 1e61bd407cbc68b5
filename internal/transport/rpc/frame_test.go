package rpc

import (
	"bytes"
	"math"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"
)

// FuzzFrameReader checks that whatever parses encodes back to the bytes that were consumed.
func FuzzFrameReader(f *testing.F) {
	valid := append((&prefix{kind: kindRequest, method: 2, id: 7, headerSize: 40, bodySize: 3, timeout: time.Second}).appendTo(nil), make([]byte, 43)...)
	f.Add(valid)
	f.Add(append((&prefix{kind: kindHeartbeat}).appendTo(nil), valid...))
	f.Add((&prefix{kind: kindResponse, headerSize: math.MaxInt32, bodySize: math.MaxInt32}).appendTo(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		reader := frameReader{stream: iotest.HalfReader(bytes.NewReader(data))}
		var encoded []byte
		for {
			p, err := reader.readPrefix()
			if err != nil {
				return
			}
			require.LessOrEqual(t, p.getPayloadSize(), MaxFrameSize)
			var header, body []byte
			_, err = reader.readHeaderPrefix(&p)
			if err == nil {
				header, body, err = reader.readPayload(&p)
			}
			if err != nil {
				require.Greater(t, len(encoded)+prefixSize+p.getPayloadSize(), len(data))
				return
			}
			encoded = append(append(p.appendTo(encoded), header...), body...)
			require.True(t, bytes.HasPrefix(data, encoded))
		}
	})
}

func TestBacklogEstimateSurvivesWraparoundAndClockJumps(t *testing.T) {
	var estimator backlogEstimator
	sentAt, now := uint32(math.MaxUint32-10), time.Hour
	require.Zero(t, estimator.measureBacklog(sentAt, now, true))
	require.Equal(t, 4*time.Millisecond, estimator.measureBacklog(sentAt+1000, now+5*time.Millisecond, false))
	require.Zero(t, estimator.measureBacklog(sentAt+2000, now+time.Minute, true), "the sender's clock stood still")
	require.Zero(t, estimator.measureBacklog(sentAt+60e6, now+time.Minute, false), "the sender's clock jumped forward")
}
