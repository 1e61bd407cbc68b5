package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"time"

	"github.com/reelhouse/reelstore/internal/access/clusterfile"
	"github.com/reelhouse/reelstore/internal/base/clock"
)

// saveProfile writes a CPU profile of the cluster's first node, from start for duration, to path.
func saveProfile(ctx context.Context, cluster *clusterfile.File, start time.Time, duration time.Duration, path string) error {
	if err := clock.Sleep(ctx, time.Until(start)); err != nil {
		return err
	}
	url := fmt.Sprintf("%s/debug/pprof/profile?seconds=%d", cluster.Nodes[0].AdminEndpoint, max(duration/time.Second, 1))
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	request.SetBasicAuth(cluster.AccessKey, cluster.SecretKey)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	profile, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s answered %s", url, response.Status)
	}
	return os.WriteFile(path, profile, 0o600)
}
