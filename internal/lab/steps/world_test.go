package steps

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/changes"
	"halyard.example/kedge/internal/control/coordinator"
	"halyard.example/kedge/internal/control/epoch"
	"halyard.example/kedge/internal/control/storejob"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

const stepsPerSecond = 4

// world is a leader, its store and its nodes. A launcher asks for the status once a second.
type world struct {
	testing.TB
	size     int
	settings *pb.Settings
	random   *rand.Rand
	store    store.Store
	now      time.Time

	leader   *coordinator.Coordinator
	cat      catalog.Catalog // which the leader changes
	term     uint64
	voters   []*pb.Voter
	nodes    []*node // those of the allocation that has the job
	sessions []*node // by number, from 1
	requests uint64
	answers  map[uint64]*pb.Answer
	status   *pb.Status

	holdings    map[uint64]*pb.Holding
	seq         uint64
	storeIsSlow bool // no drain ends
	unattended  bool
	everySecond func()

	steps int
	meter
}

// meter has the longest times, by the processor's clock of the leader's thread.
type meter struct {
	longestStep, longestIntake time.Duration
	intake                     time.Duration // of the events since the last step
}

func timed(work func()) time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var before, after unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &before) // Linux always has this clock
	work()
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &after)
	return time.Duration(after.Nano() - before.Nano())
}

func newWorld(tb testing.TB, size int) *world {
	st, err := store.Open(tb.TempDir())
	require.NoError(tb, err)
	tb.Cleanup(func() { st.Close() })
	return &world{
		TB: tb, size: size, store: st, now: time.Unix(1_800_000_000, 0), random: rand.New(rand.NewPCG(1, 2)), storeIsSlow: true,
		settings: &pb.Settings{Nodes: uint32(size), Keep: 2, KeepDurable: 2, Copies: 2, RestoreWaitMs: 30_000, AttemptDeadlineMs: 120_000, StoreSlots: 256},
		answers:  map[uint64]*pb.Answer{}, holdings: map[uint64]*pb.Holding{},
	}
}

func (w *world) must(err error) {
	w.Helper()
	require.NoError(w, err)
}

// allocate returns nodes in 64 racks, with room for so many bundles.
func (w *world) allocate(allocation string, count int, room float64) (nodes []*node) {
	for i := range count {
		name := fmt.Sprintf("%s%05d", allocation, i)
		hello := &pb.Hello{
			Name: name, Domain: fmt.Sprint(allocation, "-rack", i*64/count), Allocation: allocation, Incarnation: 1, Settings: w.settings,
			ControlAddress: name + ":1", DataAddress: name + ":2", Room: int64(room * bundleBytes), Tethered: true,
		}
		up := &pb.Up{Hello: hello, Report: &pb.Report{Usage: &pb.Usage{KeeperRoom: hello.Room}}}
		nodes = append(nodes, &node{up: up, records: map[uint64]*pb.Record{}, began: map[uint64]int{}})
	}
	return nodes
}

// claim starts an epoch of these nodes, and returns its catalog.
func (w *world) claim(nodes []*node) catalog.Catalog {
	w.nodes = nodes
	for watcher := (&epoch.Watcher{Store: w.store, Hello: nodes[0].up.Hello, Rand: w.random}); ; w.now = w.now.Add(time.Minute) {
		view, err := watcher.Look(w.Context(), w.now)
		if w.must(err); view.Claimed.State != nil {
			return view.Claimed
		}
	}
}

// lead starts a term, to which the allocation's nodes and any donors connect at once.
func (w *world) lead(cat catalog.Catalog, donors ...*node) {
	w.term++
	w.cat, w.sessions, w.status, w.voters = cat, nil, nil, nil
	w.intake += timed(func() {
		w.leader = coordinator.New(coordinator.Config{Hello: w.nodes[0].up.Hello, Term: w.term, Nonce: w.term}, cat, w.now)
	})
	w.connect(slices.Concat(w.nodes, donors), false)
	w.until("the nodes have gathered", func() bool { return w.status != nil && !w.status.Gathering && w.status.Waiting == "" })
}

func (w *world) connect(nodes []*node, successors bool) {
	for _, n := range nodes {
		w.sessions = append(w.sessions, n)
		n.session, n.reporter, n.orders, n.began = uint64(len(w.sessions)), changes.Reporter{}, nil, map[uint64]int{}
		first := n.message()
		if first.Hello, first.Successor = n.up.Hello, successors; n.up.Hello.Allocation != w.cat.Stored.Allocation {
			first.Inherited = slices.Collect(maps.Values(n.records))
		}
		w.intake += timed(func() { w.leader.Connect(n.session, first, w.now) })
	}
}

// ask returns the number under which the answer will come.
func (w *world) ask(command *pb.Command) uint64 {
	w.requests++
	w.intake += timed(func() { w.leader.Command(w.requests, command) })
	return w.requests
}

func (w *world) do(command *pb.Command) *pb.Answer {
	w.Helper()
	request := w.ask(command)
	w.until(command.Verb.String()+" is answered", func() bool { return w.answers[request] != nil })
	return w.answers[request]
}

func (w *world) until(what string, done func() bool) {
	w.Helper()
	for began := w.now; !done(); w.step() {
		require.Less(w, w.now.Sub(began), 10*time.Minute, "waited in vain until %s", what)
	}
}

func (w *world) pass(d time.Duration) {
	end := w.now.Add(d)
	w.until("the time is up", func() bool { return !w.now.Before(end) })
}

func (w *world) step() {
	w.steps, w.now = w.steps+1, w.now.Add(time.Second/stepsPerSecond)
	if w.steps%stepsPerSecond == 0 {
		w.beat()
	}
	ups := map[uint64]*pb.Up{}
	for _, n := range w.sessions {
		if w.work(n); n.news && n.session != 0 {
			ups[n.session] = n.message()
		}
	}
	w.intake += timed(func() {
		for session := range uint64(len(w.sessions)) {
			if up := ups[session+1]; up != nil {
				w.leader.Report(session+1, up, w.now)
			}
		}
	})
	for again := true; again; {
		var out coordinator.Output
		took := timed(func() { out = w.leader.Step(w.now); w.seat() })
		if took > budget && testing.Verbose() {
			w.Logf("step %d took %v, with %d entries and %d orders", w.steps, took, len(out.Entries), len(out.Downs))
		}
		w.meter = meter{longestStep: max(w.longestStep, took), longestIntake: max(w.longestIntake, w.intake)}
		w.release(out)
		again = out.Again
	}
}

func (w *world) beat() {
	if w.leader.Beat(); !w.unattended {
		w.ask(&pb.Command{Verb: pb.Command_STATUS, Brief: true, Supervising: true, Launcher: &pb.Launcher{Name: "launcher"}})
	}
	if w.everySecond != nil {
		w.everySecond()
	}
}

func (w *world) seat() {
	same := func(a, b *pb.Voter) bool { return a.Name == b.Name }
	if wanted := w.leader.WantedVoters(); wanted != nil && !slices.EqualFunc(wanted, w.voters, same) {
		w.voters = wanted
	}
	w.leader.SetVoters(w.voters)
}

func (w *world) release(out coordinator.Output) {
	for _, down := range out.Downs {
		w.sessions[down.Session-1].obey(down.Message)
	}
	for request, answer := range out.Answers {
		if answer.Status != nil {
			w.status, answer.Status = answer.Status, nil
		}
		w.answers[request] = answer
	}
	for _, job := range out.Jobs {
		if _, patrol := job.(*storejob.Patrol); !patrol { // which would miss the files of made-up pins
			err := storejob.Run(w.Context(), w.store, w.leader.Stored(), job)
			w.intake += timed(func() { w.leader.Finish(job, err, w.now) })
		}
	}
}
