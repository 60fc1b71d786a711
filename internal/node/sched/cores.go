package sched

import (
	"context"
	"log/slog"
	"maps"
	"os"
	"runtime/metrics"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/base/tick"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/node/affinity"
)

const (
	// surveyLife is how long a rank's binding and demand are taken to last.
	surveyLife = time.Minute
	// leastDemandSpan is the least time over which a rank's demand is measured.
	leastDemandSpan = 500 * time.Millisecond
	// A core has a worker for each stream, each way, and for a drain and its own disk. One that waits for the core keeps its share of GOMAXPROCS.
	threadsPerCore = 2*MarchStreams + 2
	// shortSlice lets a thread that wakes take a core from a rank at once, and not at the next tick.
	shortSlice = 100 * time.Microsecond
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
	wanted   float64       // demand, with its waits for a core; at most 1
	waited   time.Duration // for a core, by then
	looks    int
}

// Seat returns the seat of a rank that is not computing yet.
func (s *Scheduler) Seat(pid int) *Seat { return &Seat{s: s, pid: pid} }

// NumaNode returns the NUMA node to which the rank's first thread is bound, or affinity.Anywhere.
func (seat *Seat) NumaNode() int { return affinity.Machine().NumaNode(affinity.OfThread(seat.pid)...) }

// Compute says that the rank needs its cores from now on.
func (seat *Seat) Compute() {
	s := seat.s
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.computing) == 0 {
		s.march.reset(time.Now())
	}
	if !s.computing[seat] {
		s.computing[seat] = true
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
	defer tick.Hush(false)
	defer s.threads.hush(false)
	machine, threads := affinity.Machine(), 0
	for current := (place{home: all}); ctx.Err() == nil; {
		ranks, demand, waiting := s.survey()
		unsure := s.anyNewSeat()
		next := choosePlace(machine, all, ranks, demand)
		if !waiting || next.seating == pb.Seating_RANKS_CORES {
			s.usual.Store(&next)
		}
		if now := countThreads(); (now != threads || next.slice() != current.slice()) && !longSlices {
			if threads = now; affinity.AskForSlice(next.slice()) != nil {
				log.Debug("cannot shorten the time slice")
			}
		}
		if !next.equal(current) {
			if err := s.move(machine, current, next); err != nil {
				log.Warn("cannot keep off the ranks' cores", "error", err)
			}
			current = next
		}
		hushed := current.seating == pb.Seating_RANKS_CORES && s.spinning.Load() && !waiting
		s.crowded.Store(hushed)
		s.threads.hush(hushed)
		tick.Hush(hushed)
		var again <-chan time.Time
		if unsure {
			again = tick.After(time.Second)
		}
		select {
		case <-again:
		case <-s.changed:
		case <-ctx.Done():
		}
	}
	return nil
}

func (s *Scheduler) move(machine *affinity.Topology, from, to place) (err error) {
	s.meter.note(s.spread.Swap(nil), s.bursting.Swap(nil))
	if !slices.Equal(from.home, to.home) {
		err = s.confine(to.home)
	}
	s.homeSlice.Store(int64(to.slice()))
	s.homeCores.Store(int64(len(to.home)))
	cores := describe(machine, to.burst)
	switch {
	case to.seating == pb.Seating_RANKS_CORES:
		s.threads.allow(threadsPerCore*len(to.burst)+sharedWorkers, 0)
		s.spread.Store(cores)
	case cores != nil:
		s.threads.allow(len(to.home), len(to.burst))
	default:
		s.threads.allow(0, 0)
	}
	s.bursting.Store(cores)
	return err
}

// Workplace returns where the agent works while its ranks compute.
func (s *Scheduler) Workplace() *pb.Workplace {
	p := s.usual.Load()
	return &pb.Workplace{Seating: p.seating, Cores: p.home.Spans()}
}

func (s *Scheduler) confine(cores affinity.Cores) error {
	s.moving.Lock()
	defer s.moving.Unlock()
	s.home = cores.Mask()
	return cores.Confine()
}

func describe(machine *affinity.Topology, ids affinity.Cores) *[]core {
	if len(ids) == 0 {
		return nil
	}
	var cores []core
	for _, id := range ids {
		cores = append(cores, core{id, machine.NumaNode(id), affinity.Cores{id}.Mask()})
	}
	return &cores
}

func countThreads() int {
	sample := []metrics.Sample{{Name: "/sched/threads/total:threads"}}
	metrics.Read(sample)
	return int(sample[0].Value.Uint64())
}

// survey returns the cores that each computing rank may use, and the demand of all,
// and whether other ranks are waiting.
func (s *Scheduler) survey() (ranks []affinity.Cores, demand float64, waiting bool) {
	s.mu.Lock()
	waiting = len(s.waiting) > 0
	computing := maps.Clone(s.computing)
	s.mu.Unlock()
	bindings := map[int]affinity.Cores{} // by process, since one may have many ranks
	var wanted float64
	for seat := range computing {
		seat.survey(bindings)
		ranks, demand, wanted = append(ranks, seat.allowed), demand+seat.demand, wanted+seat.wanted
	}
	s.spinning.Store(wanted >= spinningShare*float64(len(ranks)))
	return ranks, demand, waiting
}

// anyNewSeat reports whether some rank's demand has been measured less than twice.
func (s *Scheduler) anyNewSeat() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for seat := range s.computing {
		if seat.looks < 3 {
			return true
		}
	}
	return false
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
	var waited time.Duration
	for _, thread := range timeRunnable(seat.pid) {
		waited += thread
	}
	if seat.looks > 0 {
		seat.demand = max(0, (used-seat.used).Seconds()/span.Seconds())
		seat.wanted = min(1, seat.demand+max(0, (waited-seat.waited).Seconds()/span.Seconds()))
	}
	seat.surveyed, seat.used, seat.waited = time.Now(), used, waited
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
