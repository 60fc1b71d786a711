package sched

import (
	"context"
	"log/slog"
	"maps"
	"os"
	"runtime"
	"runtime/metrics"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/node/affinity"
)

// freeCoreBytes is the most state that one free core is left to save. That takes it some
// seconds, and a longer wait would cost a job more, in failures, than sharing the ranks' cores.
const freeCoreBytes = 10 << 30

// chooseCores returns the cores that the agent keeps to, and whether it slows ranks on those. It takes the physical cores that no rank may use,
// if they are enough. Else it leaves each rank one of its cores, to which the kernel can move it. If that is not enough either,
// it takes the idle siblings of the ranks' threads, where it slows them least, or all.
func chooseCores(machine *affinity.Topology, all affinity.Cores, ranks []affinity.Cores, state int64, demand float64) (_ affinity.Cores, full bool) {
	var bound affinity.Cores
	left := all
	for _, allowed := range ranks {
		bound = append(bound, allowed.Without(bound)...)
		if i := slices.IndexFunc(left, func(core int) bool { return slices.Contains(allowed, core) }); i >= 0 {
			left = left.Without(machine.WithSiblings(left[i : i+1]))
		}
	}
	enough := func(free affinity.Cores) bool { return int64(machine.Physical(free))*freeCoreBytes > state }
	if unused := all.Without(machine.WithSiblings(bound)); enough(unused) {
		return unused, false
	}
	// Ranks that are few for their cores probably have many threads, or share the machine with other agents.
	if spare := machine.Physical(left); enough(left) && spare > 1 && spare <= len(ranks) {
		return left, false
	}
	physical := machine.Physical(all)
	full = max(demand, float64(len(ranks))) >= fullShare*float64(physical)
	if idle := all.Without(bound); full && machine.Physical(idle) == physical {
		return idle, true
	}
	return all, full
}

const (
	// A node is full once its ranks keep this share of its cores busy.
	fullShare = 0.9
	// surveyLife is how long a rank's binding and demand are taken to last.
	surveyLife = time.Minute
	// leastDemandSpan is the least time over which a rank's demand is measured.
	leastDemandSpan = 500 * time.Millisecond
	// A core has a worker of each crew, which keeps its share of GOMAXPROCS while it sleeps.
	threadsPerCore = 4
	// slice lets a thread that wakes take a core from a rank at once, and not at the next tick.
	slice = 100 * time.Microsecond
)

// Seat is a rank's place on the node's cores.
type Seat struct {
	s    *Scheduler
	pid  int
	calm atomic.Int64 // positive if the last snapshots left the rank its cores

	// Only Run uses what follows.
	allowed  affinity.Cores
	demand   float64 // the cores that it keeps busy
	surveyed time.Time
	used     time.Duration // of processor time, by then
	looks    int
}

// Seat returns the seat of a rank that is not computing yet.
func (s *Scheduler) Seat(pid int) *Seat { return &Seat{s: s, pid: pid} }

// Domain returns the NUMA domain to which the rank's first thread is bound, or affinity.Anywhere.
func (seat *Seat) Domain() int { return affinity.Machine().Domain(affinity.OfThread(seat.pid)...) }

// Compute says that the rank, which protects so many bytes, needs its cores from now on.
func (seat *Seat) Compute(bytes int64) {
	s := seat.s
	s.mu.Lock()
	defer s.mu.Unlock()
	if before, was := s.computing[seat]; !was || before != bytes {
		s.computing[seat] = bytes
		delete(s.waiting, seat)
		s.resurvey()
	}
}

// Wait says that the rank waits for the agent.
func (seat *Seat) Wait() { seat.vacate(true) }

// Leave comes last.
func (seat *Seat) Leave() { seat.vacate(false) }

func (seat *Seat) vacate(waiting bool) {
	s := seat.s
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.computing, seat)
	if s.waiting[seat] = true; !waiting {
		delete(s.waiting, seat)
	}
	s.resurvey()
}

func (s *Scheduler) resurvey() {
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
	s.home = all.Mask()
	machine, threads := affinity.Machine(), 0
	for current := all; ctx.Err() == nil; {
		ranks, state, demand, waiting := s.survey()
		cores, full := chooseCores(machine, all, ranks, state, demand)
		if full {
			s.filled.Store(int64(len(cores)))
		} else if !waiting {
			s.filled.Store(0)
		}
		if now := countThreads(); now != threads && !longSlices {
			if threads = now; affinity.AskForSlice(slice) != nil {
				log.Debug("cannot shorten the time slice")
			}
		}
		if moved := !slices.Equal(cores, current); moved || full != s.Full() {
			s.meter.note(s.spread.Swap(nil))
			if current = cores; moved {
				if err := s.confine(cores); err != nil {
					log.Warn("cannot keep off the ranks' cores", "error", err)
				}
			}
			if full {
				runtime.GOMAXPROCS(threadsPerCore*len(cores) + sharedWorkers)
				s.spread.Store(describe(machine, cores))
			} else {
				runtime.SetDefaultGOMAXPROCS()
			}
		}
		select {
		case <-s.changed:
		case <-ctx.Done():
		}
	}
	return nil
}

func (s *Scheduler) confine(cores affinity.Cores) error {
	s.moving.Lock()
	defer s.moving.Unlock()
	s.home = cores.Mask()
	return cores.Confine()
}

func describe(machine *affinity.Topology, ids affinity.Cores) *[]core {
	var cores []core
	for _, id := range ids {
		cores = append(cores, core{id, machine.Domain(id), affinity.Cores{id}.Mask()})
	}
	return &cores
}

func countThreads() int {
	sample := []metrics.Sample{{Name: "/sched/threads/total:threads"}}
	metrics.Read(sample)
	return int(sample[0].Value.Uint64())
}

// survey returns the cores that each computing rank may use, and the bytes and the demand of all,
// and whether other ranks are waiting.
func (s *Scheduler) survey() (ranks []affinity.Cores, state int64, demand float64, waiting bool) {
	s.mu.Lock()
	waiting = len(s.waiting) > 0
	computing := maps.Clone(s.computing)
	s.mu.Unlock()
	bindings := map[int]affinity.Cores{} // by process, since one may have many ranks
	for seat, bytes := range computing {
		seat.survey(bindings)
		ranks, state, demand = append(ranks, seat.allowed), state+bytes, demand+seat.demand
	}
	return ranks, state, demand, waiting
}

// survey looks often at first, while the rank may still be starting and binding its threads.
func (seat *Seat) survey(bindings map[int]affinity.Cores) {
	span := time.Since(seat.surveyed)
	if seat.looks > 0 && span < min(surveyLife, leastDemandSpan<<min(seat.looks-1, 10)) {
		return
	}
	if bindings[seat.pid] == nil {
		bindings[seat.pid], _ = affinity.Of(seat.pid) // a rank that has ended takes none
	}
	seat.allowed = bindings[seat.pid]
	used := processTime(seat.pid)
	if seat.looks > 0 {
		seat.demand = max(0, (used-seat.used).Seconds()/span.Seconds())
	}
	seat.surveyed, seat.used = time.Now(), used
	seat.looks++
}

// processTime returns the processor time that a process has had, or 0 if it has ended.
func processTime(pid int) time.Duration {
	const exact = 2 // CPUCLOCK_SCHED, as in clock_getcpuclockid(3)
	return clock(int32(^pid<<3 | exact))
}

func clock(id int32) time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(id, &t)
	return time.Duration(t.Nano())
}

// ThreadTime returns the processor time that the calling thread has had.
func ThreadTime() time.Duration { return clock(unix.CLOCK_THREAD_CPUTIME_ID) }
