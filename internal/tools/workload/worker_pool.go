package workload

import "sync"

// workerPool serves each request on a goroutine. It reuses the one that became idle last, whose stack is still cached.
type workerPool struct {
	serve      func(*request)
	maxCount   int
	goroutines sync.WaitGroup

	mutex    sync.Mutex
	idle     []chan request
	count    int
	isClosed bool
}

// startRequest returns false if maxCount requests are in flight.
func (p *workerPool) startRequest(call *request) (isStarted bool) {
	p.mutex.Lock()
	if last := len(p.idle) - 1; last >= 0 {
		requests := p.idle[last]
		p.idle = p.idle[:last]
		p.mutex.Unlock()
		requests <- *call
		return true
	}
	defer p.mutex.Unlock()
	if p.count == p.maxCount {
		return false
	}
	p.count++
	first := *call
	p.goroutines.Go(func() { p.runWorker(first) })
	return true
}

func (p *workerPool) runWorker(call request) {
	requests := make(chan request, 1)
	for isOpen := true; isOpen; call, isOpen = <-requests {
		if p.serve(&call); !p.addIdleWorker(requests) {
			return
		}
	}
}

func (p *workerPool) addIdleWorker(requests chan request) (isKept bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed || len(p.idle) == maxIdleWorkerCount {
		p.count--
		return false
	}
	p.idle = append(p.idle, requests)
	return true
}

// close waits for the requests in flight.
func (p *workerPool) close() {
	p.mutex.Lock()
	p.isClosed = true
	for _, requests := range p.idle {
		close(requests)
	}
	p.mutex.Unlock()
	p.goroutines.Wait()
}
