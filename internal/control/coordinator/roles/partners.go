package roles

import (
	"cmp"
	"slices"
	"time"

	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/control/placement"
	"halyard.example/kedge/internal/format/ranks"
)

// MaxKeepers nodes keep each commit record. A record grows with the cluster, so
// sending it to every holder would cost the square of the node count.
const MaxKeepers = 16

// Place gives out partners and keepers again after the fleet has changed, or a keeper's disk has held up a save.
func (ro *Roles) Place() {
	// It reaches every node, so while thousands are joining it is done only now and then.
	if !ro.misplaced || ro.term.Since(ro.placed) < time.Duration(ro.fleet.Size())*100*time.Microsecond {
		return
	}
	ro.misplaced, ro.placed = false, ro.term.Now()
	ro.pair()

	pool := slices.DeleteFunc(slices.Clone(ro.fleet.Live()), func(n *fleet.Node) bool { return !n.SyncsRecords() })
	var current []string
	if fleet.CountDomains(pool) < 2 {
		if len(pool) > 0 {
			current = append(current, pool[0].Name())
		}
		pool = ro.fleet.Live()
	}
	for _, n := range ro.fleet.All() {
		if roleOf(n).keeper && n.Live() && !slices.Contains(current, n.Name()) {
			current = append(current, n.Name())
		}
		roleOf(n).keeper = false
	}
	for _, n := range ro.lookup(placement.Spread(ro.describe(pool), current, min(len(pool), cmp.Or(ro.term.Config().Keepers, MaxKeepers)))) {
		roleOf(n).keeper = true
	}
}

// pair gives out partners. A node sends its copy again if its partner drops out of its list.
func (ro *Roles) pair() {
	if ro.NoRoomForPartners() {
		for _, n := range ro.fleet.Live() {
			roleOf(n).partners = nil
		}
		return
	}
	nodes := ro.describe(ro.fleet.Live())
	if !ro.AllSized() {
		// Each node that learnt its size would change the others' partners.
		for i := range nodes {
			nodes[i].Bytes = 0
		}
	}
	partners := placement.Partners(nodes, int(ro.term.Settings().Copies))
	for _, n := range ro.fleet.Live() {
		former := roleOf(n).partners[:min(len(roleOf(n).partners), ro.fleet.CopiesWanted()-1)]
		roleOf(n).partners = ro.lookup(partners[n.Name()])
		preferHealthy(roleOf(n).partners, ro.fleet.CopiesWanted()-1)
		for _, p := range former {
			if p.Live() && p.Domain() != n.Domain() && !slices.Contains(roleOf(n).partners, p) {
				roleOf(n).partners = append(roleOf(n).partners, p)
			}
		}
	}
}

// preferHealthy trades those of the first partners whose disks are in trouble for hedges, and keeps them in distinct domains.
func preferHealthy(partners []*fleet.Node, first int) {
	for i := 0; i < first && first < len(partners); i++ {
		j := slices.IndexFunc(partners[first:], func(hedge *fleet.Node) bool {
			return !hedge.DiskTrouble() && !slices.ContainsFunc(partners[:first], func(p *fleet.Node) bool { return p != partners[i] && p.Domain() == hedge.Domain() })
		})
		if j >= 0 && partners[i].DiskTrouble() {
			partners[i], partners[first+j] = partners[first+j], partners[i]
		}
	}
}

// AllSized reports whether every rank of some run is on a node that knows its size.
func (ro *Roles) AllSized() bool {
	sized := map[string]int{} // ranks, by run
	for _, n := range ro.fleet.Live() {
		for _, r := range n.Up().GetReport().GetRuns() {
			if r.StateBytes > 0 {
				if sized[r.Id] += ranks.Count(r.Ranks); sized[r.Id] >= int(r.Size) {
					return true
				}
			}
		}
	}
	return false
}

func (ro *Roles) describe(nodes []*fleet.Node) []placement.Node {
	described := make([]placement.Node, len(nodes))
	for i, n := range nodes {
		described[i] = placement.Node{Name: n.Name(), Domain: n.Domain(), Bytes: n.StateBytes(), Diskless: n.Hello().Diskless || n.DiskTrouble()}
	}
	return described
}

func (ro *Roles) lookup(names []string) []*fleet.Node {
	nodes := make([]*fleet.Node, len(names))
	for i, name := range names {
		nodes[i] = ro.fleet.Named(name)
	}
	return nodes
}
