package keysample

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestDivideEvensOutTheKeySpaceWithoutSamples(t *testing.T) {
	assert.Equal(t, []string{"9", "i", "r"}, Divide([]string{""}, false, nil, 3))
	assert.Equal(t, []string{"i", "r"}, Divide([]string{"", "9"}, false, nil, 2))
	assert.Equal(t, []string{"4000000000000000", "8000000000000000", "c000000000000000"}, Divide([]string{""}, true, nil, 3))
}

func TestDivideEvensOutTheSamples(t *testing.T) {
	var samples []Sample
	for index := range 400 {
		samples = append(samples, Sample{RoutingKey: fmt.Sprintf("clip/%03d", index), Weight: 1})
	}
	assert.Equal(t, []string{"clip/1", "clip/2", "clip/3"}, Divide([]string{""}, false, samples, 3))
	assert.Equal(t, []string{"clip/2", "clip/3"}, Divide([]string{"", "clip/1", "z"}, false, samples, 2))
}

func TestDivideReturnsDistinctPointsForFewOrSkewedSamples(t *testing.T) {
	samples := []Sample{{RoutingKey: "a", Weight: 1}, {RoutingKey: "b", Weight: 1e9}, {RoutingKey: "c", Weight: 1}, {RoutingKey: "\u00e9", Weight: 1}}
	assert.Equal(t, []string{"b", "c", "\u00e9"}, Divide([]string{""}, false, samples, 3))
	starts := []string{"", "!", "m", "m/", "~"}
	points := Divide(starts, false, samples, 1000)
	require.Len(t, points, 1000)
	assert.Len(t, slices.Compact(slices.Sorted(slices.Values(slices.Concat(starts, points)))), 1005)
}
