package history

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

func createOperation(kind Kind, key string, value uint64, start, end int64) Operation {
	return Operation{Kind: kind, Bucket: "b", Key: key, Value: value, Digest: value, Start: start, End: end}
}

func createReport(node string, version uint64, instant int64, stateOfA routing.State) ConfigReport {
	return ConfigReport{NodeID: routing.NodeID(node), Address: node, Start: instant, End: instant + 1, Config: routing.Config{
		PartitionID: 7, Name: "b", Version: version, Sources: []routing.Source{{NodeID: "a", Address: "a", State: stateOfA}}}}
}

// createValidHistory returns a history that exercises every promise and violates none.
func createValidHistory() *History {
	history := &History{
		Operations: []Operation{
			createOperation(KindPut, "k", 1, 0, 10), createOperation(KindPut, "k", 2, 20, 30),
			createOperation(KindGet, "k", 2, 40, 50), createOperation(KindGet, "k", 2, 200, 210),
			createOperation(KindPut, "k", 3, 100, 110),
			createOperation(KindPut, "d/x", 1, 0, 10), createOperation(KindDelete, "d/x", 0, 70, 80), createOperation(KindGet, "d/x", 0, 200, 210),
		},
		Listings: []Listing{
			{Bucket: "b", Start: 40, End: 50, Items: []ListedKey{{Key: "d/x", Digest: 1}, {Key: "k", Digest: 2}}},
			{Bucket: "b", Start: 40, End: 50, Delimiter: "/", Items: []ListedKey{{Key: "d/", IsPrefix: true}}, IsTruncated: true},
		},
		Attempts: []Attempt{
			{PartitionID: 7, Address: "a", Start: 5, End: 25, NamedVersion: 1, ReplyVersion: 2, IsStored: true},
			{PartitionID: 7, Address: "a", Start: 30, End: 35, NamedVersion: 1, ReplyVersion: 2, IsRedirected: true},
		},
		ConfigReports: []ConfigReport{createReport("a", 1, 0, routing.StateActive), createReport("a", 2, 20, routing.StateLeaving)},
		Comparisons: []Comparison{
			{Bucket: "b", HealedAt: 150, Start: 160, Copies: []CopyListing{{"a", 1, 5}, {"c", 1, 6}}},
			{Bucket: "b", HealedAt: 150, Start: 190, Copies: []CopyListing{{"a", 1, 5}, {"c", 1, 5}}},
		},
		Outages: []Outage{{Bucket: "b", Start: 90, End: 150}},
	}
	history.Operations[3].IsReadBack = true
	history.Operations[4].Outcome = OutcomeRefused
	history.Operations[7].IsReadBack, history.Operations[7].Outcome = true, OutcomeNotFound
	return history
}

func TestValidHistoryHoldsEveryPromise(t *testing.T) {
	result := Check(createValidHistory(), Options{ShouldRequireReadBack: true})
	for promise := range result.Verdicts {
		require.Equal(t, "held", result.GetStatus(Promise(promise)), result.String())
	}
	require.EqualValues(t, 1, result.LateStaleWriteCount)
	require.EqualValues(t, 40, result.ConvergenceTime)
}

func TestEachViolationIsFound(t *testing.T) {
	for name, test := range map[string]struct {
		promise Promise
		status  string
		modify  func(*History)
	}{
		"lost overwrite":     {PromiseDurability, "VIOLATED", func(h *History) { h.Operations[3].Value = 1 }},
		"lost key":           {PromiseDurability, "VIOLATED", func(h *History) { h.Operations[3].Outcome = OutcomeNotFound }},
		"lost delete":        {PromiseDurability, "VIOLATED", func(h *History) { h.Operations[7].Outcome, h.Operations[7].Value = OutcomeOK, 1 }},
		"failed read-back":   {PromiseDurability, "UNDECIDED", func(h *History) { h.Operations[3].Outcome = OutcomeRefused }},
		"stale read":         {PromiseConsistency, "VIOLATED", func(h *History) { h.Operations[2].Value = 1 }},
		"value without put":  {PromiseConsistency, "VIOLATED", func(h *History) { h.Operations[2].Value = 9 }},
		"wrong bytes":        {PromiseConsistency, "VIOLATED", func(h *History) { h.Operations[2].IsCorrupt = true }},
		"ignored condition":  {PromiseConsistency, "VIOLATED", func(h *History) { h.Operations[1].Condition = IfAbsent }},
		"listing omits key":  {PromiseConsistency, "VIOLATED", func(h *History) { h.Listings[0].Items = h.Listings[0].Items[:1] }},
		"listing is stale":   {PromiseConsistency, "VIOLATED", func(h *History) { h.Listings[0].Items[1].Digest = 1 }},
		"deleted key listed": {PromiseConsistency, "VIOLATED", func(h *History) { h.Listings[0].Start, h.Listings[0].End = 85, 86 }},
		"empty prefix":       {PromiseConsistency, "VIOLATED", func(h *History) { h.Listings[1].Start, h.Listings[1].End = 85, 86 }},
		"two winners": {PromiseConsistency, "VIOLATED", func(h *History) {
			for value := range uint64(2) {
				write := createOperation(KindPut, "k", 10+value, 160, 170)
				write.Condition, write.ExpectedValue = IfValue, 2
				h.Operations = append(h.Operations, write)
			}
			h.Operations[3].Value = 10
		}},
		"outgoing copy accepts":   {PromiseStaleClients, "VIOLATED", func(h *History) { h.Attempts[0].Start = 22 }},
		"redirect without config": {PromiseStaleClients, "VIOLATED", func(h *History) { h.Attempts[1].ReplyVersion = 0 }},
		"version falls": {PromiseConfigOrder, "VIOLATED", func(h *History) {
			h.ConfigReports = append(h.ConfigReports, createReport("a", 1, 40, routing.StateActive))
		}},
		"version forks": {PromiseConfigOrder, "VIOLATED", func(h *History) {
			h.ConfigReports = append(h.ConfigReports, createReport("c", 2, 40, routing.StateActive))
		}},
		"copies differ for good": {PromiseConvergence, "VIOLATED", func(h *History) { h.Comparisons[0].Start += int64(ConvergenceLimit) }},
		"copies never matched":   {PromiseConvergence, "UNDECIDED", func(h *History) { h.Comparisons = h.Comparisons[:1] }},
		"refused write is read":  {PromiseConvergence, "VIOLATED", func(h *History) { h.Operations[3].Value = 3 }},
		"write during an outage": {PromiseConvergence, "VIOLATED", func(h *History) { h.Operations[4].Outcome, h.Operations[3].Value = OutcomeOK, 3 }},
	} {
		t.Run(name, func(t *testing.T) {
			history := createValidHistory()
			test.modify(history)
			result := Check(history, Options{ShouldRequireReadBack: true})
			require.Equal(t, test.status, result.GetStatus(test.promise), result.String())
			require.Error(t, result.GetError())
		})
	}
}

func TestSkippedCheckIsNotReportedAsHeld(t *testing.T) {
	for name, test := range map[string]struct {
		promise Promise
		status  string
		modify  func(*History)
	}{
		"no outage":                    {PromiseConvergence, "partly tested", func(h *History) { h.Outages = nil }},
		"no write during the outage":   {PromiseConvergence, "partly tested", func(h *History) { h.Outages[0].Bucket = "other" }},
		"no comparison":                {PromiseConvergence, "partly tested", func(h *History) { h.Comparisons = nil }},
		"no outage and no comparison":  {PromiseConvergence, "not tested", func(h *History) { h.Outages, h.Comparisons = nil, nil }},
		"no write at an outgoing copy": {PromiseStaleClients, "not tested", func(h *History) { h.Attempts = h.Attempts[:1] }},
	} {
		history := createValidHistory()
		test.modify(history)
		require.Equal(t, test.status, Check(history, Options{}).GetStatus(test.promise), name)
	}
}

func TestClockErrorExcusesOnlyCloseOperations(t *testing.T) {
	history := &History{Operations: []Operation{
		createOperation(KindPut, "k", 1, 0, 10), createOperation(KindPut, "k", 2, 100, 110), createOperation(KindGet, "k", 1, 120, 130)}}
	require.Error(t, Check(history, Options{ClockError: 4 * time.Nanosecond}).GetError())
	require.NoError(t, Check(history, Options{ClockError: 5 * time.Nanosecond}).GetError())
}

func TestForeignReadsMustAgreeWithEachOther(t *testing.T) {
	history := &History{}
	for index, value := range []uint64{1, 2, 1} {
		require.NoError(t, Check(history, Options{}).GetError())
		read := createOperation(KindGet, "k", value, int64(index)*20, int64(index)*20+10)
		read.IsForeign = true
		history.Operations = append(history.Operations, read)
	}
	require.Error(t, Check(history, Options{}).GetError())
}

func TestUnknownInitialStateAllowsOnlyOneEarlyValue(t *testing.T) {
	history := &History{Operations: []Operation{createOperation(KindGet, "k", 9, 0, 10), createOperation(KindPut, "k", 1, 20, 30)}}
	options := Options{HasUnknownInitialState: true}
	require.Error(t, Check(history, Options{}).GetError())
	require.NoError(t, Check(history, options).GetError())
	for _, read := range []Operation{createOperation(KindGet, "k", 9, 40, 50), createOperation(KindGet, "k", 8, 0, 10)} {
		require.Error(t, Check(&History{Operations: append([]Operation{read}, history.Operations...)}, options).GetError())
	}
}

func TestFileRoundTripsAndDetectsDamage(t *testing.T) {
	path, expectedHeader := filepath.Join(t.TempDir(), "history"), Header{RunID: "run", Host: "host", ShardCount: 2}
	writer, err := CreateFile(path, expectedHeader)
	require.NoError(t, err)
	writer.Append(createValidHistory())
	require.NoError(t, writer.Close())
	var batches []*History
	header, err := ReadFile(path, func(batch *History) { batches = append(batches, batch) })
	require.NoError(t, err)
	require.Equal(t, expectedHeader, header)
	require.Equal(t, []*History{createValidHistory()}, batches)

	content, err := os.ReadFile(path)
	require.NoError(t, err)
	flipped := []byte(string(content))
	flipped[len(flipped)-20] ^= 1
	for expectedMessage, damaged := range map[string][]byte{
		"truncated": content[:len(content)-4], "damaged": flipped, "not a history file": []byte("seed = 1"),
		"format version is 9": []byte(fileMagic + "\x09"),
	} {
		require.NoError(t, os.WriteFile(path, damaged, 0o600))
		_, err := ReadFile(path, func(*History) {})
		require.ErrorContains(t, err, expectedMessage)
	}
}

func TestFailuresOfTwoChecksOfTheSameRecordsCountOnce(t *testing.T) {
	var first, second Result
	first.Verdicts[PromiseDurability].addViolation("lost write")
	second.Verdicts[PromiseDurability].addViolation("lost write")
	second.Verdicts[PromiseConsistency].addUndecided("timeout")
	first.KeepFailures(&second)
	require.Equal(t, second, first)
}
