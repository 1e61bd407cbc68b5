package rawio

import (
	"runtime"
	"syscall"
)

// DiscardConnections closes up to count connections of a listening socket's accept queue, without registering them with
// the runtime's poller.
func DiscardConnections(descriptor uintptr, count int) {
	for index := range count {
		accepted, _, err := syscall.Accept(int(descriptor))
		if err != nil {
			return
		}
		if _ = syscall.Close(accepted); index%32 == 0 {
			runtime.Gosched()
		}
	}
}
