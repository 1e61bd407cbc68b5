// Package large runs the simulation's largest tests as a package of their own.
//
// They take about half of the simulation's processor time. On two cores, a single package would near the timeout of go test,
// and would starve the servers of the package that runs beside it. Two adjacent packages run beside each other instead.
package large

// TestNames are the tests that package simulation runs only if -run selects them.
var TestNames = []string{"TestControlTrafficGrowth", "TestMoveEndsUnderWritesThatOutpaceIt", "TestInterruptedRefillContinuesAndEndsWithinAMinute"}
