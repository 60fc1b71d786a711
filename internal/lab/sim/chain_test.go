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

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/facts"
)

// One seed in calmEvery has no faults, so that its hand-overs are held to more.
const calmEvery = 5

// One in tightEvery has diskless nodes with little memory.
const tightEvery = 7

// stage is where an allocation's launcher stands.
type stage int

const (
	offering stage = iota
	running
	stopping
	ceding
	donating
	leaving // keepers that have drained
)

// allocation is some of the machine's nodes, with a model of their launcher. That reads the store log even while the store is down,
// and never ends a run that has been replaced.
type allocation struct {
	name, from, to string
	settings       *pb.Settings
	stage          stage
	epoch          uint64 // in which it last had the job
	asked          request
	keepers        *smallJob // nil if it has a model
	afresh         bool      // it does not take over
}

// chain hands the job from allocation to allocation, on a machine so small that nodes come back with their old disks.
type chain struct {
	w           *world
	calm, quiet bool // there are no faults at all, or no more
	cold        bool // each allocation starts from the store
	smallJobs   bool // some are of keepers
	allocations []*allocation
	made        int
	strikeAt    time.Time // zero if no fault is due

	releases, takenBack, kept, drained int
}

func newChain(seed uint64, log func(string), shape ...func(*world)) *chain {
	c := &chain{calm: seed%calmEvery == 0}
	newWorld(seed, log, func(w *world) {
		c.w, w.chain, w.twist = w, c, plain
		for i := range 2 * len(w.nodes) {
			like := w.nodes[i]
			w.nodes = append(w.nodes, &node{name: fmt.Sprint("node", len(w.nodes)), domain: like.domain, diskless: like.diskless, disk: w.newDisk()})
		}
		for _, change := range shape {
			change(w)
		}
		w.drainOdds = 1 + w.rand.IntN(8)
		if seed%tightEvery == 0 {
			tighten(w, seed)
		}
		if c.calm {
			w.settings.AttemptDeadlineMs = 120_000 // the model's drains show no progress
		}
		c.allocate("")
	})
	return c
}

// idle reports whether n is in no allocation.
func (w *world) idle(n *node) bool { return w.chain != nil && n.allocation == nil }

func (c *chain) nodesOf(a *allocation) []*node {
	return slices.DeleteFunc(slices.Clone(c.w.nodes), func(n *node) bool { return n.allocation != a })
}

func (c *chain) allocate(from string) {
	if c.smallJobs && !c.quiet && len(c.allocations) > 0 && !c.withKeepers(from) && c.w.rand.IntN(4) > 0 {
		c.allocateKeepers(from)
		return
	}
	free, count := c.nodesOf(nil), max(c.w.size, len(c.w.nodes)/3-1+c.w.rand.IntN(3))
	if len(free) < count {
		return
	}
	c.made++
	a := &allocation{name: fmt.Sprint("job", c.made), from: from, settings: proto.CloneOf(c.w.settings), afresh: c.smallJobs && len(c.allocations) == 0}
	a.settings.Nodes, c.allocations = uint32(count), append(c.allocations, a)
	c.w.logf("%s begins with %d nodes, to follow %q", a.name, count, from)
	for _, i := range c.w.rand.Perm(len(free))[:count] {
		free[i].allocation = a
		c.w.start(free[i])
	}
}

func (c *chain) end(a *allocation) {
	c.w.logf("%s ends", a.name)
	for _, n := range c.nodesOf(a) {
		cutPower(c.w, n)
		n.allocation = nil
	}
	c.allocations, c.w.amnesia, c.w.swapped = slices.DeleteFunc(c.allocations, func(other *allocation) bool { return other == a }), c.w.now, true
	checkCalmEnd(c.w)
	c.w.excuse()
}

// dead is what an agent can tell from refused connections.
func (w *world) dead(from *node) func(context.Context, uint64, []string) bool {
	return func(_ context.Context, epoch uint64, addresses []string) bool {
		gone := slices.DeleteFunc(slices.Clone(addresses), func(address string) bool {
			n := w.node(address)
			return n.side != from.side || n.frozen || slices.ContainsFunc(w.groups, func(g *group) bool {
				return g.cat.Epoch() == epoch && slices.ContainsFunc(g.voters, func(v *pb.Voter) bool { return w.voter(g, v) == n })
			})
		})
		return 2*len(gone) >= len(addresses)
	}
}

func (c *chain) play() {
	defer func() {
		for _, n := range c.w.nodes {
			c.w.kill(n)
		}
	}()
	for c.w.now.Sub(epochStart) < faultTime && c.w.violation == "" {
		if holder := c.w.ledger().Allocation; holder != "" && c.w.rand.IntN(40*len(c.allocations)*len(c.allocations)+1) == 0 {
			c.allocate(holder)
		}
		if !c.calm && c.w.rand.IntN(200) == 0 {
			c.w.operate()
		}
		c.stepAll()
	}
	for _, u := range c.w.undo {
		u.do()
	}
	c.w.undo, c.quiet = nil, true
	c.w.logf("healed")
	for healed := c.w.now; c.w.violation == "" && !c.atRest(healed); {
		hasModel := func(a *allocation) bool { return a.keepers == nil }
		if len(c.allocations) > 0 && !slices.ContainsFunc(c.allocations, hasModel) && c.w.rand.IntN(200) == 0 { // the next job comes, whatever they still do
			c.allocate(c.w.ledger().Allocation)
		}
		if c.stepAll(); c.w.now.Sub(healed) > 4*healTime {
			c.w.violate("the hand-over has not ended, with a save and a drain, since the faults stopped")
		}
	}
}

// atRest reports whether one allocation has the job, and the store log has forgotten the others.
func (c *chain) atRest(healed time.Time) bool {
	stored := c.w.ledger()
	return len(c.allocations) == 1 && stored.Handover == nil && !slices.ContainsFunc(stored.Roster, (*pb.Member).GetEarlier) &&
		slices.ContainsFunc(c.w.facts, func(f *fact) bool { return !f.durable.IsZero() && f.call.at.After(healed) })
}

func (c *chain) stepAll() {
	stored := c.w.ledger()
	c.w.allocation = stored.Allocation
	if len(c.allocations) == 0 {
		c.allocate(stored.Allocation)
	}
	for _, a := range slices.Clone(c.allocations) {
		c.supervise(a, stored)
	}
	if !c.strikeAt.IsZero() && c.w.now.After(c.strikeAt) {
		c.strikeAt = time.Time{}
		c.strike()
	}
	c.w.step()
}

func (c *chain) supervise(a *allocation, stored *pb.Ledger) {
	holds, listed := stored.Allocation == a.name, slices.Contains(stored.Handover.GetDonors(), a.name)
	switch {
	case a.stage == leaving:
		c.leaveAsKeepers(a)
	case a.keepers != nil && !stored.Vacant && c.superviseKeepers(a, stored):
	case holds && !stored.Vacant && stored.Epoch > a.epoch:
		if a.stage == donating {
			c.takenBack++
		}
		if a.epoch = stored.Epoch; a.stage != running {
			c.enter(a, running)
		}
	case listed && a.stage != donating:
		c.enter(a, donating)
	case !holds && !listed && a.stage != offering && c.w.rand.IntN(20) == 0:
		c.end(a)
	case a.stage == running && a.keepers == nil && len(c.w.runs) > 0 && c.w.runs[len(c.w.runs)-1].allocation != a:
		c.w.launch()
	case a.stage == stopping && !slices.ContainsFunc(c.nodesOf(a), hasRanks):
		c.enter(a, ceding)
	case a.asked.command != nil && a.asked.leader.node.leader == a.asked.leader, c.w.rand.IntN(4) > 0:
	case a.stage == offering:
		c.ask(a, &pb.Command{Verb: pb.Command_TAKE_OVER, From: a.from, To: a.name})
	case a.stage == running && a.keepers == nil:
		c.ask(a, &pb.Command{Verb: pb.Command_STATUS, Brief: true})
	case a.stage == ceding:
		c.ask(a, &pb.Command{Verb: pb.Command_HAND_OVER, From: a.name, To: a.to, Id: a.epoch})
	}
}

func hasRanks(n *node) bool {
	return slices.ContainsFunc(n.parts, func(p *part) bool { return !p.exited })
}

func (c *chain) ask(a *allocation, command *pb.Command) {
	for _, i := range c.w.rand.Perm(len(c.w.nodes)) {
		if l := c.w.nodes[i].leader; l != nil {
			c.w.serial++
			r := request{c.w.serial, command, l, c.w.now}
			a.asked, l.inbox = r, append(l.inbox, func() { l.c.Command(r.id, command) })
			return
		}
	}
}

// hearAnswers takes in those to the launchers' commands.
func (c *chain) hearAnswers(answers map[uint64]*pb.Answer) {
	for _, a := range c.allocations {
		answer, verb := answers[a.asked.id], a.asked.command.GetVerb()
		if answer == nil {
			continue
		}
		if a.asked = (request{}); a.keepers != nil {
			c.hearAsKeepers(a, answer.Status)
		}
		for _, other := range c.allocations {
			if facts.SuccessorNamed(answer.Status, other.name).GetRefusal() != "" && other.stage == offering {
				other.stage = donating                // with nothing to give, so it ends
				c.calm = c.calm && a.to != other.name // the job has outgrown them as it stopped
			}
		}
		switch i := slices.IndexFunc(answer.Status.GetSuccessors(), (*pb.Successor).GetReady); {
		case verb == pb.Command_TAKE_OVER && answer.Error != "" && a.stage == offering:
			a.stage = donating // with nothing to give, so it ends
		case verb == pb.Command_HAND_OVER && answer.Error != "" && a.stage == ceding:
			c.w.logf("%s: %s", a.name, answer.Error)
			c.enter(a, running)
		case i >= 0 && a.keepers != nil && answer.Status.Successors[i].Keepers:
		case i >= 0 && a.stage == running && answer.Status.Allocation == a.name:
			checkOwnNodes(c.w, answer.Status)
			a.to = answer.Status.Successors[i].Allocation
			c.calm = c.calm && !slices.ContainsFunc(c.allocations, func(other *allocation) bool {
				return other.name == a.to && other.keepers != nil && other.stage != offering
			})
			c.enter(a, stopping)
			for _, r := range c.w.runs {
				r.broken = r.broken || r.allocation == a
			}
		}
	}
}

// enter often has a fault follow closely, so that each stage meets each.
func (c *chain) enter(a *allocation, s stage) {
	c.w.logf("%s is %s", a.name, []string{"offering", "running", "stopping", "ceding", "donating"}[s])
	if a.stage = s; !c.calm && !c.quiet && c.w.rand.IntN(3) == 0 {
		c.strikeAt = c.w.now.Add(time.Duration(c.w.rand.ExpFloat64() * float64(time.Second)))
	}
}

// strike kills, freezes or cuts off one side, the leader or a few nodes, or takes the store away.
func (c *chain) strike() {
	if c.quiet || len(c.allocations) == 0 {
		return
	}
	side := c.allocations[c.w.rand.IntN(len(c.allocations))]
	victims, lasts := c.nodesOf(side), time.Duration(c.w.rand.ExpFloat64()*float64(10*time.Second))
	if c.w.rand.IntN(2) == 0 {
		victims = c.w.victims()
	}
	kind, loseStore := c.w.rand.IntN(5), c.w.rand.IntN(2) == 0
	for _, n := range victims {
		switch kind {
		case 0:
			cutPower(c.w, n)
		case 1:
			c.w.logf("freeze %s", n.name)
			n.frozen = n.up
		case 2:
			c.w.logf("cut off %s; from the store too: %v", n.name, loseStore)
			n.side, n.cutFromStore = 1, loseStore
		}
	}
	switch kind {
	case 3:
		c.w.logf("the store goes down")
		c.w.storeDown = true
	case 4:
		c.end(side)
	}
	c.w.excuse()
	c.w.undo = append(c.w.undo, timed{c.w.now.Add(lasts), func() {
		c.w.logf("a fault ends")
		c.w.storeDown = false
		for _, n := range victims {
			n.frozen, n.side, n.cutFromStore = false, 0, false
			c.w.start(n)
		}
	}})
}

// A chain has twice the nodes at work, so this takes half as many seeds.
func TestHandOversLoseNothing(t *testing.T) {
	if *seed != 0 {
		c := newChain(*seed, func(line string) { t.Log(line) })
		c.play()
		require.Empty(t, c.w.violation)
		return
	}
	var releases, takenBack atomic.Int64
	var all errgroup.Group
	all.SetLimit(runtime.GOMAXPROCS(0))
	for s := *from; s < *from+*seeds/2; s++ {
		all.Go(func() error {
			c := newChain(s, nil)
			if c.play(); c.w.violation != "" {
				t.Errorf("seed %d %s", s, c.w.violation)
			}
			releases.Add(int64(c.releases))
			takenBack.Add(int64(c.takenBack))
			return nil
		})
	}
	require.NoError(t, all.Wait())
	t.Logf("%d hand-overs ended, and %d times the job was taken back", releases.Load(), takenBack.Load())
	require.Greater(t, releases.Load(), int64(*seeds/2))
}
