package s3test

import (
	"net/http"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

// requireDateRejected checks that date, which came with other content, does not validate the object at path.
func requireDateRejected(t *testing.T, path, date string) {
	for _, test := range []struct {
		method, header string
		expected       int
	}{
		{http.MethodGet, "If-Modified-Since", http.StatusOK},
		{http.MethodGet, "If-Unmodified-Since", http.StatusPreconditionFailed},
		{http.MethodPut, "If-Unmodified-Since", http.StatusPreconditionFailed},
		{http.MethodDelete, "x-amz-if-match-last-modified-time", http.StatusPreconditionFailed},
	} {
		response, _ := sendSigned(t, test.method, path, "", test.header, date)
		require.Equal(t, test.expected, response.StatusCode, "%s with %s", test.method, test.header)
	}
}

func TestDateDoesNotValidateLaterWriteOfSameSecond(t *testing.T) {
	bucket := createBucket(t)
	for round := range 3 { // At most one round is likely to straddle two seconds.
		path := "/" + bucket + "/" + strconv.Itoa(round)
		sendSigned(t, http.MethodPut, path, "first")
		cached, _ := sendSigned(t, http.MethodGet, path, "")
		date := cached.Header.Get("Last-Modified")
		response, _ := sendSigned(t, http.MethodPut, path, "second", "If-Unmodified-Since", date)
		require.Equal(t, http.StatusOK, response.StatusCode)
		requireDateRejected(t, path, date)
	}
}
