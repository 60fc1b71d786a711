package sim

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/format/pb"
)

// followCache is called before the node drops its copies. It draws on no random number: a bundle's ID says whether it finds room, and whether it rots.
func followCache(n *node, orders *pb.Orders) {
	named := orders.Cached
	if named == nil {
		return
	}
	wanted := func(c bundleCopy) bool { return c.run == named.Run && c.seq == named.Seq }
	maps.DeleteFunc(n.cached, func(_ uint64, c bundleCopy) bool { return !wanted(c) })
	for _, id := range orders.Drop {
		if c, has := n.copies[id]; has && wanted(c) && !lent(n, c) && !c.heir && !cacheFails(id, 7) {
			c.corrupt = c.corrupt || cacheFails(id, 11)
			n.cached[id] = c
		}
	}
}

func cacheFails(bundle, odds uint64) bool { return bundle%odds == 0 }

func readCaches(w *world, n *node, source *pb.Source) *bundleCopy {
	for _, p := range source.Cachers {
		cacher := w.node(p.Name)
		if c, has := cacher.cached[source.Bundle.Id]; has && !c.corrupt && w.linked(n, cacher) {
			return &c
		}
	}
	return nil
}

// probes says whether a rank asks for the step before it restores. In most runs none does.
func (p *part) probes() bool {
	return p.rank == 0 && p.run.launched.UnixMilli()/tick.Milliseconds()%3 == 0
}

func (p *part) sayWhetherTold(round *pb.RoundReport) {
	if round.Untold = 1; p.probes() {
		round.Told, round.Untold = 1, 0
	}
}

func checkOvertaken(w *world, p *part, choice *pb.Choice) {
	if errcode.Code(choice.ErrorCode) == errcode.Overtaken && slices.ContainsFunc(p.run.parts, (*part).probes) {
		w.violate("%s was to go on with another checkpoint, though a rank had been told of %d", p.run.id, choice.Id)
	}
}

// outage is a job on twelve nodes whose drains take many checkpoints' time, and that loses a third of them.
type outage struct {
	*world
	t       *testing.T
	seed    uint64
	victims []*node
	durable *fact
}

func newOutage(t *testing.T, seed uint64) *outage {
	w := newWorld(seed, nil, func(w *world) {
		w.twist, w.nodes, w.size, w.taskTicks, w.drainOdds, w.settings.Keep, w.settings.Copies, w.settings.Nodes = plain, nil, 7, 5, 20, 2, 2, 0
		for i := range 12 {
			w.nodes = append(w.nodes, &node{name: "node" + string(rune('a'+i)), domain: "rack" + string(rune('a'+i/2)), disk: w.newDisk()})
		}
	})
	o := &outage{world: w, t: t, seed: seed}
	stepUntil(o, "a durable checkpoint that has left the nodes", func() bool {
		o.durable = w.fact(w.ledger().Floor)
		return o.durable != nil && !slices.ContainsFunc(o.durable.call.bundles, w.heldGood)
	})
	w.drainOdds = 1 << 20
	newest := w.facts[len(w.facts)-1].call.bundles[0]
	holders := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n.copies[newest].bundle == nil })
	for _, n := range w.nodes {
		if slices.ContainsFunc(holders[:min(2, len(holders))], func(h *node) bool { return h.domain == n.domain }) {
			o.victims = append(o.victims, n)
		}
	}
	return o
}

// eachOutage ends each world before the next. One that was left standing would find its store's calls hung, by the real clock.
func eachOutage(t *testing.T, seeds uint64, play func(o *outage, seed uint64)) {
	for seed := range seeds {
		o := newOutage(t, seed)
		play(o, seed)
		for _, n := range o.nodes {
			o.kill(n)
		}
	}
}

func stepUntil(o *outage, what string, done func() bool) {
	for end := o.now.Add(10 * time.Minute); !done(); o.step() {
		require.Empty(o.t, o.violation, "seed %d", o.seed)
		require.True(o.t, o.now.Before(end), "seed %d never has %s", o.seed, what)
	}
}

func cutThird(o *outage, wipe bool, nodes ...*node) {
	for _, n := range nodes {
		held := n.copies
		if cutPower(o.world, n); wipe {
			o.amnesia = o.now
			o.wipe(n)
			for id := range held {
				o.harmed[id] = true
			}
		}
	}
	o.runs[len(o.runs)-1].broken = true
	o.excuse()
}

// chosenRun returns the latest run once all of its ranks have heard its choice, or nil.
func chosenRun(o *outage) *run {
	r := o.runs[len(o.runs)-1]
	if r.broken || slices.ContainsFunc(r.parts, func(p *part) bool { return p.round == nil || p.choice.GetId() == 0 }) {
		return nil
	}
	return r
}

func resumedRun(o *outage) *run {
	stepUntil(o, "a restore", func() bool { r := o.runs[len(o.runs)-1]; return !r.broken && r.base != 0 })
	return o.runs[len(o.runs)-1]
}

func TestAThirdOfTheNodesAreLostAndOnlyTheirShareIsReadFromTheStore(t *testing.T) {
	t.Parallel()
	fallBacks := 0
	eachOutage(t, 12, func(o *outage, seed uint64) {
		cutThird(o, seed%2 == 0, o.victims...)
		o.storeReads = nil
		if seed%3 == 0 { // and another during the restore
			stepUntil(o, "a choice", func() bool {
				r := o.runs[len(o.runs)-1]
				return !r.broken && r.parts[0].choice.GetId() != 0 || !r.broken && r.base != 0
			})
			cutThird(o, true, o.nodes[slices.IndexFunc(o.nodes, func(n *node) bool { return n.up && n.leader == nil })])
		}
		if resumedRun(o).base == o.durable.id {
			fallBacks++
		}
		for _, bundle := range o.storeReads {
			i := slices.IndexFunc(o.durable.record.Bundles, func(b *pb.Bundle) bool { return b.Id == bundle })
			if i < 0 || cacheFails(bundle, 7) || cacheFails(bundle, 11) {
				continue
			}
			for _, name := range o.durable.record.Bundles[i].Holders[:2] { // any other has dropped its copy as one too many
				require.False(t, o.node(name).up, "seed %d read a bundle from the store, though %s was well", seed, name)
			}
		}
	})
	require.Greater(t, fallBacks, 5)
}

func TestAThirdOfTheNodesComeBackWhileTheStoreIsRead(t *testing.T) {
	t.Parallel()
	overtaken, told := 0, 0
	eachOutage(t, 24, func(o *outage, seed uint64) {
		for _, n := range o.nodes {
			clear(n.cached)
		}
		cutThird(o, false, o.victims...)
		var r *run
		stepUntil(o, "a choice", func() bool {
			r = chosenRun(o)
			return r != nil || o.runs[len(o.runs)-1].base != 0 && !o.runs[len(o.runs)-1].broken
		})
		if r == nil || r.parts[0].choice.Id != o.durable.id {
			return
		}
		o.slowReads = true
		for _, n := range o.victims {
			clear(n.cached)
			o.start(n)
		}
		for range 10 * time.Second / tick {
			o.step()
		}
		o.slowReads = false
		if resumed := resumedRun(o); r.parts[0].probes() {
			told++
			require.Equal(t, o.durable.id, resumed.base, "seed %d", seed)
		} else {
			overtaken++
			require.Greater(t, resumed.base, o.durable.id, "seed %d", seed)
		}
		require.Empty(t, o.violation, "seed %d", seed)
	})
	require.Greater(t, overtaken, 2)
	require.Positive(t, told)
}
