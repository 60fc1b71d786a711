package sched

import (
	"context"
	"sync"

	"halyard.example/kedge/internal/node/affinity"
)

// Queue holds pieces of work by the NUMA domain of their bytes. Its user locks it.
type Queue[T any] struct {
	domains [][]T // the first is Anywhere
	count   int
}

// Add puts a piece last.
func (q *Queue[T]) Add(domain int, piece T) {
	for len(q.domains) <= domain-affinity.Anywhere {
		q.domains = append(q.domains, nil)
	}
	q.domains[domain-affinity.Anywhere] = append(q.domains[domain-affinity.Anywhere], piece)
	q.count++
}

// Len returns the number of pieces.
func (q *Queue[T]) Len() int { return q.count }

// Take returns the first piece of a domain, or if that has none, of the one with the most. The queue must not be empty.
func (q *Queue[T]) Take(domain int) T {
	from := domain - affinity.Anywhere
	if from >= len(q.domains) || len(q.domains[from]) == 0 {
		from = 0
		for i, pieces := range q.domains {
			if len(pieces) > len(q.domains[from]) {
				from = i
			}
		}
	}
	var none T
	piece := q.domains[from][0]
	q.domains[from][0] = none
	q.domains[from] = q.domains[from][1:]
	q.count--
	return piece
}

// burst is the work that only the processor paces, and that all nodes have at the same time.
type burst struct {
	mu      sync.Mutex
	queue   Queue[func()]
	bytes   int64 // since there was last no worker
	workers int
}

// BurstWidth is Width for a burst.
func (s *Scheduler) BurstWidth(bytes int64) int {
	if cores := s.bursting.Load(); cores != nil {
		return min(len(*cores), s.Need(bytes).Packers())
	}
	return s.Width(bytes)
}

// Start queues work on so many bytes, which lie in a NUMA domain. The work does not wait, and Start never blocks.
func (s *Scheduler) Start(domain int, bytes int, work func()) {
	b := &s.burst
	b.mu.Lock()
	defer b.mu.Unlock()
	b.queue.Add(domain, work)
	if b.bytes += int64(bytes); b.workers < s.BurstWidth(b.bytes) {
		b.workers++
		go s.work(domain)
	}
}

func (s *Scheduler) work(domain int) {
	b := &s.burst
	s.AwaitPauses(context.Background())
	w := s.Bursts.Join(domain)
	defer w.Leave()
	for {
		s.AwaitPauses(context.Background())
		w.Follow()
		b.mu.Lock()
		if b.queue.Len() == 0 {
			if b.workers--; b.workers == 0 {
				b.bytes = 0
			}
			b.mu.Unlock()
			return
		}
		work := b.queue.Take(w.Domain())
		b.mu.Unlock()
		work()
	}
}
