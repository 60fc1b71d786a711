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
		ke.plan, ke.draft = plan{}, nil
		return
	}
	idle := func(n *fleet.Node) bool { return len(ke.plan.queues[n]) == 0 && ke.hasTurn(n) }
	outdated := !slices.Equal(needed, ke.plan.needed) || ke.plan.placed != ke.roles.Placed()
	due := outdated || ke.draft != nil || ke.term.Since(ke.plan.made) >= ke.fleet.Pace().Heartbeat && slices.ContainsFunc(ke.fleet.Live(), idle)
	if due && !ke.makePlan(needed) { // no fetch begins meanwhile, for the draft would not know of it
		ke.term.StepAgain()
		return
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

// draft is a plan in the making.
type draft struct {
	needed   []*pb.Checkpoint
	placed   time.Time
	stock    stock
	nodes    []*fleet.Node // of the shelves
	shelving *placement.Shelving
}

// makePlan reports whether it has got to its end in this step. It leaves out the keepers that are sick or have lately failed, unless their room is needed.
func (ke *Keepers) makePlan(needed []*pb.Checkpoint) (made bool) {
	d := ke.draft
	if ke.turn.Waits(ke.term) {
		return false
	}
	shelve := func(nodes []*fleet.Node) {
		d.nodes, d.shelving = nodes, placement.Shelve(d.stock.parcels, ke.shelvesOf(nodes, d.stock), ke.fleet.CopiesWanted())
	}
	if d == nil || !slices.Equal(needed, d.needed) {
		d = &draft{needed: needed, placed: ke.roles.Placed(), stock: ke.stockOf(needed, (*fleet.Node).Keeper)}
		shelve(slices.DeleteFunc(slices.Clone(ke.fleet.Live()), ke.doubted))
	}
	if made = d.shelving.Advance(&ke.effort); !d.shelving.Fits && len(d.nodes) < len(ke.fleet.Live()) {
		shelve(ke.fleet.Live())
		made = d.shelving.Advance(&ke.effort)
	}
	if ke.draft = d; !made {
		return false
	}
	ke.plan, ke.draft = plan{queues: map[*fleet.Node][]item{}, needed: needed, placed: d.placed, made: ke.term.Now(), noRoom: !d.shelving.Fits}, nil
	for i, shelves := range d.shelving.To {
		for _, shelf := range shelves {
			ke.plan.queues[d.nodes[shelf]] = append(ke.plan.queues[d.nodes[shelf]], d.stock.items[i])
		}
	}
	// IDs are random. In the record's order, all keepers would read from the same few racks at once.
	for _, queue := range ke.plan.queues {
		slices.SortFunc(queue, func(a, b item) int {
			return cmp.Or(slices.Index(needed, a.checkpoint)-slices.Index(needed, b.checkpoint), cmp.Compare(a.bundle().Id, b.bundle().Id))
		})
	}
	return true
}

// doubted reports whether other nodes are a better place for copies than n.
func (ke *Keepers) doubted(n *fleet.Node) bool {
	return !ke.fleet.Standing(n).TakesCopies() || n.DiskTrouble() || ke.term.Since(n.LastFailure()) < ke.term.AttemptDeadline()
}
