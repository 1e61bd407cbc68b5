package admin

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
)

func TestPagesOfLargeItemsFitAFrame(t *testing.T) {
	const itemCount = 600
	listedCount := 0
	for request := new(adminapi.PageRequest); listedCount == 0 || request.StartAfter != ""; {
		ids := make([]routing.PartitionID, itemCount)
		for index := range ids {
			ids[index] = routing.PartitionID(index)
		}
		page := selectPage(ids, request, routing.PartitionID.String, func(routing.PartitionID) []byte { return make([]byte, 16<<10) })
		encoded, err := json.Marshal(page)
		require.NoError(t, err)
		require.Less(t, len(encoded), rpc.MaxFrameSize)
		listedCount, request.StartAfter = listedCount+len(page.Items), page.NextStartAfter
	}
	require.Equal(t, itemCount, listedCount)
}
