package sched

import (
	"context"
	"log/slog"
	"maps"
	"os"
	"runtime"
	"slices"
	"sync/atomic"

	"halyard.example/kedge/internal/node/affinity"
)

// spareCoreBytes is the most state that one spare core is left to save. That takes it some
// seconds, and a longer wait would cost a job more, in failures, than sharing the ranks' cores.
const spareCoreBytes = 10 << 30

// chooseCores returns the cores that no rank may use, if they are enough. Else it leaves each rank
// one of its cores, to which the kernel can move it, and if that is not enough either, takes all.
func chooseCores(all affinity.Cores, ranks []affinity.Cores, state int64) affinity.Cores {
	unused, left := all, all
	for _, allowed := range ranks {
		unused = unused.Without(allowed)
		if i := slices.IndexFunc(left, func(core int) bool { return slices.Contains(allowed, core) }); i >= 0 {
			left = left.Without(left[i : i+1])
		}
	}
	enough := func(spare affinity.Cores) bool { return int64(len(spare))*spareCoreBytes > state }
	switch {
	case enough(unused):
		return unused
	// Ranks that are few for their cores probably have many threads, or share the machine with other agents.
	case enough(left) && len(left) > 1 && len(left) <= len(ranks):
		return left
	}
	return all
}

// Seat is a rank's place on the node's cores.
type Seat struct {
	s    *Scheduler
	pid  int
	calm atomic.Int64 // positive if the last snapshots left the rank its cores
}

// Seat returns the seat of a rank that is not computing yet.
func (s *Scheduler) Seat(pid int) *Seat { return &Seat{s: s, pid: pid} }

// Compute says that the rank, which protects so many bytes, needs its cores from now on.
func (seat *Seat) Compute(bytes int64) { seat.set(bytes, true) }

// Vacate says that the rank waits for the agent, or has left.
func (seat *Seat) Vacate() { seat.set(0, false) }

func (seat *Seat) set(bytes int64, computing bool) {
	s := seat.s
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.computing[seat] = bytes; !computing {
		delete(s.computing, seat)
	}
	select {
	case s.changed <- struct{}{}:
	default:
	}
}

// Run keeps this process off the cores of computing ranks, until ctx ends. The kernel alone
// does not: it wakes a thread near its waker, and one late rank holds up the whole job.
func (s *Scheduler) Run(ctx context.Context, log *slog.Logger) error {
	all, err := affinity.Of(os.Getpid())
	if err != nil {
		return err
	}
	for current := all; ctx.Err() == nil; {
		ranks, state := s.survey()
		if cores := chooseCores(all, ranks, state); !slices.Equal(cores, current) {
			if err := cores.Confine(); err != nil {
				log.Warn("cannot keep off the ranks' cores", "error", err)
			}
			runtime.SetDefaultGOMAXPROCS()
			current = cores
		}
		select {
		case <-s.changed:
		case <-ctx.Done():
		}
	}
	return nil
}

// survey returns the cores that each computing rank may use, and the bytes of all.
func (s *Scheduler) survey() (ranks []affinity.Cores, state int64) {
	s.mu.Lock()
	computing := maps.Clone(s.computing)
	s.mu.Unlock()
	for seat, bytes := range computing {
		allowed, _ := affinity.Of(seat.pid) // a rank that has ended takes none
		ranks, state = append(ranks, allowed), state+bytes
	}
	return ranks, state
}
