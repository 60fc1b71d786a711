package roles

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/control/placement"
	"halyard.example/kedge/internal/format/ranks"
)

// MaxRecordHolders nodes keep each commit record. A record grows with the cluster, so
// sending it to every holder would cost the square of the node count.
const MaxRecordHolders = 16

// Place gives out partners and record holders again after the fleet has changed, or a record holder's disk has held up a save.
func (ro *Roles) Place() {
	ro.drawZones()
	// It reaches every node, so while thousands are joining it is done only now and then.
	if !ro.misplaced || ro.term.Since(ro.placed) < time.Duration(ro.fleet.Size())*100*time.Microsecond || ro.turn.Waits(ro.term) {
		return
	}
	ro.term.NoteWork(len(ro.fleet.Live()))
	ro.misplaced, ro.placed = false, ro.term.Now()
	ro.pair()
	ro.mesh()
	sound := slices.DeleteFunc(slices.Clone(ro.fleet.Live()), ro.fleet.LosesPackets)
	ro.anyLossy = slices.ContainsFunc(ro.fleet.All(), ro.fleet.LosesPackets)
	ro.lossy = ro.fleet.Domains() > 1 && !fleet.Apart(sound)

	pool := slices.DeleteFunc(slices.Clone(ro.fleet.Live()), func(n *fleet.Node) bool { return !n.SyncsRecords() })
	var current []string
	if !fleet.Apart(pool) {
		if len(pool) > 0 {
			current = append(current, pool[0].Name())
		}
		pool = ro.fleet.Live()
	}
	if well := ro.well(pool); fleet.Apart(well) && (len(current) == 0 || !ro.fleet.Sick(ro.fleet.Named(current[0]))) {
		pool = well
	}
	for _, n := range ro.fleet.All() {
		if roleOf(n).holdsRecords && n.Live() && !slices.Contains(current, n.Name()) {
			current = append(current, n.Name())
		}
		roleOf(n).holdsRecords = false
	}
	for _, n := range ro.lookup(placement.Spread(ro.describe(pool), current, min(len(pool), cmp.Or(ro.term.Config().RecordHolders, MaxRecordHolders)))) {
		roleOf(n).holdsRecords = true
	}
}

func (ro *Roles) well(nodes []*fleet.Node) []*fleet.Node {
	return slices.DeleteFunc(slices.Clone(nodes), ro.fleet.Sick)
}

// mesh keeps the nodes that are down, so that it is the same under each leader, and shows who can still reach them.
func (ro *Roles) mesh() {
	members := slices.DeleteFunc(slices.Clone(ro.fleet.All()), func(n *fleet.Node) bool {
		return !ro.fleet.Ours(n)
	})
	mesh := placement.Mesh(ro.describe(members))
	for _, n := range members {
		roleOf(n).sounded = ro.lookup(mesh[n.Name()])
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
	ro.avoidCuts(nodes, partners)
	// The sick keep those partners, and the others pair off without them.
	unfit := func(n *fleet.Node) bool { return !ro.fleet.Standing(n).TakesCopies() }
	if well := slices.DeleteFunc(slices.Clone(ro.fleet.Live()), unfit); len(well) < len(nodes) && ro.fleet.Cover(well...).Suffices() {
		nodes = slices.DeleteFunc(nodes, func(n placement.Node) bool { return unfit(ro.fleet.Named(n.Name)) })
		maps.Copy(partners, placement.Partners(nodes, int(ro.term.Settings().Copies)))
	}
	for _, n := range ro.fleet.Live() {
		apart := ro.fleet.Standing(n).Sick.GetApart()
		former := roleOf(n).partners[:min(len(roleOf(n).partners), ro.fleet.CopiesWanted()-1)]
		roleOf(n).partners = ro.lookup(partners[n.Name()])
		preferHealthy(ro.fleet.Cover(n), roleOf(n).partners, func(p *fleet.Node) bool {
			return p.DiskTrouble() || unfit(p) || slices.Contains(apart, p.Domain())
		})
		for _, p := range former {
			if p.Live() && ro.fleet.Cover(n).Helps(p.Place()) && !slices.Contains(roleOf(n).partners, p) {
				roleOf(n).partners = append(roleOf(n).partners, p)
			}
		}
	}
	ro.addLastResorts()
}

// avoidCuts gives the nodes that are cut off from some domains their partners among the rest, if those are enough.
func (ro *Roles) avoidCuts(nodes []placement.Node, partners map[string][]string) {
	apart := func(n placement.Node) []string { return ro.fleet.Standing(ro.fleet.Named(n.Name)).Sick.GetApart() }
	plans := map[string]map[string][]string{} // by the domains that they leave out
	for _, n := range nodes {
		lost := apart(n)
		if len(lost) == 0 {
			continue
		}
		key := strings.Join(lost, "\x00")
		if plans[key] == nil {
			reached := slices.DeleteFunc(slices.Clone(nodes), func(m placement.Node) bool { return slices.Contains(lost, m.Domain) })
			plans[key] = placement.Partners(reached, int(ro.term.Settings().Copies))
		}
		if plan := plans[key][n.Name]; ro.fleet.Cover(ro.lookup(append(plan, n.Name))...).Suffices() {
			partners[n.Name] = plan
		}
	}
}

// preferHealthy trades those of the first partners that are in trouble for hedges, and keeps them as far apart.
func preferHealthy(owner placement.Cover, partners []*fleet.Node, troubled func(*fleet.Node) bool) {
	first := owner.Lacks()
	for i := 0; i < first && first < len(partners); i++ {
		others := owner
		for _, p := range partners[:first] {
			if p != partners[i] {
				others.Add(p.Place())
			}
		}
		j := slices.IndexFunc(partners[first:], func(hedge *fleet.Node) bool { return !troubled(hedge) && others.Helps(hedge.Place()) })
		if j >= 0 && troubled(partners[i]) {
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
		described[i] = placement.Node{Name: n.Name(), Domain: n.Domain(), Zone: n.Place().Zone, Bytes: n.StateBytes(), Diskless: n.Hello().Diskless || n.DiskTrouble()}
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
