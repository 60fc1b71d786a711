// Package sched decides when, and on which cores, an agent works on bytes. It alone
// knows whether the node has a core to spare.
package sched

import (
	"context"
	"runtime"
	"sync"
)

const (
	hashWorkers = 4
	// CodecWorkers bounds the calls to a codec, each of which needs some megabytes.
	CodecWorkers = 3
)

// Scheduler runs all of an agent's processor work on bytes.
type Scheduler struct {
	Turns Turns // of the disk

	pauses  pauses
	hashing Lane
	coding  chan struct{}
	changed chan struct{}

	mu        sync.Mutex
	computing map[*Seat]int64 // the bytes of each rank that is not waiting for the agent
}

// New returns a scheduler for a node with no ranks.
func New() *Scheduler {
	return &Scheduler{
		hashing: Lane{Limit: min(hashWorkers, runtime.GOMAXPROCS(0))},
		coding:  make(chan struct{}, CodecWorkers), changed: make(chan struct{}, 1), computing: map[*Seat]int64{},
	}
}

// Full reports whether the ranks leave the agent no core.
func (s *Scheduler) Full() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.computing) >= runtime.NumCPU()
}

// Start queues work, and never blocks.
func (s *Scheduler) Start(work func()) { s.hashing.Add(work) }

// Do runs the work on one chunk, perhaps on another goroutine, and returns its error.
// The work may wait for the network or a disk, but not for other work.
func (s *Scheduler) Do(work func() error) error { return work() }

// Code is Do for a call to a codec.
func (s *Scheduler) Code(work func() error) error {
	s.coding <- struct{}{}
	defer func() { <-s.coding }()
	return s.Do(work)
}

// Pause says that the rank is paused while it copies so many bytes.
func (seat *Seat) Pause(bytes int64) (end func()) {
	s := seat.s
	s.mu.Lock()
	ranks := len(s.computing)
	s.mu.Unlock()
	if ranks < runtime.NumCPU()-1 { // with a spare core, the agent's work does not lengthen the pause
		return func() {}
	}
	return s.pauses.begin(bytes)
}

// AwaitPauses returns when the agent's work would lengthen no rank's pause.
func (s *Scheduler) AwaitPauses(ctx context.Context) { s.pauses.wait(ctx) }
