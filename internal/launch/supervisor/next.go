package supervisor

import (
	"slices"
	"time"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/facts"
)

// sizer.next alone chooses a launch's nodes and size. Whatever else would know what a relaunch can cure asks it.

// grade ranks the nodes. A node gives up its slot only to a spare of a better one.
type grade int

const (
	well     grade = iota
	ailing         // it slows the job: the leader calls it sick, or it is evicted as slow
	suspect        // it is evicted for a failure that may have had another cause
	hopeless       // the job does better with fewer nodes than with this one
	gone           // it is dead
)

// terms qualify a choice. Their zero value has any live node serve.
type terms struct {
	barred        grade            // if set, no spare of this grade or a worse one joins
	suppose       map[string]grade // in place of these nodes' own
	sameSize      bool
	returnWait    time.Duration // for which a node that has gone down keeps the size as it is
	ranksMustStay bool
}

// choice is the layout of a launch, and how it differs from the last.
type choice struct {
	layout
	usable int // the nodes that it could have had, if its size is new
	swaps  []swap
	moved  []string // the nodes that have a new slot for those swaps
}

// next returns the layout of a launch that would begin now. It changes nothing.
func (z *sizer) next(status *pb.Status, t terms) choice {
	c := choice{layout: *z.layout}
	c.slots = slices.Clone(c.slots)
	if z.sizes != nil && !t.sameSize {
		c.usable = z.resize(&c.layout, status, t)
	}
	c.swaps, c.moved = c.replace(status, t)
	return c
}

// wouldDrop reports whether the next launch would be without all these nodes, if they had this grade.
func (z *sizer) wouldDrop(status *pb.Status, names []string, as grade, t terms) bool {
	t.suppose = map[string]grade{}
	for _, name := range names {
		t.suppose[name] = as
	}
	return status != nil && !slices.ContainsFunc(z.next(status, t).slots, func(name string) bool { return t.suppose[name] == as })
}

// settle gives the job the layout of its next launch. It returns the nodes that have new ranks.
func (z *sizer) settle(status *pb.Status, t terms, out *Decision) (newcomers []string) {
	c, ranks := z.next(status, t), z.layout.Ranks
	*z.layout, newcomers = c.layout, c.slots
	switch {
	case c.Ranks == ranks:
		newcomers = c.moved
	case c.Ranks > ranks:
		out.say("resize", "growing from %d ranks to %d", ranks, c.Ranks)
	case status.BoundSize != 0:
		out.say("resize", "going on with %d ranks, since the checkpoint fits no other number", c.Ranks)
	default:
		out.say("resize", "going on with %d ranks in place of %d, the largest size that %d nodes can have", c.Ranks, ranks, c.usable)
	}
	for _, swap := range c.swaps {
		out.say("spare", "%s takes the place of %s", swap.spare, swap.gone)
	}
	if len(c.moved) > len(c.swaps) {
		out.say("spare", "the nodes must stay in order, so ranks move to %s", facts.List(c.moved))
	}
	return newcomers
}

func (l *layout) grade(name string, n *pb.NodeStatus, t terms) grade {
	g, supposed := t.suppose[name]
	switch {
	case l.dead(n):
		return gone
	case supposed:
		return g
	case n.Sick != "":
		return max(ailing, l.evicted[name])
	}
	return well
}

// sparesBetter returns the live nodes that have no slot, and a better grade than this, the best first.
func (l *layout) sparesBetter(than grade, nodes map[string]*pb.NodeStatus, t terms) []string {
	if t.barred != well {
		than = min(than, t.barred)
	}
	taken := make(map[string]bool, len(l.slots))
	for _, name := range l.slots {
		taken[name] = true
	}
	spares := slices.DeleteFunc(slices.Clone(l.pool(nodes)), func(name string) bool {
		return taken[name] || !nodes[name].GetUp() || l.grade(name, nodes[name], t) >= than
	})
	slices.SortStableFunc(spares, func(a, b string) int { return int(l.grade(a, nodes[a], t) - l.grade(b, nodes[b], t)) })
	return spares
}

// sparesFor returns those that could take one node's slot.
func (l *layout) sparesFor(node string, spares []string) []string {
	return slices.DeleteFunc(slices.Clone(spares), func(name string) bool { return l.Components[name] != l.Components[node] })
}
