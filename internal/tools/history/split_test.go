package history

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

// Indexes into the ConfigReports of createSplitHistory.
const (
	reportUnsplit = iota
	reportView
	reportCommitted
	reportChild
)

// createSplitHistory returns a valid history in which partition 7 on node a hands the keys from "m" on to node d, in version 4.
func createSplitHistory(t *testing.T) *History {
	createSources := func(nodeIDs ...routing.NodeID) (sources []routing.Source) {
		for _, nodeID := range nodeIDs {
			sources = append(sources, routing.Source{NodeID: nodeID, Address: string(nodeID), State: routing.StateActive})
		}
		return sources
	}
	unsplit := &routing.Config{PartitionID: 7, Name: "b", Version: 1, Sources: createSources("a", "b", "c")}
	pending := unsplit.CreateSuccessor()
	pending.Split = &routing.Split{Step: routing.SplitPending, Point: "m", ChildID: 8, Sources: createSources("d", "e", "f")}
	joint := pending.EnterJointSplit()
	committed, err := joint.CommitSplit(routing.MoveRecord{})
	require.NoError(t, err)
	history := &History{
		Operations: []Operation{createOperation(KindPut, "k", 1, 100, 110), createOperation(KindPut, "x", 1, 100, 110)},
		Attempts: []Attempt{
			{PartitionID: 7, Key: "x", Address: "a", Start: 15, End: 25, NamedVersion: 1, ReplyVersion: 4, IsStored: true},
			{PartitionID: 7, Key: "k", Address: "a", Start: 30, End: 35, NamedVersion: 1, ReplyVersion: 4, IsStored: true},
			{PartitionID: 7, Key: "x", Address: "a", Start: 30, End: 35, NamedVersion: 1, ReplyVersion: 9, ReplyPartitionID: 8, IsRedirected: true},
		},
		Comparisons: []Comparison{
			{Bucket: "b", PartitionID: 8, HealedAt: 150, Start: 160, Copies: []CopyListing{{"d", 0, 0}, {"e", 0, 0}}},
			{Bucket: "b", PartitionID: 7, HealedAt: 150, Start: 170, Copies: []CopyListing{{"a", 1, 5}, {"b", 1, 5}}},
		},
		Outages: []Outage{{Bucket: "b", Keys: committed.Split.Child.Interval, Start: 90, End: 150}},
	}
	history.Operations[1].Outcome = OutcomeRefused
	for index, config := range []*routing.Config{unsplit, joint.GetChildView(), committed, committed.Split.Child} {
		node := []string{"a", "d"}[index%2]
		history.ConfigReports = append(history.ConfigReports,
			ConfigReport{NodeID: routing.NodeID(node), Address: node, Start: 10 * int64(index), End: 10*int64(index) + 1, Config: *config})
	}
	return history
}

func TestValidSplitHoldsThePromises(t *testing.T) {
	result := Check(createSplitHistory(t), Options{})
	for _, promise := range []Promise{PromiseStaleClients, PromiseConfigOrder, PromiseConvergence} {
		require.Equal(t, "held", result.GetStatus(promise), result.String())
	}
	require.EqualValues(t, 1, result.LateStaleWriteCount)
	require.EqualValues(t, 1, result.OutageWriteCount)
}

func TestEachViolationInSplitIsFound(t *testing.T) {
	addVariant := func(index int, modify func(*routing.Config)) func(*History) {
		return func(h *History) {
			config := h.ConfigReports[index].Config
			modify(&config)
			h.ConfigReports = append(h.ConfigReports, ConfigReport{Config: config})
		}
	}
	for name, test := range map[string]struct {
		promise  Promise
		expected string
		modify   func(*History)
	}{
		"parent accepts the child's key": {PromiseStaleClients, "accepted a write", func(h *History) { h.Attempts[0].Start = 22 }},
		"parent accepts it under an unknown later version": {PromiseStaleClients, "accepted a write", func(h *History) {
			h.Attempts[0].Start, h.Attempts[0].ReplyVersion = 22, 6
		}},
		"parent hands over no config": {PromiseStaleClients, "without handing over", func(h *History) { h.Attempts[2].ReplyVersion = 0 }},
		"parent regains the keys":     {PromiseConfigOrder, "no lower part", addVariant(reportUnsplit, func(c *routing.Config) { c.Version = 5 })},
		"parent continues above the child": {PromiseConfigOrder, "two owners", func(h *History) {
			h.ConfigReports[reportCommitted].Config = h.ConfigReports[reportUnsplit].Config
			h.ConfigReports[reportCommitted].Config.Version = 1000
		}},
		"second child":                     {PromiseConfigOrder, "two owners", addVariant(reportChild, func(c *routing.Config) { c.PartitionID, c.Version = 9, 6 })},
		"child starts with a lower number": {PromiseConfigOrder, "two owners", addVariant(reportChild, func(c *routing.Config) { c.Version = 2 })},
		"child differs from the carried one": {PromiseConfigOrder, "two configs", func(h *History) {
			h.ConfigReports[reportChild].Config.Settings.IsPublicRead = true
		}},
		"view differs from the parent's config": {PromiseConfigOrder, "two configs", addVariant(reportUnsplit, func(c *routing.Config) { c.Version = 3 })},
		"one partition's copies differ":         {PromiseConvergence, "were not compared again", func(h *History) { h.Comparisons[0].Copies[0].KeyCount = 1 }},
		"write during the child's outage":       {PromiseConvergence, "fewer than two", func(h *History) { h.Operations[1].Outcome = OutcomeOK }},
	} {
		t.Run(name, func(t *testing.T) {
			history := createSplitHistory(t)
			test.modify(history)
			result := Check(history, Options{})
			require.NotEmpty(t, result.Verdicts[test.promise].Examples, result.String())
			require.Contains(t, result.Verdicts[test.promise].Examples[0], test.expected)
		})
	}
}
