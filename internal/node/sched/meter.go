package sched

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// meter estimates how much the agent slows the job's steps. Work that was spread costs its mean over the cores.
// On a full node the rest falls on one core at a time, so all of it counts.
type meter struct {
	spread atomic.Int64 // the time that workers have had on cores of their own
	others atomic.Int64 // the part of that which was for no save

	mu                       sync.Mutex
	used, usedSpread         time.Duration // the process's total and that one, at the last reading
	read                     time.Time
	lost                     time.Duration // not yet taken
	usedOthers, lostToOthers time.Duration // the latter is never taken
}

// note adds what was lost since the last reading, while paced work and bursts were spread over these cores.
func (m *meter) note(paced, bursts *[]core) {
	m.mu.Lock()
	defer m.mu.Unlock()
	used, spread := clock(unix.CLOCK_PROCESS_CPUTIME_ID), time.Duration(m.spread.Load())
	others := time.Duration(m.others.Load())
	var lost time.Duration
	if bursts != nil {
		lost = (spread - m.usedSpread) / time.Duration(len(*bursts))
	}
	if paced != nil {
		unspread := max(0, used-m.used-(spread-m.usedSpread))
		lost += unspread
		m.lostToOthers += min(time.Since(m.read), unspread+(others-m.usedOthers)/time.Duration(len(*paced)))
	}
	m.lost += min(time.Since(m.read), lost)
	m.used, m.usedSpread, m.usedOthers, m.read = used, spread, others, time.Now()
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

// SlowdownBesideSaves is the total of Slowdown while the node has been full, without the work of saves' workers.
func (s *Scheduler) SlowdownBesideSaves() time.Duration {
	s.meter.note(s.spread.Load(), s.bursting.Load())
	s.meter.mu.Lock()
	defer s.meter.mu.Unlock()
	return s.meter.lostToOthers
}
