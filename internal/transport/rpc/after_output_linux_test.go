package rpc

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAfterOutputWaitsForQueuedReplies(t *testing.T) {
	loop, err := NewEventLoop()
	require.NoError(t, err)
	defer loop.Close()
	steps := make(chan string, 3)
	loop.AfterOutput(func() { steps <- "idle" })
	require.Len(t, steps, 1)
	loop.mutex.Lock()
	loop.processorCount = 1 // No helper takes a task.
	loop.mutex.Unlock()
	loop.scheduleTask(phaseDeferred, func() {
		loop.scheduleTask(phaseClientOutput, func() { steps <- "reply" })
		loop.AfterOutput(func() { steps <- "task" })
	})
	require.Equal(t, []string{"idle", "reply", "task"}, []string{<-steps, <-steps, <-steps})
}
