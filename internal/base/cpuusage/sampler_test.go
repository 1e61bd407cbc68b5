package cpuusage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMachineTimeIsChargedUpToAMultipleOfTheProcessTime(t *testing.T) {
	const processTime = 200 * time.Millisecond
	for machineTime, expectedTotal := range map[time.Duration]float64{0: 0.1, 600 * time.Millisecond: 0.3, 2 * time.Second: 0.4} {
		sample := computeSample(time.Second, processTime, machineTime, 2)
		require.InDelta(t, 0.1, sample.Process, 1e-9)
		require.InDelta(t, expectedTotal, sample.Total, 1e-9)
		require.InDelta(t, max(machineTime, processTime).Seconds()/2, sample.Machine, 1e-9)
	}
}
