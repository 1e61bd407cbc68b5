package adminapi

import (
	"context"
	"fmt"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// compareHistoryRows returns a difference if two copies hold different configs under key, an entry of the partition's history.
// Their checksums also differ if two releases have encoded one config, so only the decoded configs decide. A copy may lack an entry.
func (c *Client) compareHistoryRows(ctx context.Context, key string, cursors []*copyCursor, rows []*wire.Row) *Difference {
	checksums := map[uint32]bool{}
	for _, row := range rows {
		if row != nil {
			checksums[row.Checksum] = true
		}
	}
	if len(checksums) < 2 {
		return nil
	}
	difference := &Difference{Key: "config history", Copies: map[routing.NodeID]string{}}
	var first *routing.Config
	isForked := false
	for index, cursor := range cursors {
		if rows[index] == nil || cursor.Error != "" {
			continue
		}
		config, err := c.readHistoryEntry(ctx, cursor, key)
		if err != nil {
			cursor.recordError(err)
		} else if config != nil && config.PartitionID == cursor.request.PartitionID { // The child of a split may hold configs of its parent.
			if first == nil {
				first = config
			}
			isForked = isForked || !config.IsEqual(first)
			difference.Copies[cursor.NodeID] = fmt.Sprintf("config %s, checksum %08x", config, rows[index].Checksum)
		}
	}
	if !isForked {
		return nil
	}
	return difference
}

// readHistoryEntry returns nil if the node does not send the config, as one of release fbce5825.
func (c *Client) readHistoryEntry(ctx context.Context, cursor *copyCursor, key string) (*routing.Config, error) {
	page, err := c.listCopy(ctx, cursor, wire.InspectRequest{PartitionID: cursor.request.PartitionID, Prefix: key, Limit: 1})
	if err != nil || len(page.body) == 0 {
		return nil, err
	}
	config := new(routing.Config)
	if _, err := config.UnmarshalMsg(page.body); err != nil {
		return nil, fmt.Errorf("decode history entry %q of node %s: %w", key, cursor.NodeID, err)
	}
	return config, nil
}
