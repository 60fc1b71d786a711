package sim

import (
	"cmp"
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/format/pb"
)

// hazard is what the allocations of a seed meet as they end.
type hazard int

const (
	noHazard  hazard = iota
	oneLoss          // a node or a domain is destroyed, so nothing that the end waits for may be lost
	anyFaults        // as in a chain, with the loss of the store and the end of the time
	hazards
)

// ending has allocations follow each other through the store. Each shrinks as it ends.
type ending struct {
	*chain
	hazard                hazard
	stopsAt               time.Time
	drain, shrink         request
	shrinkIsOver          bool
	recovers              bool
	struck, struckKeepers bool     // the second once the other nodes had gone
	awaited               []*fact  // by the end in hand
	stored                []uint64 // as it began

	shrunk, refused int
}

func newEnding(seed uint64, log func(string)) *ending {
	e := &ending{chain: &chain{cold: true}, hazard: hazard(seed % uint64(hazards))}
	newWorld(seed, log, func(w *world) {
		e.w, w.chain, w.ending, w.twist, w.nodes = w, e.chain, e, plain, nil
		racks, perRack, diskless, rows := 2+w.rand.IntN(4), 2+w.rand.IntN(3), w.rand.IntN(5) == 0, w.rand.IntN(3) == 0
		for i := range racks * perRack {
			n := &node{name: fmt.Sprint("node", i), domain: fmt.Sprint("rack", i%racks), diskless: diskless, disk: w.newDisk()}
			if rows {
				n.row = fmt.Sprint("row", i%racks%2)
			}
			w.nodes = append(w.nodes, n)
		}
		w.size = len(w.nodes) - w.rand.IntN(3)
		for _, n := range w.nodes {
			n.keeperRoom = []int64{1 << 40, 1 << 40, int64(4+w.rand.IntN(2*w.size)) * stateBytes}[seed/uint64(hazards)%3]
		}
		w.drainOdds, w.taskTicks = 10+w.rand.IntN(20), 2+w.rand.IntN(4)
		w.settings.AttemptDeadlineMs, w.settings.Nodes, w.settings.StoreSlots = 120_000, uint32(len(w.nodes)), 3
	})
	return e
}

func (e *ending) begin() {
	w := e.w
	e.made++
	a := &allocation{name: fmt.Sprint("job", e.made), settings: w.settings, stage: running}
	w.logf("%s begins", a.name)
	for _, n := range w.nodes {
		if n.allocation = a; w.rand.IntN(4) == 0 && e.made > 1 && w.ledger().Floor != 0 {
			w.wipe(n)
		}
		w.start(n)
	}
	w.excuse()
	w.allocation, e.allocations = a.name, []*allocation{a}
	*e = ending{chain: e.chain, hazard: e.hazard, shrunk: e.shrunk, refused: e.refused}
}

func (e *ending) play() {
	w := e.w
	defer func() {
		for _, n := range w.nodes {
			w.kill(n)
		}
	}()
	for began := w.now; w.violation == "" && (e.made < 2 || len(e.allocations) > 0); {
		if len(e.allocations) == 0 {
			e.begin()
			began = w.now
		}
		if e.supervise(e.allocations[0]); !e.strikeAt.IsZero() && w.now.After(e.strikeAt) && len(e.allocations) > 0 {
			e.strikeAt = time.Time{}
			e.strike()
		}
		if w.step(); w.now.Sub(began) > 10*healTime {
			w.violate("the allocation has not come to its end")
		}
	}
}

func (e *ending) supervise(a *allocation) {
	w := e.w
	unanswered := func(r request) bool { return r.command != nil && r.leader.node.leader == r.leader }
	saved := func(f *fact) bool { return f.allocation == a.name && !f.saved.IsZero() }
	switch {
	case a.stage == running && (len(w.runs) == 0 || w.runs[len(w.runs)-1].allocation != a):
		w.launch()
	case a.stage == running && e.stopsAt.IsZero():
		if slices.ContainsFunc(w.facts, saved) {
			e.stopsAt = w.now.Add(time.Duration(w.rand.IntN(4000)) * time.Millisecond)
		}
	case a.stage == running && w.now.After(e.stopsAt):
		w.logf("%s stops", a.name)
		a.stage, w.runs[len(w.runs)-1].broken = stopping, true
	case a.stage == stopping && !slices.ContainsFunc(w.nodes, func(n *node) bool { return len(n.parts) > 0 }):
		a.stage, e.awaited = ceding, e.bound()
		for _, d := range w.ledger().Durable {
			e.stored = append(e.stored, d.Id)
		}
		e.strikeSoon()
	case a.stage != ceding, w.rand.IntN(4) > 0:
	case !unanswered(e.drain) && e.recovers:
		e.ask(a, &pb.Command{Verb: pb.Command_RECOVER})
		e.drain, e.recovers = a.asked, false
	case !unanswered(e.drain):
		e.ask(a, &pb.Command{Verb: pb.Command_DRAIN, Wait: true})
		e.drain = a.asked
	case !unanswered(e.shrink) && !e.shrinkIsOver:
		e.ask(a, &pb.Command{Verb: pb.Command_SHRINK, Shrink: &pb.Shrink{Wanted: 1 + w.rand.Uint32N(4), Most: uint32(len(w.nodes) * 2 / 3), Stay: []string{"node0"}, Grows: true}})
		e.shrink = a.asked
	}
	a.asked = request{}
}

// bound returns what the end waits for: the newest checkpoint, and the pins.
func (e *ending) bound() (facts []*fact) {
	for _, f := range slices.Backward(e.w.facts) {
		if (len(facts) == 0 || f.pinned) && !f.saved.IsZero() && !f.excused && !f.passed && f.allocation == e.w.allocation {
			facts = append(facts, f)
		}
	}
	return facts
}

// strikeSoon often has a fault follow closely, so that each stage meets each.
func (e *ending) strikeSoon() {
	if e.hazard != noHazard && e.strikeAt.IsZero() && e.w.rand.IntN(3) == 0 {
		e.strikeAt = e.w.now.Add(time.Duration(e.w.rand.ExpFloat64() * float64(300*time.Millisecond)))
	}
}

func (e *ending) strike() {
	w := e.w
	if e.hazard == anyFaults {
		e.chain.strike()
		return
	} else if e.struck || e.allocations[0].stage != ceding {
		return
	}
	own := e.nodesOf(e.allocations[0])
	keepers := slices.DeleteFunc(slices.Clone(own), func(n *node) bool { return !n.down.GetOrders().GetKeeper() })
	if len(keepers) > 0 && w.rand.IntN(4) > 0 {
		own = keepers
	}
	victim, kind := own[w.rand.IntN(len(own))], w.rand.IntN(3)
	for _, n := range e.nodesOf(e.allocations[0]) {
		if []bool{n == victim, n.leader != nil, cmp.Or(n.row, n.domain) == cmp.Or(victim.row, victim.domain)}[kind] {
			cutPower(w, n)
			w.wipe(n)
			n.allocation = nil
		}
	}
	e.struck, e.struckKeepers = true, len(w.ledger().Roster) < len(w.nodes)
	w.excuse()
}

func (e *ending) hearAnswers(answers map[uint64]*pb.Answer) {
	w := e.w
	if len(e.allocations) == 0 {
		return
	}
	if answer := answers[e.shrink.id]; answer != nil {
		w.logf("answer to SHRINK: %s", answer.Error)
		if e.shrink, e.shrinkIsOver = (request{}), true; answer.Error == "" {
			e.giveBack(answer.Status)
		} else {
			e.refused++
		}
	}
	if answer, r := answers[e.drain.id], e.drain; answer != nil {
		w.logf("answer to %v: %s", r.command.Verb, answer.Error)
		checkAnswer(w, r, answer)
		switch e.drain = (request{}); {
		case r.command.Verb == pb.Command_RECOVER:
		case answer.Error != "" && !r.leader.group.cat.Active && e.hazard == oneLoss && e.struckKeepers:
			w.violate("one loss has left too few keepers to go on")
		case answer.Error != "" && !r.leader.group.cat.Active:
			e.recovers = e.hazard == oneLoss // a launcher goes on with the nodes that are left
		default:
			e.checkEnd()
			w.undo = append(w.undo, timed{w.now, func() {
				if len(e.allocations) > 0 {
					e.end(e.allocations[0])
				}
			}})
			e.allocations[0].stage = donating
		}
	}
}

// giveBack does what Slurm would with the nodes that are no keepers.
func (e *ending) giveBack(status *pb.Status) {
	w, keepers := e.w, status.Keepers.GetNodes()
	e.shrunk++
	if stored := w.ledger(); stored.Epoch == status.Epoch && slices.ContainsFunc(stored.Roster, func(m *pb.Member) bool { return !slices.Contains(keepers, m.Name) }) {
		w.violate("the allocation was told to shrink, though the store log lists other nodes than %v", keepers)
	}
	a := e.allocations[0]
	w.undo = append(w.undo, timed{w.now, func() {
		for _, n := range e.nodesOf(a) {
			if !slices.Contains(keepers, n.name) {
				cutPower(w, n)
				n.allocation = nil
			}
		}
		w.amnesia, w.swapped = w.now, true
		w.excuse()
		e.strikeSoon()
	}})
}

// checkEnd requires that one loss, whenever it came, has cost the store nothing.
func (e *ending) checkEnd() {
	stored := e.w.ledger()
	for _, f := range e.awaited {
		listed := slices.ContainsFunc(stored.Durable, func(d *pb.DurableEntry) bool { return d.Id == f.id })
		if e.hazard != anyFaults && !listed && (f.pinned || stored.Floor < f.id) {
			e.w.violate("the allocation has ended without checkpoint %d (pinned: %v) in the store", f.id, f.pinned)
		}
	}
}

// checkKeepers holds the release of the leavers to what their leader knew of the keepers.
func (e *ending) checkKeepers(l *leader, chosen *pb.Keepers) {
	w, cat := e.w, l.group.cat
	if e.strikeSoon(); chosen.Released == 0 {
		return
	}
	apart := func(test func(*pb.Up) bool) bool {
		onKeeper := func(up *pb.Up) bool {
			return test(up) && slices.ContainsFunc(chosen.Names, func(name string) bool { return l.heard[w.node(name)] == up })
		}
		return l.domains(onKeeper) >= 2 && (l.rows(onKeeper) >= 2 || len(chosen.Zones) == 0)
	}
	for _, f := range w.facts {
		k := cat.Find(f.id)
		if k == nil || catalog.Secure(k) || f.expired || !slices.Contains(w.needing(f.call.bundles[0]), f) || !w.counts(l, k) && !slices.Contains(e.awaited, f) {
			continue
		}
		strays := func(b *pb.Bundle) bool { return l.domains(holds(b, false)) > 0 && !apart(owns(b)) }
		if !k.Durable() && !apart(keeps(f.id)) || slices.ContainsFunc(f.record.Bundles, strays) {
			w.violate("nodes were let go, though checkpoint %d (pinned: %v) is neither durable nor in two domains of keepers", f.id, f.pinned)
		}
	}
	inRack := map[string]int{}
	for _, name := range chosen.Names {
		if inRack[w.node(name).domain]++; 2*inRack[w.node(name).domain] > len(chosen.Names) {
			w.violate("nodes were let go, though one rack has most of the keepers")
		}
	}
	if slices.ContainsFunc(l.voters, func(v *pb.Voter) bool { return !slices.Contains(chosen.Names, v.Name) }) {
		w.violate("nodes were let go, though one of them votes")
	}
}

// checkFetch requires that, with no faults, keepers fetch only what the store lacks, within their room, and no copy too many.
func (e *ending) checkFetch(n *node, bundle uint64) {
	w := e.w
	if e.hazard != noHazard || !n.down.Orders.Keeper {
		return
	}
	others := slices.DeleteFunc(slices.Clone(w.nodes), func(m *node) bool {
		return m == n || m.copies[bundle].bundle == nil || !m.up || !m.down.GetOrders().GetKeeper()
	})
	switch {
	case len(others) >= int(w.settings.Copies) && slices.ContainsFunc(others, func(m *node) bool { return m.row == "" || m.row != others[0].row }):
		w.violate("%s has fetched a bundle that %d keepers have already", n.name, len(others))
	case !slices.ContainsFunc(w.facts, func(f *fact) bool {
		return f.call == w.callOf[bundle] && (f.pinned || !slices.Contains(e.stored, f.id))
	}):
		w.violate("%s has fetched a bundle of call %d, which the store has", n.name, w.callOf[bundle].seq)
	case int64(len(n.copies))*stateBytes > n.keeperRoom:
		w.violate("%s has fetched more than it has room for", n.name)
	}
}

// checkLeaver requires that a node goes only once the store log has dropped it.
func (e *ending) checkLeaver(n *node) {
	if stored := e.w.ledger(); stored.Epoch == n.epoch && slices.ContainsFunc(stored.Roster, func(m *pb.Member) bool { return m.Name == n.name }) {
		e.w.violate("%s was released, though the store log lists it", n.name)
	}
	cutPower(e.w, n)
	n.allocation, e.w.amnesia, e.w.swapped = nil, e.w.now, true
	e.w.excuse()
}

func TestShrinkingLosesNothing(t *testing.T) {
	if *seed != 0 {
		e := newEnding(*seed, func(line string) { t.Log(line) })
		e.play()
		require.Empty(t, e.w.violation)
		return
	}
	var shrunk, refused atomic.Int64
	var all errgroup.Group
	all.SetLimit(runtime.GOMAXPROCS(0))
	for s := *from; s < *from+*seeds/2; s++ {
		all.Go(func() error {
			e := newEnding(s, nil)
			if e.play(); e.w.violation != "" {
				t.Errorf("seed %d %s", s, e.w.violation)
			}
			shrunk.Add(int64(e.shrunk))
			refused.Add(int64(e.refused))
			return nil
		})
	}
	require.NoError(t, all.Wait())
	t.Logf("%d allocations shrank, and %d were refused", shrunk.Load(), refused.Load())
	require.Greater(t, shrunk.Load(), int64(*seeds/4))
}
