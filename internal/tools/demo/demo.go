// Package demo sizes the main job to the machine.
package demo

import (
	"github.com/reelhouse/reelstore/internal/tools/workload/spec"
	"github.com/reelhouse/reelstore/workloads"
)

// The load leaves most of each core idle, because the generator and all nodes share the machine and one disk.
const (
	operationsPerCore  = 500
	thumbnailsPerCore  = 5000
	baseThumbnailCount = 20_000 // Enough for the backfill to be interrupted halfway.
	maxCoreCount       = 24
)

// CreateWorkload returns the demo's workload for a machine with coreCount cores.
func CreateWorkload(coreCount int) (*spec.Workload, error) {
	workload, err := spec.Parse("demo.toml", workloads.Demo)
	if err != nil {
		return nil, err
	}
	coreCount = min(max(coreCount, 2), maxCoreCount)
	workload.Rate = float64(operationsPerCore * coreCount)
	for index := range workload.Buckets {
		if group := &workload.Buckets[index]; group.Name == "thumbnails" {
			group.ObjectCount = baseThumbnailCount + thumbnailsPerCore*coreCount
		}
	}
	return workload, nil
}
