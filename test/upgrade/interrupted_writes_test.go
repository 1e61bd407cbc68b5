package upgrade

import (
	"bytes"
	"fmt"
	"log/slog"
	"sync"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/storage"
)

const (
	// interruptedPrefix starts the keys in objectsBucket that no snapshot includes, because their last writes have no known outcome.
	interruptedPrefix = "interrupted/"
	writerCount       = 32
)

func formatInterruptedKey(index int) string { return fmt.Sprint(interruptedPrefix, index) }

// interruptWrites calls kill while each writer overwrites its own key. It returns each one's number of acknowledged writes.
func (c s3Client) interruptWrites(kill func()) []int {
	counts := make([]int, writerCount)
	var started, ended sync.WaitGroup
	for index := range counts {
		started.Add(1)
		ended.Go(func() {
			for {
				_, err := c.PutObject(c.t.Context(), &s3.PutObjectInput{Bucket: new(objectsBucket), Key: new(formatInterruptedKey(index)),
					Body: bytes.NewReader(generateBody(fmt.Sprint(counts[index]+1), 100))}, func(options *s3.Options) { options.Retryer = aws.NopRetryer{} })
				if err != nil {
					return
				}
				if counts[index]++; counts[index] == 5 {
					started.Done()
				}
			}
		})
	}
	started.Wait()
	kill()
	ended.Wait()
	return counts
}

// checkInterruptedWrites requires that each key has its last acknowledged or its interrupted write, and takes a further one.
func (c s3Client) checkInterruptedWrites(acknowledgedCounts []int) {
	for index, count := range acknowledgedCounts {
		key, hashWrite := formatInterruptedKey(index), func(number int) string { return hashBody(generateBody(fmt.Sprint(number), 100)) }
		require.Contains(c.t, []string{hashWrite(count), hashWrite(count + 1)}, c.readObject(objectsBucket, key).SHA256, key)
		require.Empty(c.t, c.putObject(objectsBucket, key, "upgraded", 100))
		c.deleteObject(objectsBucket, key)
	}
}

// countOpenInstances returns the number of accepted values of R7 on the stopped node. It upgrades the data directory.
func (w *workspace) countOpenInstances(nodeID string) (count int) {
	store, err := storage.Open(storage.Options{Directory: w.getPath(nodeID), NodeID: routing.NodeID(nodeID)})
	require.NoError(w.t, err)
	defer store.Close()
	replicas, err := replica.Open(routing.NodeID(nodeID), store, slog.New(slog.DiscardHandler))
	require.NoError(w.t, err)
	for _, local := range replicas.ListReplicas() {
		rows, _, err := store.Scan(local.GetSourceID(), storage.ScanOptions{Prefix: object.InstancePrefix, IncludeHidden: true})
		require.NoError(w.t, err)
		count += len(rows)
	}
	return count
}
