package sched

import "sync"

// Lane starts jobs in order, on a few goroutines, and never blocks the caller.
type Lane struct {
	Limit func() int // of the goroutines
	// Around, if it is set, is each goroutine. It calls next, which runs a job, until that returns false.
	Around func(next func() (more bool))

	mu      sync.Mutex
	queue   []func()
	running int
}

// Add queues a job.
func (l *Lane) Add(job func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.queue = append(l.queue, job)
	if l.running < l.Limit() {
		l.running++
		go l.work()
	}
}

func (l *Lane) work() {
	if l.Around != nil {
		l.Around(l.next)
		return
	}
	for l.next() {
	}
}

func (l *Lane) next() bool {
	l.mu.Lock()
	if len(l.queue) == 0 {
		l.running--
		l.queue = nil
		l.mu.Unlock()
		return false
	}
	job := l.queue[0]
	l.queue = l.queue[1:]
	l.mu.Unlock()
	job()
	return true
}
