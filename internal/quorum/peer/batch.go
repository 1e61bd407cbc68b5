package peer

import (
	"context"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/consensus"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// batchVersions is a VersionsReply for one bucket, in the form that Gather needs.
type batchVersions struct {
	vote    wire.Vote
	answers []wire.VersionAnswer
}

func (b *batchVersions) GetVote() *wire.Vote { return &b.vote }

func (b *batchVersions) UnmarshalMsg(encoded []byte) ([]byte, error) {
	var reply wire.VersionsReply
	rest, err := reply.UnmarshalMsg(encoded)
	b.vote, b.answers = wire.Vote{NodeID: reply.NodeID, Standing: routing.Standing{Incarnation: reply.Incarnation}}, reply.Answers
	return rest, err
}

// ConfirmVersions is the common case of R4 for many keys at once. This node is a voter of config, and holds each key
// undamaged at its element of versions, without an accepted value. The result tells for each key whether a read may return
// that version; for the others, the caller must use CollectVersions. Errors are those of Gather.
func (c *Caller) ConfirmVersions(ctx context.Context, config *routing.Config, keys []string, versions []object.Version) ([]bool, error) {
	request := &wire.VersionsRequest{Queries: make([]wire.VersionQuery, len(keys))}
	for position, key := range keys {
		request.Queries[position] = wire.VersionQuery{Fence: wire.NewFence(config), Key: key}
	}
	ownIndex := config.FindIndex(c.NodeID)
	own := routing.NewSet(ownIndex)
	replies, err := Gather(ctx, c, Request{Config: config, Targets: c.SelectQuorum(config) &^ own, Reserves: config.GetPossibleVoters() &^ own,
		Method: wire.MethodVersions, Message: request, Timeout: batchTimeout,
	}, func(replies *Replies[batchVersions]) bool { return config.HasQuorum(replies.Voters | own) })
	if err != nil {
		return nil, err
	}
	isConfirmed := make([]bool, len(keys))
	for position := range keys {
		var collected consensus.Versions
		collected.Add(ownIndex, &wire.VersionAnswer{Version: versions[position]})
		for index := range replies.Voters.All() {
			if answers := replies.Messages[index].answers; len(answers) == len(keys) && answers[position].Code == wire.CodeOK {
				collected.Add(index, &answers[position])
			}
		}
		isConfirmed[position] = collected.IsComplete(config, true) && collected.IsConfirmed(config, &object.Entry{Key: keys[position]}, own)
	}
	return isConfirmed, nil
}
