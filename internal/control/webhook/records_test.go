package webhook

import (
	"math"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func TestEventNameFollowsTheCreatingWrite(t *testing.T) {
	uploadID := object.Attribute{Name: object.UploadIDAttribute, Value: "upload"}
	restoredState := object.VersionState{ID: object.Version{CASCount: 3}, RestoredID: object.Version{CASCount: 1}}
	getName := func(attributes ...object.Attribute) string {
		return getEventName(new(wire.NewChange(&object.Entry{PartCount: 2, Attributes: attributes})))
	}
	require.Equal(t, eventMultipart, getName(uploadID))
	require.Equal(t, eventPut, getName())
	require.Equal(t, eventPut, getName(uploadID, object.Attribute{Name: object.VersionStateAttribute, Value: restoredState.Encode()}))
}

func TestSequencerRisesWithRecreationCount(t *testing.T) {
	var sequencers []string
	for _, recreationCount := range []uint32{0, 1, 2, 16} {
		for _, timestamp := range []uint64{0, math.MaxInt64} {
			sequencers = append(sequencers, formatSequencer(recreationCount, &wire.Change{ListItem: wire.ListItem{Version: object.Version{Timestamp: timestamp}}}))
		}
	}
	require.True(t, slices.IsSorted(sequencers), sequencers)
	require.Equal(t, "7FFFFFFFFFFFFFFF00000000000000000000000000000000", sequencers[1])
}

func TestOnlyRepetitionOfDeliveredVersionIsSkipped(t *testing.T) {
	created := wire.Change{ListItem: wire.ListItem{Key: "key", Version: object.Version{CASCount: 1}}}
	retagged := wire.Change{ListItem: wire.ListItem{Key: "key", Version: object.Version{CASCount: 2}}, CurrentSince: created.Version}
	require.Equal(t, formatSequencer(0, &created), formatSequencer(0, &retagged))
	const seed, otherSeed = 1, 2
	var delivered deliveredSet
	addOtherEvents := func(prefix string) {
		for index := range deliveredGenerationSize {
			delivered.addEvent(otherSeed, &wire.Change{ListItem: wire.ListItem{Key: prefix + strconv.Itoa(index), Version: created.Version}})
		}
	}
	addOtherEvents("a")
	delivered.addEvent(otherSeed, &created)
	require.False(t, delivered.containsEvent(seed, &retagged))
	delivered.addEvent(seed, &created)
	addOtherEvents("b")
	require.True(t, delivered.containsEvent(seed, &retagged))
	addOtherEvents("c")
	require.False(t, delivered.containsEvent(seed, &retagged), "the set must be bounded")
}

func TestAgeOfRetaggedObjectIsNoLag(t *testing.T) {
	startedAt, change := time.Now(), wire.Change{ListItem: wire.ListItem{ModifiedAt: 1}}
	require.Equal(t, time.Unix(0, 1), estimateWriteTime(&change))
	change.CurrentSince.CASCount = 1
	require.False(t, estimateWriteTime(&change).Before(startedAt))
}
