package dispatch

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func TestReadVotesNeedAQuorumOfBothSets(t *testing.T) {
	joint := &routing.Config{Sources: []routing.Source{
		{NodeID: "a", State: routing.StateLeaving}, {NodeID: "b", State: routing.StateActive}, {NodeID: "c", State: routing.StateActive},
		{NodeID: "d", State: routing.StateJoining},
	}}
	for name, test := range map[string]struct {
		holder, other *wire.ReadVote
		expected      bool
	}{
		"both sets":               {&wire.ReadVote{NodeID: "b"}, &wire.ReadVote{NodeID: "c"}, true},
		"only the old set":        {&wire.ReadVote{NodeID: "b"}, &wire.ReadVote{NodeID: "a"}, false},
		"only the new set":        {&wire.ReadVote{NodeID: "b"}, &wire.ReadVote{NodeID: "d"}, false},
		"one node, two addresses": {&wire.ReadVote{NodeID: "b"}, &wire.ReadVote{NodeID: "b"}, false},
		"no source":               {&wire.ReadVote{NodeID: "b"}, &wire.ReadVote{NodeID: "e"}, false},
		"no vote":                 {&wire.ReadVote{NodeID: "b"}, nil, false},
		"another version":         {&wire.ReadVote{NodeID: "b"}, &wire.ReadVote{NodeID: "c", Version: object.Version{Timestamp: 1}}, false},
		"another incarnation":     {&wire.ReadVote{NodeID: "b"}, &wire.ReadVote{NodeID: "c", Incarnation: 1}, false},
		"the holder is no voter":  {&wire.ReadVote{NodeID: "b", Incarnation: 1}, &wire.ReadVote{NodeID: "c"}, false},
	} {
		assert.Equal(t, test.expected, hasQuorum(joint, test.holder, []*wire.ReadVote{test.other}), name)
	}
}
