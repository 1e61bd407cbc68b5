package server_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/tools/localcluster"
	"github.com/reelhouse/reelstore/internal/transport/auth"
)

// The start blocks while it opens IDENTITY, which is a named pipe.
func TestHealthIsServedDuringStart(t *testing.T) {
	directory := t.TempDir()
	secretPath, pipePath := filepath.Join(directory, "secret"), filepath.Join(directory, "data", "IDENTITY")
	require.NoError(t, errors.Join(os.WriteFile(secretPath, []byte(auth.GenerateSecret().Format()), 0o600),
		os.Mkdir(filepath.Dir(pipePath), 0o700), syscall.Mkfifo(pipePath, 0o600)))
	var addresses [2]string
	for index := range addresses {
		address, reservation, err := localcluster.ReserveAddress()
		require.NoError(t, err)
		defer reservation.Close()
		addresses[index] = address
	}
	command := exec.CommandContext(t.Context(), binaryPath, "server", "--id", "node", "--data-dir", filepath.Dir(pipePath), "--secret-file", secretPath,
		"--mark-dir", "none", "--address", addresses[0], "--admin-listen", addresses[1])
	require.NoError(t, command.Start())
	defer func() { _, _ = command.Process.Kill(), command.Wait() }()
	waitForResponse := func(path, expected string) {
		require.NoError(t, clock.WaitUntil(t.Context(), time.Minute, 20*time.Millisecond, func(context.Context) error {
			response, err := http.Get("http://" + addresses[1] + path)
			if err != nil {
				return err
			}
			defer response.Body.Close()
			body, err := io.ReadAll(response.Body)
			if actual := fmt.Sprint(response.StatusCode, " ", string(body)); actual != expected {
				return errors.Join(err, fmt.Errorf("%s answered %q", path, actual))
			}
			return nil
		}))
	}
	waitForResponse("/healthz", "200 starting: opening the data directory\n")
	waitForResponse("/readyz", "503 starting: opening the data directory\n")
	require.NoError(t, os.WriteFile(pipePath, nil, 0o600))
	waitForResponse("/healthz", "200 ok\n")
}
