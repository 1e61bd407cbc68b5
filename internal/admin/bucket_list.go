package admin

import (
	"context"
	"slices"

	"github.com/reelhouse/reelstore/internal/admin/adminapi"
	"github.com/reelhouse/reelstore/internal/admin/monitor"
	"github.com/reelhouse/reelstore/internal/directory"
	"github.com/reelhouse/reelstore/internal/routing"
	"github.com/reelhouse/reelstore/internal/wire"
)

func (s *Service) listBuckets(ctx context.Context, principal caller, request *adminapi.PageRequest) (*adminapi.Page[adminapi.BucketSummary], error) {
	snapshot := s.placer.TakeSnapshot()
	if request.StartAfter == "" || len(snapshot.View) == 0 { // Later pages reuse the reports of the first.
		var err error
		if snapshot, _, err = s.pollCluster(ctx); err != nil {
			return nil, err
		}
	}
	return selectBucketPage(principal, snapshot.Configs, request,
		func(config *routing.Config) adminapi.BucketSummary { return summarizeBucket(snapshot, config) }), nil
}

func (s *Service) listConfigs(ctx context.Context, principal caller, request *adminapi.PageRequest) (*adminapi.Page[[]byte], error) {
	if request.StartAfter == "" {
		if err := s.options.Directory.Refresh(ctx); err != nil {
			return nil, err
		}
	}
	return selectBucketPage(principal, s.options.Directory.ListConfigs(), request,
		func(config *routing.Config) []byte { return wire.Encode(config) }), nil
}

// selectBucketPage is selectPage over the users' buckets that principal may read.
func selectBucketPage[Item any](principal caller, configs []*routing.Config, request *adminapi.PageRequest, convert func(*routing.Config) Item) *adminapi.Page[Item] {
	configs = slices.DeleteFunc(configs, func(config *routing.Config) bool {
		return config.PartitionID == routing.SystemBucketID || !principal.hasRight(config, directory.RightRead)
	})
	return selectPage(configs, request, func(config *routing.Config) string { return config.Name }, convert)
}

func summarizeBucket(snapshot *monitor.Snapshot, config *routing.Config) adminapi.BucketSummary {
	summary := adminapi.BucketSummary{Condition: snapshot.DiagnoseBucket(config, snapshot.Now, snapshot.DeadTimeout), Name: config.Name,
		Version: config.Version, CreatedAt: adminapi.DecodeTime(config.Settings.CreatedAt), NodeIDs: listSourceNodes(config)}
	if config.IsMoving() {
		summary.Move = adminapi.NewMove(config)
	}
	return summary
}
