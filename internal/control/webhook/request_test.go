package webhook

import (
	"encoding/base64"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// The values are the test vector of Standard Webhooks.
func TestSignatureMatchesTheSpecification(t *testing.T) {
	key, err := base64.StdEncoding.DecodeString("MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw")
	require.NoError(t, err)
	require.Equal(t, "v1,g0hM9SsE+OTPJTGt/tmIKtSyZlE3uFJELVlNIOLJ1OE=", computeSignature(key, "msg_p5jXN8AQM9LWM0D4loKWxJek", "1614265330", []byte(`{"test": 2432232314}`)))
}

func TestBodiesHoldEveryRecordWithinTheLimit(t *testing.T) {
	var records, decoded []eventRecord
	for length := 1; length <= object.MaxKeyLength; length += 3 {
		records = append(records, newEventRecord("clips", 0, "<rule>", &wire.Change{ListItem: wire.ListItem{Key: strings.Repeat(`"`, length)}}))
	}
	for body, recordCount := range encodeBodies(records) {
		var message struct{ Records []eventRecord }
		require.NoError(t, json.Unmarshal(body, &message))
		require.LessOrEqual(t, len(body), maxBodyBytes)
		require.Len(t, message.Records, recordCount)
		decoded = append(decoded, message.Records...)
	}
	require.Equal(t, records, decoded)
}

func TestRedirectIsAFailureAndErrorsOmitTheURL(t *testing.T) {
	var requestCount atomic.Int32
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		requestCount.Add(1)
		http.Redirect(w, r, "/elsewhere", http.StatusTemporaryRedirect)
	}))
	defer receiver.Close()
	target := &Target{URL: receiver.URL + "/?token=confidential"}
	require.ErrorContains(t, postBody(t.Context(), newHTTPClient(1), target, nil), "status 307")
	require.EqualValues(t, 1, requestCount.Load())

	aborting := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	defer aborting.Close()
	target.URL = aborting.URL + "/?token=confidential"
	err := postBody(t.Context(), newHTTPClient(1), target, nil)
	require.Error(t, err)
	require.NotContains(t, err.Error(), "confidential")
}
