package workload

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/tools/history"
	"github.com/reelhouse/reelstore/internal/tools/workload/report"
)

// childShards are the other shards of a run whose shard 0 has Options.ShardCommand.
type childShards struct {
	processes   errgroup.Group
	abortRun    context.CancelCauseFunc
	resultPaths []string // Their summaries and histories.
}

// startChildShards starts shards 1 and up, which keep their files in directory. One that fails aborts the run.
func (r *run) startChildShards(ctx context.Context, directory string) error {
	clusterPath := filepath.Join(directory, "shards.json")
	if err := r.Target.Cluster.Save(clusterPath); err != nil {
		return err
	}
	for index := 1; index < r.Shard.Count; index++ {
		path := filepath.Join(directory, "shard-"+strconv.Itoa(index))
		command := exec.CommandContext(ctx, r.ShardCommand[0], slices.Concat(r.ShardCommand[1:], []string{"--cluster", clusterPath,
			"--run-id", r.RunID, "--shard", fmt.Sprintf("%d/%d", index, r.Shard.Count), "--external-faults", "--dir", directory,
			"--history", path + ".history", "--summary", path + ".json"})...)
		command.Env = append(os.Environ(), "GOMAXPROCS="+strconv.Itoa(runtime.GOMAXPROCS(0)))
		r.children.resultPaths = append(r.children.resultPaths, path+".json", path+".history")
		r.children.processes.Go(func() error {
			output, err := command.CombinedOutput()
			if summary, _ := report.ReadFile(path + ".json"); summary != nil && summary.Check != nil {
				return nil // The summary has any failure.
			}
			err = fmt.Errorf("shard %d ended without a result (%w); its output ends with:\n%s", index, err, output[max(len(output)-1000, 0):])
			r.children.abortRun(err)
			return err
		})
	}
	return nil
}

// mergeChildShards returns the summary of all shards, whose histories are checked as one.
func (r *run) mergeChildShards(ctx context.Context, directory string) (*report.Summary, error) {
	ownPath := filepath.Join(directory, "shard-0.json")
	if err := r.summary.WriteFile(ownPath); err != nil {
		return nil, err
	}
	r.logf("Checking the histories of all shards as one.")
	return MergeFiles(ctx, append([]string{ownPath, r.HistoryPath}, r.children.resultPaths...), history.Options{}, false)
}
