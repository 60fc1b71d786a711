package sched

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// meter estimates how much the agent slows the job's steps. Work that was spread costs its mean over the cores.
// On a full node the rest falls on one core at a time, so all of it counts.
type meter struct {
	mu               sync.Mutex
	workers          map[int]time.Duration // how much of each one's time is counted, by its thread
	spread           time.Duration         // that workers have had on cores of their own
	used, usedSpread time.Duration         // the process's total and that one, at the last reading
	read             time.Time
	lost             time.Duration // not yet taken
}

// join and leave are called on a worker's own thread.
func (m *meter) join() {
	thread, used := unix.Gettid(), ThreadTime()
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.workers == nil {
		m.workers = map[int]time.Duration{}
	}
	m.workers[thread] = used
}

func (m *meter) leave() {
	thread, used := unix.Gettid(), ThreadTime()
	m.mu.Lock()
	defer m.mu.Unlock()
	m.count(thread, used)
	delete(m.workers, thread)
}

func (m *meter) count(thread int, used time.Duration) {
	if before, ok := m.workers[thread]; ok && used > before {
		m.workers[thread], m.spread = used, m.spread+used-before
	}
}

// clockOf is a thread's clock, as pthread_getcpuclockid makes it. Workers do not read their own at each beat, since the kernel then notices that
// their time slice is over. They would lose the core on the point of sleeping, keep Go's monitor awake, and take it again only to sleep.
func clockOf(thread int) int32 { return int32(^thread<<3 | 6) }

// note adds what was lost since the last reading, while paced work and bursts were spread over these cores.
func (m *meter) note(paced, bursts *[]core) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for thread := range m.workers {
		m.count(thread, clock(clockOf(thread)))
	}
	used, spread := clock(unix.CLOCK_PROCESS_CPUTIME_ID), m.spread
	var lost time.Duration
	if bursts != nil {
		lost = (spread - m.usedSpread) / time.Duration(len(*bursts))
	}
	if paced != nil {
		lost += max(0, used-m.used-(spread-m.usedSpread))
	}
	m.lost += min(time.Since(m.read), lost)
	m.used, m.usedSpread, m.read = used, spread, time.Now()
}

// Slowdown returns about how long the agent has held up the ranks' steps since it was last asked.
func (s *Scheduler) Slowdown() time.Duration {
	s.meter.note(s.spread.Load(), s.bursting.Load())
	s.meter.mu.Lock()
	defer s.meter.mu.Unlock()
	lost := s.meter.lost
	s.meter.lost = 0
	return lost
}
