package rpc

// AfterOutput runs task once the replies that are queued for clients have been written, or at once if there are none.
// task must not block.
func (l *EventLoop) AfterOutput(task func()) {
	if l != nil {
		l.mutex.Lock()
		hasOutput := l.queues[phaseClientOutput].getLength() > 0
		if hasOutput {
			l.pushTask(phaseClientOutput, task)
		}
		if l.mutex.Unlock(); hasOutput {
			return
		}
	}
	task()
}
