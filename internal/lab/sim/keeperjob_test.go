package sim

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/facts"
)

// smallJob is an allocation of a chain that has only keepers.
type smallJob struct {
	holds   time.Time // since when it has had the job
	wakes   time.Time // its launcher, which may have stalled just then
	ends    time.Time // its time limit
	attends bool      // its launcher knows that it has the job
	ample   bool      // its nodes have room for anything
}

// allocateKeepers starts a few that may be in one domain, or too small, or short of time.
func (c *chain) allocateKeepers(from string) {
	w, free := c.w, c.nodesOf(nil)
	count := 2 + w.rand.IntN(3)
	if len(free) < count {
		return
	}
	c.made++
	a := &allocation{name: fmt.Sprint("keepers", c.made), from: from, settings: proto.CloneOf(w.settings), keepers: &smallJob{ample: w.rand.IntN(8) > 0}}
	if !c.calm && w.rand.IntN(3) == 0 {
		a.keepers.ends = w.now.Add(time.Duration(w.rand.ExpFloat64() * float64(10*time.Second)))
	}
	a.settings.Nodes, c.allocations = uint32(count), append(c.allocations, a)
	w.logf("%s begins with %d nodes, to follow %q", a.name, count, from)
	for _, i := range w.rand.Perm(len(free))[:count] {
		if free[i].allocation, free[i].keeperRoom = a, stateBytes/4; a.keepers.ample {
			free[i].keeperRoom = 1 << 40
		}
		w.start(free[i])
	}
}

// withKeepers reports whether they have the job.
func (c *chain) withKeepers(holder string) bool {
	return slices.ContainsFunc(c.allocations, func(a *allocation) bool { return a.name == holder && a.keepers != nil })
}

// superviseKeepers does what their launcher does otherwise than a model's, and reports whether that was all for this step.
func (c *chain) superviseKeepers(a *allocation, stored *pb.Ledger) bool {
	w, k := c.w, a.keepers
	holds := stored.Allocation == a.name
	if holds && k.holds.IsZero() {
		checkKeepersTakeOver(c, a, stored)
		k.holds, k.wakes = w.now, w.now.Add(time.Duration(w.rand.IntN(2)*w.rand.IntN(6))*time.Second)
		c.kept++
		loseKeepersRow(c, a)
	}
	orphaned := a.stage == offering && !holds && !slices.ContainsFunc(c.allocations, func(other *allocation) bool { return other.name == a.from })
	switch {
	case orphaned && !slices.Contains(stored.Handover.GetDonors(), a.name) && w.rand.IntN(100) == 0, !k.ends.IsZero() && w.now.After(k.ends):
		c.end(a)
	case a.stage != running || !holds || stored.Epoch > a.epoch:
		return false
	case c.calm && stored.Handover != nil && w.now.Sub(k.holds) > healTime:
		w.violate("the keepers of %s have not released the large job, with no faults", a.name)
	case a.asked.command != nil && a.asked.leader.node.leader == a.asked.leader, w.rand.IntN(4) > 0, w.now.Before(k.wakes):
	default:
		c.ask(a, &pb.Command{Verb: []pb.Command_Verb{pb.Command_STATUS, pb.Command_DRAIN}[w.rand.IntN(2)], Brief: true, Supervising: true})
		k.attends = true
	}
	return true
}

// hearAsKeepers has them leave once drained, unless another allocation is there.
func (c *chain) hearAsKeepers(a *allocation, status *pb.Status) {
	drained := facts.HeldBy(status, a.name) && facts.Tells(status) && status.Handover == nil && !facts.Undrained(status)
	if drained && len(status.Successors) == 0 && a.stage == running && len(c.allocations) == 1 {
		a.stage = leaving
	}
}

// leaveAsKeepers requires that, with no faults, the store has the last checkpoint and the pins. Any other may go, as at the end of any allocation.
func (c *chain) leaveAsKeepers(a *allocation) {
	w, stored := c.w, c.w.ledger()
	for _, f := range w.facts {
		listed := slices.ContainsFunc(stored.Durable, func(d *pb.DurableEntry) bool { return d.Id == f.id })
		if c.calm && !f.saved.IsZero() && !f.expired && !listed && (f.pinned || stored.Floor < f.id) {
			w.violate("the keepers have left without checkpoint %d (pinned: %v) in the store", f.id, f.pinned)
		}
		f.expired = f.expired || !listed
	}
	c.end(a)
	if stored.Allocation == a.name && stored.Handover == nil {
		_ = ledger.EndLease(context.Background(), &storeClient{w: w}, stored) // as in their launcher, it only saves time
	}
	c.drained++
}

// checkKeepersAttend requires that the large job is released only to keepers whose launcher would not end them.
func checkKeepersAttend(c *chain, holder string) {
	if slices.ContainsFunc(c.allocations, func(a *allocation) bool { return a.name == holder && a.keepers != nil && !a.keepers.attends }) {
		c.w.violate("the donors were released before the launcher of %s knew that it has the job", holder)
	}
}

// checkKeepersTakeOver requires that keepers get only a job that was offered to them, and that they could hold in two domains.
func checkKeepersTakeOver(c *chain, a *allocation, stored *pb.Ledger) {
	domains := map[string]bool{}
	for _, n := range c.nodesOf(a) {
		domains[n.domain] = true
	}
	checkKeepersRows(c, a)
	switch {
	case stored.Handover.GetUnasked():
		c.w.violate("%s has claimed a job that it was not given", a.name)
	case len(domains) < 2 || !a.keepers.ample && c.calm && stored.Job != "":
		c.w.violate("the job has gone to %s, which cannot hold it in two domains", a.name)
	}
}

func newChainWithKeepers(seed uint64, log func(string)) *chain {
	c := newChain(seed, log)
	c.smallJobs = true
	return c
}

func TestSmallJobsOfKeepersLoseNothing(t *testing.T) {
	if *seed != 0 {
		c := newChainWithKeepers(*seed, func(line string) { t.Log(line) })
		c.play()
		require.Empty(t, c.w.violation)
		return
	}
	var kept, drained, takenBack atomic.Int64
	var all errgroup.Group
	all.SetLimit(runtime.GOMAXPROCS(0))
	for s := *from; s < *from+*seeds/2; s++ {
		all.Go(func() error {
			c := newChainWithKeepers(s, nil)
			if c.play(); c.w.violation != "" {
				t.Errorf("seed %d %s", s, c.w.violation)
			}
			kept.Add(int64(c.kept))
			drained.Add(int64(c.drained))
			takenBack.Add(int64(c.takenBack))
			return nil
		})
	}
	require.NoError(t, all.Wait())
	t.Logf("keepers got the job %d times and left it drained %d times, and %d times it was taken back", kept.Load(), drained.Load(), takenBack.Load())
	require.Greater(t, kept.Load(), int64(*seeds/4))
}
