package adminapi_test

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/testing/bubble"
)

func TestPagesGrowOnlyWhileTheyArriveQuickly(t *testing.T) {
	for timePerItem, expectedLimits := range map[time.Duration][]int{
		0:                    {250, 500, 1000, 2000, 2000},
		2 * time.Millisecond: {250, 250, 250, 250, 250},
	} {
		bubble.Run(t, func(t *testing.T) {
			var limits []int
			transport := new(fakeTransport)
			transport.serveAdmin = func(string, string) (any, error) {
				var request adminapi.PageRequest
				err := json.Unmarshal(transport.lastBody, &request)
				time.Sleep(time.Duration(request.Limit) * timePerItem)
				var page adminapi.Page[adminapi.BucketName]
				if limits = append(limits, request.Limit); len(limits) < len(expectedLimits) {
					page.NextStartAfter = "next"
				}
				return page, err
			}
			client := adminapi.NewClient(transport, []string{"a"})
			client.Timeout = 3 * time.Second
			_, err := client.ListBucketNames(t.Context())
			require.NoError(t, err)
			require.Equal(t, expectedLimits, limits)
		})
	}
}
