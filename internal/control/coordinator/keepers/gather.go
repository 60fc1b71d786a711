package keepers

import (
	"cmp"
	"slices"
	"time"

	"halyard.example/kedge/internal/base/sizing"
	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/control/coordinator/tasks"
	"halyard.example/kedge/internal/control/placement"
	"halyard.example/kedge/internal/format/pb"
)

// plan is what each keeper is to fetch. It is made anew when a keeper runs out of work, so a slow one holds up only the bundles that it has begun.
type plan struct {
	queues map[*fleet.Node][]item
	needed []*pb.Checkpoint
	placed time.Time // the roles, when it was made
	made   time.Time
	noRoom bool
}

// gather keeps every keeper's link busy, until each needed bundle has its copies.
func (ke *Keepers) gather() {
	needed := ke.needed()
	wanted := func(t *tasks.Task) bool {
		return t.Node.Keeper() && slices.Contains(needed, t.Checkpoint) && (t.Node.Holding(t.Bundle().Id) != nil || ke.lacksCopyOn(t.Node, t.Bundle()))
	}
	for _, t := range ke.fetches() {
		if !wanted(t) {
			ke.tasks.End(t, nil)
		}
	}
	if !slices.ContainsFunc(needed, func(k *pb.Checkpoint) bool { return ke.copies.HealthOf(k).Exposed() > 0 }) {
		ke.plan = plan{}
		return
	}
	idle := func(n *fleet.Node) bool { return len(ke.plan.queues[n]) == 0 && ke.hasTurn(n) }
	outdated := !slices.Equal(needed, ke.plan.needed) || ke.plan.placed != ke.roles.Placed()
	if outdated || ke.term.Since(ke.plan.made) >= ke.fleet.Pace().Heartbeat && slices.ContainsFunc(ke.fleet.Live(), idle) {
		ke.makePlan(needed)
	}
	for _, n := range ke.fleet.Live() {
		for ; len(ke.plan.queues[n]) > 0 && ke.hasTurn(n); ke.plan.queues[n] = ke.plan.queues[n][1:] {
			if it := ke.plan.queues[n][0]; ke.lacksCopyOn(n, it.bundle()) {
				ke.fetch(n, it)
			}
		}
	}
}

// Full reports whether the keepers have gathered all that fits, and that is less than they are to have.
func (ke *Keepers) Full() bool {
	queued := func(n *fleet.Node) bool { return len(ke.plan.queues[n]) > 0 }
	return ke.plan.noRoom && len(ke.fetches()) == 0 && !slices.ContainsFunc(ke.fleet.Live(), queued)
}

func (ke *Keepers) fetch(n *fleet.Node, it item) {
	t := ke.inspector.Fetch(n, it.checkpoint, it.position)
	finish := t.Finish
	t.Repairs, t.Finish = true, func(report *pb.TaskReport) {
		ke.fetched += t.Done()
		finish(report)
	}
}

// moved counts the bytes that keepers have read at this leader's orders, whatever has come of them.
func (ke *Keepers) moved() int64 {
	bytes := ke.fetched
	for _, t := range ke.fetches() {
		bytes += t.Done()
	}
	return bytes
}

// aheadFetches wait on each keeper. Bundles of one size all end together, and its link would idle until the next orders came.
const aheadFetches = 2

func (ke *Keepers) hasTurn(n *fleet.Node) bool {
	return ke.tasks.Rested(n, pb.Task_FETCH, sizing.KeeperFetches+aheadFetches)
}

// lacksCopyOn reports whether what was planned still helps. A keeper that has just come may have brought a copy.
func (ke *Keepers) lacksCopyOn(n *fleet.Node, b *pb.Bundle) bool {
	cover := ke.fleet.Cover()
	for _, h := range ke.copies.OwnHolders(b) {
		if ke.counts(h) {
			cover.Add(h.Node.Place())
		}
	}
	return len(ke.copies.Holders(b)) > 0 && !cover.Suffices() && cover.Helps(n.Place())
}

// makePlan leaves out the keepers that are sick or have lately failed, unless their room is needed.
func (ke *Keepers) makePlan(needed []*pb.Checkpoint) {
	s := ke.stockOf(needed, (*fleet.Node).Keeper)
	nodes := slices.DeleteFunc(slices.Clone(ke.fleet.Live()), ke.doubted)
	to, fits := placement.Shelve(s.parcels, ke.shelvesOf(nodes, s), ke.fleet.CopiesWanted())
	if !fits && len(nodes) < len(ke.fleet.Live()) {
		nodes = ke.fleet.Live()
		to, fits = placement.Shelve(s.parcels, ke.shelvesOf(nodes, s), ke.fleet.CopiesWanted())
	}
	ke.plan = plan{queues: map[*fleet.Node][]item{}, needed: needed, placed: ke.roles.Placed(), made: ke.term.Now(), noRoom: !fits}
	for i, shelves := range to {
		for _, shelf := range shelves {
			ke.plan.queues[nodes[shelf]] = append(ke.plan.queues[nodes[shelf]], s.items[i])
		}
	}
	// IDs are random. In the record's order, all keepers would read from the same few racks at once.
	for _, queue := range ke.plan.queues {
		slices.SortFunc(queue, func(a, b item) int {
			return cmp.Or(slices.Index(needed, a.checkpoint)-slices.Index(needed, b.checkpoint), cmp.Compare(a.bundle().Id, b.bundle().Id))
		})
	}
}

// doubted reports whether other nodes are a better place for copies than n.
func (ke *Keepers) doubted(n *fleet.Node) bool {
	return !ke.fleet.Standing(n).TakesCopies() || n.DiskTrouble() || ke.term.Since(n.LastFailure()) < ke.term.AttemptDeadline()
}
