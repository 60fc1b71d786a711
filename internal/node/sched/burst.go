package sched

import (
	"context"
	"sync"

	"halyard.example/kedge/internal/node/affinity"
)

// Queue holds pieces of work by the NUMA node of their bytes. Its user locks it.
type Queue[T any] struct {
	numaNodes [][]T // the first is Anywhere
	count     int
}

// Add puts a piece last.
func (q *Queue[T]) Add(numaNode int, piece T) {
	for len(q.numaNodes) <= numaNode-affinity.Anywhere {
		q.numaNodes = append(q.numaNodes, nil)
	}
	q.numaNodes[numaNode-affinity.Anywhere] = append(q.numaNodes[numaNode-affinity.Anywhere], piece)
	q.count++
}

// Len returns the number of pieces.
func (q *Queue[T]) Len() int { return q.count }

// Take returns the first piece of a NUMA node, or if that has none, of the one with the most. The queue must not be empty.
func (q *Queue[T]) Take(numaNode int) T {
	from := numaNode - affinity.Anywhere
	if from >= len(q.numaNodes) || len(q.numaNodes[from]) == 0 {
		from = 0
		for i, pieces := range q.numaNodes {
			if len(pieces) > len(q.numaNodes[from]) {
				from = i
			}
		}
	}
	var none T
	piece := q.numaNodes[from][0]
	q.numaNodes[from][0] = none
	q.numaNodes[from] = q.numaNodes[from][1:]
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

// BurstHoldsJob reports whether a burst runs on cores that the ranks keep busy.
func (s *Scheduler) BurstHoldsJob() bool { return s.bursting.Load() != nil && s.spinning.Load() }

// Start queues work on so many bytes, which lie in a NUMA node. The work does not wait, and Start never blocks.
func (s *Scheduler) Start(numaNode int, bytes int, work func()) {
	b := &s.burst
	b.mu.Lock()
	defer b.mu.Unlock()
	b.queue.Add(numaNode, work)
	if b.bytes += int64(bytes); b.workers < s.BurstWidth(b.bytes) {
		b.workers++
		go s.work(numaNode)
	}
}

func (s *Scheduler) work(numaNode int) {
	b := &s.burst
	w := s.Bursts.Join(numaNode)
	defer w.Leave()
	for {
		// Shards are uneven, so some cores are free long before the last rank has made its copy.
		if w.Follow() {
			s.pausesOn(w.core.id).Wait(context.Background())
		} else {
			s.AwaitPauses(context.Background())
		}
		b.mu.Lock()
		if b.queue.Len() == 0 {
			if b.workers--; b.workers == 0 {
				b.bytes = 0
			}
			b.mu.Unlock()
			return
		}
		work := b.queue.Take(w.NumaNode())
		b.mu.Unlock()
		work()
	}
}
