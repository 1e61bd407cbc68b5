package history

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

type historyShape struct {
	operationCount                 int
	maxLatency                     int64 // Operations take effect 10 ns apart.
	writePercent, unknownPercent   int
	deletePercent, conditionalRate int // Percent of writes.
}

// generateOperations returns a linearizable history of one key.
func generateOperations(random *rand.Rand, shape historyShape) []Operation {
	var operations []Operation
	var current, previous uint64
	for index := range shape.operationCount {
		instant := int64(index) * 10
		operation := Operation{Bucket: "b", Key: "k", Value: current,
			Start: (instant - random.Int64N(shape.maxLatency)) / 5, End: (instant + random.Int64N(shape.maxLatency)) / 5}
		if random.IntN(100) >= shape.writePercent {
			if current == absent {
				operation.Outcome = OutcomeNotFound
			}
			operations = append(operations, operation)
			continue
		}
		operation.Kind, operation.Value = KindPut, uint64(index+1)
		if random.IntN(100) < shape.deletePercent {
			operation.Kind, operation.Value = KindDelete, absent
		}
		if random.IntN(100) < shape.conditionalRate {
			operation.Condition = IfAbsent + Condition(random.IntN(3))
			operation.ExpectedValue = cmp.Or([]uint64{current, previous}[random.IntN(2)], 1)
		}
		isApplied := isConditionMet(&operation, current)
		if !isApplied {
			operation.Outcome = OutcomePreconditionFailed
		}
		if random.IntN(100) < shape.unknownPercent {
			operation.Outcome, isApplied = OutcomeUnknown, isApplied && random.IntN(2) == 0
		}
		if isApplied {
			previous, current = current, operation.Value
		}
		operations = append(operations, operation)
	}
	return operations
}

func isConditionMet(operation *Operation, current uint64) bool {
	return [...]bool{true, current == absent, current != absent, current == operation.ExpectedValue}[operation.Condition]
}

// checkWithPlainPorcupine is the reference: porcupine on the whole history, without reduction or pruning.
func checkWithPlainPorcupine(operations []Operation) bool {
	var converted []porcupine.Operation
	for _, operation := range operations {
		if operation.Outcome == OutcomeUnknown {
			operation.End = never
		}
		converted = append(converted, porcupine.Operation{Input: operation, Call: operation.Start, Return: operation.End})
	}
	return porcupine.CheckOperations(porcupine.Model{
		Init: func() any { return absent },
		Step: func(state, input, _ any) (bool, any) {
			current, _ := state.(uint64)
			operation, _ := input.(Operation)
			switch isMet := isConditionMet(&operation, current); {
			case operation.Kind == KindGet:
				return current == operation.Value, current
			case operation.Outcome == OutcomePreconditionFailed:
				return !isMet, current
			case !isMet:
				return operation.Outcome == OutcomeUnknown, current
			}
			return true, operation.Value
		},
	}, converted)
}

func TestCheckerAgreesWithPlainPorcupine(t *testing.T) {
	countsByVerdict := map[bool]int{}
	for seed := range uint64(30_000) {
		random := rand.New(rand.NewPCG(seed, 0))
		operations := generateOperations(random, historyShape{operationCount: 3 + random.IntN(14), maxLatency: 1 + random.Int64N(50),
			writePercent: 50, unknownPercent: random.IntN(30), deletePercent: 35, conditionalRate: 60 * int(seed%2)})
		for range random.IntN(4) {
			moved := &operations[random.IntN(len(operations))]
			shift := random.Int64N(21) - 10
			moved.Start, moved.End = moved.Start+shift, moved.End+shift
		}
		expected := checkWithPlainPorcupine(operations)
		countsByVerdict[expected]++
		var keyRegister register
		for index := range operations {
			keyRegister.addOperation(&operations[index], 0)
		}
		events := keyRegister.events
		found := checkLinearizability(events, time.Minute)
		require.Equal(t, expected, found == finding{}, "seed %d: %+v", seed, found)
		if lifetimes, violation := buildLifetimes(events); violation == "" && seed%2 == 0 {
			require.Equal(t, expected, sweepEvents(events, lifetimes, selectExclusiveLifetimes(lifetimes)) == "", "sweep alone, seed %d", seed)
		}
	}
	require.Greater(t, min(countsByVerdict[true], countsByVerdict[false]), 3000)
}

func TestHotKeyIsDecided(t *testing.T) {
	for name, shape := range map[string]historyShape{
		"1,000 concurrent operations": {operationCount: 300_000, maxLatency: 10_000, writePercent: 6, unknownPercent: 5, deletePercent: 20},
		"mostly writes":               {operationCount: 100_000, maxLatency: 2_000, writePercent: 90, unknownPercent: 5, deletePercent: 20},
		"conditional writes":          {operationCount: 200_000, maxLatency: 100, writePercent: 6, deletePercent: 5, conditionalRate: 50},
	} {
		t.Run(name, func(t *testing.T) {
			operations := generateOperations(rand.New(rand.NewPCG(1, 0)), shape)
			require.NoError(t, Check(&History{Operations: operations}, Options{}).GetError())

			staleRead := operations[slices.IndexFunc(operations, func(o Operation) bool { return o.Kind == KindGet && o.Value != absent })]
			staleRead.Start, staleRead.End = int64(shape.operationCount), int64(shape.operationCount)+1
			result := Check(&History{Operations: append(operations, staleRead)}, Options{})
			require.EqualValues(t, 1, result.Verdicts[PromiseConsistency].ViolationCount)
		})
	}
}

func TestSearchTimeoutIsNotAPass(t *testing.T) {
	operations := generateOperations(rand.New(rand.NewPCG(1, 0)),
		historyShape{operationCount: 1000, maxLatency: 1000, writePercent: 90, conditionalRate: 50})
	result := Check(&History{Operations: operations}, Options{SearchTimeout: time.Nanosecond})
	require.Equal(t, "UNDECIDED", result.GetStatus(PromiseConsistency))
	require.Error(t, result.GetError())
}

func TestPruningKeepsTheVerdictOnHistoriesWithManyUnknownOutcomes(t *testing.T) {
	countsByVerdict := map[bool]int{}
	for seed := range uint64(30_000) {
		random := rand.New(rand.NewPCG(seed, 1))
		operations := generateOperations(random, historyShape{operationCount: 4 + random.IntN(10), maxLatency: 1 + random.Int64N(30),
			writePercent: 80, unknownPercent: 20 + random.IntN(50), deletePercent: 40, conditionalRate: 80})
		for range random.IntN(6) {
			moved := &operations[random.IntN(len(operations))]
			shift := random.Int64N(21) - 10
			moved.Start, moved.End = moved.Start+shift, moved.End+shift
		}
		expected := checkWithPlainPorcupine(operations)
		countsByVerdict[expected]++
		result := Check(&History{Operations: operations}, Options{})
		require.Equal(t, expected, result.GetStatus(PromiseConsistency) == "held", "seed %d", seed)
	}
	require.Greater(t, min(countsByVerdict[true], countsByVerdict[false]), 3000)
}

func TestKeyWithManyUnknownOutcomesIsDecided(t *testing.T) {
	for seed := range uint64(50) {
		operations := generateOperations(rand.New(rand.NewPCG(seed, 2)),
			historyShape{operationCount: 300, maxLatency: 30, writePercent: 90, unknownPercent: 20, deletePercent: 30, conditionalRate: 60})
		assert.NoError(t, Check(&History{Operations: operations}, Options{SearchTimeout: time.Second}).GetError(), "seed %d", seed)
	}
}
