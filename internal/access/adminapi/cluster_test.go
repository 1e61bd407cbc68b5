package adminapi_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
)

func TestRemainingShareCountsMovesAndBytes(t *testing.T) {
	for expected, progress := range map[float64]adminapi.WorkProgress{
		0:    {},
		0.25: {TotalCount: 4, RemainingCount: 1},
		0.5:  {TotalCount: 2, RemainingCount: 2, TotalBytes: 1 << 30}, // Backfilled, and waiting for the window.
		1:    {TotalCount: 2, RemainingCount: 2, TotalBytes: 10, RemainingBytes: 10},
	} {
		assert.Equal(t, expected, progress.GetRemainingShare())
	}
}
