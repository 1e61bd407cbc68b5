package metrics

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlySlowDownIsClassifiedAsOverloaded(t *testing.T) {
	require.Equal(t, outcomeServerError, classifyHTTPStatus(http.StatusServiceUnavailable, false))
	require.Equal(t, outcomeOverloaded, classifyHTTPStatus(http.StatusServiceUnavailable, true))
}
