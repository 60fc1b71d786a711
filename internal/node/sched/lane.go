package sched

import "sync"

// Lane starts jobs in order, on up to Limit goroutines, and never blocks the caller.
type Lane struct {
	Limit int

	mu      sync.Mutex
	queue   []func()
	running int
}

func (l *Lane) Add(job func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.queue = append(l.queue, job)
	if l.running < l.Limit {
		l.running++
		go func() {
			for job := l.next(); job != nil; job = l.next() {
				job()
			}
		}()
	}
}

func (l *Lane) next() func() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.queue) == 0 {
		l.running--
		l.queue = nil
		return nil
	}
	job := l.queue[0]
	l.queue = l.queue[1:]
	return job
}
