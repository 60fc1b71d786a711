package coordinator

import (
	"cmp"
	"slices"
	"time"

	"halyard.example/kedge/internal/control/placement"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/ranks"
)

// maxKeepers nodes keep each commit record. A record grows with the cluster, so
// sending it to every holder would cost the square of the node count.
const maxKeepers = 16

// vouches reports whether n keeps k's record because it holds k's first bundle. An allocation
// that has all of a checkpoint's data so has its record too, whichever nodes it lacks.
func (c *Coordinator) vouches(n *node, k *pb.Checkpoint) bool {
	return len(k.Record.Bundles) > 0 && slices.ContainsFunc(c.copies[k.Record.Bundles[0].Id], func(h held) bool { return h.node == n })
}

// place gives out partners and keepers again after the fleet has changed, or a keeper's disk has held up a save.
func (c *Coordinator) place() {
	// It reaches every node, so while thousands are joining it is done only now and then.
	if !c.misplaced || c.since(c.placed) < time.Duration(c.Size())*100*time.Microsecond {
		return
	}
	c.misplaced, c.placed = false, c.now
	c.pair()

	pool := slices.DeleteFunc(slices.Clone(c.live), func(n *node) bool { return !n.syncsRecords() })
	var current []string
	if countDomains(pool) < 2 {
		if len(pool) > 0 {
			current = append(current, pool[0].name())
		}
		pool = c.live
	}
	for _, n := range c.all {
		if n.keeper && n.live() && !slices.Contains(current, n.name()) {
			current = append(current, n.name())
		}
		n.keeper = false
	}
	for _, n := range c.lookup(placement.Spread(c.describe(pool), current, min(len(pool), cmp.Or(c.config.Keepers, maxKeepers)))) {
		n.keeper = true
	}
}

// pair gives out partners. A node sends its copy again if its partner drops out of its list.
func (c *Coordinator) pair() {
	if c.noRoomForPartners() {
		for _, n := range c.live {
			n.partners = nil
		}
		return
	}
	nodes := c.describe(c.live)
	if !c.allSized() {
		// Each node that learnt its size would change the others' partners.
		for i := range nodes {
			nodes[i].Bytes = 0
		}
	}
	partners := placement.Partners(nodes, int(c.settings().Copies))
	for _, n := range c.live {
		former := n.partners[:min(len(n.partners), c.copiesWanted()-1)]
		n.partners = c.lookup(partners[n.name()])
		preferHealthy(n.partners, c.copiesWanted()-1)
		for _, p := range former {
			if p.live() && p.domain() != n.domain() && !slices.Contains(n.partners, p) {
				n.partners = append(n.partners, p)
			}
		}
	}
}

// preferHealthy trades those of the first partners whose disks are in trouble for hedges, and keeps them in distinct domains.
func preferHealthy(partners []*node, first int) {
	for i := 0; i < first && first < len(partners); i++ {
		j := slices.IndexFunc(partners[first:], func(hedge *node) bool {
			return !hedge.diskTrouble() && !slices.ContainsFunc(partners[:first], func(p *node) bool { return p != partners[i] && p.domain() == hedge.domain() })
		})
		if j >= 0 && partners[i].diskTrouble() {
			partners[i], partners[first+j] = partners[first+j], partners[i]
		}
	}
}

// allSized reports whether every rank of some run is on a node that knows its size.
func (c *Coordinator) allSized() bool {
	sized := map[string]int{} // ranks, by run
	for _, n := range c.live {
		for _, r := range n.up.GetReport().GetRuns() {
			if r.StateBytes > 0 {
				if sized[r.Id] += ranks.Count(r.Ranks); sized[r.Id] >= int(r.Size) {
					return true
				}
			}
		}
	}
	return false
}

// SetVoters tells the coordinator who votes, the leader first.
func (c *Coordinator) SetVoters(voters []*pb.Voter) {
	if !slices.Equal(c.voters, voters) {
		c.voters, c.wantedVoters, c.renewed = voters, nil, time.Time{}
	}
}

// VoterCount is the size of the Raft group. With three domains or more, it outlives any one.
func VoterCount(nodes, domains int) int {
	switch {
	case nodes >= 5 && domains >= 3:
		return 5
	case nodes >= 3:
		return 3
	}
	return 1
}

// WantedVoters returns who should vote, or nil while that is not yet clear.
func (c *Coordinator) WantedVoters() []*pb.Voter {
	self := c.nodes[c.config.Hello.Name]
	returning := slices.ContainsFunc(c.voters, func(v *pb.Voter) bool { return !c.seated(v) })
	if c.wantedVoters != nil || self == nil || !self.live() || returning && !c.gathered() {
		return c.wantedVoters
	}
	var current []string
	for _, v := range c.voters {
		if c.seated(v) {
			current = append(current, v.Name)
		}
	}
	chosen := c.lookup(placement.Voters(c.describeWork(), current, VoterCount(len(c.live), c.domains)))
	if !slices.Contains(chosen, self) {
		chosen[max(0, slices.IndexFunc(chosen, func(n *node) bool { return n.domain() == self.domain() }))] = self
	}
	for _, n := range chosen {
		c.wantedVoters = append(c.wantedVoters, &pb.Voter{Name: n.name(), Incarnation: n.hello.Incarnation, Address: n.hello.ControlAddress})
	}
	return c.wantedVoters
}

// seated reports whether a voter's process is connected.
func (c *Coordinator) seated(v *pb.Voter) bool {
	n := c.nodes[v.Name]
	return n != nil && n.live() && n.hello.Incarnation == v.Incarnation
}

func (c *Coordinator) voterAddresses() []string {
	var addresses []string
	for _, v := range c.voters {
		addresses = append(addresses, v.Address)
	}
	return addresses
}

func (c *Coordinator) stateBytes(n *node) int64 {
	var bytes int64
	for _, r := range n.up.GetReport().GetRuns() {
		bytes = max(bytes, r.StateBytes)
	}
	return bytes
}

func (c *Coordinator) describe(nodes []*node) []placement.Node {
	described := make([]placement.Node, len(nodes))
	for i, n := range nodes {
		described[i] = placement.Node{Name: n.name(), Domain: n.domain(), Bytes: c.stateBytes(n), Diskless: n.hello.Diskless || n.diskTrouble()}
	}
	return described
}

func (c *Coordinator) lookup(names []string) []*node {
	nodes := make([]*node, len(names))
	for i, name := range names {
		nodes[i] = c.nodes[name]
	}
	return nodes
}
