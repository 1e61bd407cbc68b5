package docs

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Webhooks and imports verify HTTPS servers with the system's roots, which Go reads from this file.
func TestImageHasRootCertificates(t *testing.T) {
	dockerfile, err := os.ReadFile("../../deploy/Dockerfile")
	require.NoError(t, err)
	lastStage := string(dockerfile[strings.LastIndex(string(dockerfile), "\nFROM "):])
	require.Contains(t, lastStage, "COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/\n")
}
