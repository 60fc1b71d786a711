package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
)

// everywhere takes the place of a lossy rack's name, if all are as lossy.
const everywhere = "all"

// grey is a network that loses packets, and never heals.
type grey struct {
	lossy      string // a rack, if any
	lossySince time.Time
}

// paths returns what n's soundings show. Each beat has a loss, and the nodes count their beats at different moments.
func (w *world) paths(n *node) (paths []*pb.Path) {
	if w.lossy == "" {
		return nil
	}
	beats := min(8, (w.now.Sub(w.lossySince)-time.Duration(slices.Index(w.nodes, n))*tick)/time.Second)
	for _, peer := range n.down.GetOrders().GetSounded() {
		inRack := func(m *node) bool { return m.domain == w.lossy && (m == n || m.name == peer.Name) }
		if beats > 0 && (w.lossy == everywhere || slices.ContainsFunc(w.nodes, inRack)) {
			path := &pb.Path{From: peer.Name, Lossy: uint32(beats)}
			if !w.node(peer.Name).up {
				path = &pb.Path{From: peer.Name, Quiet: true}
			}
			paths = append(paths, path)
		}
	}
	return paths
}

// takeRefuge passes the lead on as Raft would, and reports whether it has.
func (w *world) takeRefuge(l *leader, to *pb.Voter) bool {
	if to == nil || l.term != l.group.term {
		return false
	}
	heir := w.voter(l.group, to)
	if heir == nil || !w.linked(l.node, heir) || !w.hasQuorum(l.group, heir) {
		return false
	}
	w.resign(l.node)
	w.lead(l.group, heir)
	return true
}

// inRacks gives a world three to five racks of two or three nodes.
func inRacks(w *world) {
	racks, size := 3+w.rand.IntN(3), 2+w.rand.IntN(2)
	w.nodes = nil
	for i := range racks * size {
		w.nodes = append(w.nodes, &node{name: fmt.Sprint("node", i), domain: fmt.Sprint("rack", i/size), disk: w.newDisk()})
	}
	w.size, w.settings.Copies, w.settings.Nodes = 1+w.rand.IntN(6), 2, uint32(len(w.nodes))
}

func (w *world) pass(d time.Duration) {
	for end := w.now.Add(d); w.now.Before(end) && w.violation == ""; {
		w.step()
	}
}

func (w *world) newestLeader() *leader { return w.groups[len(w.groups)-1].leader }

// checkSickness requires that the leader calls the lossy rack sick, and nothing else.
func checkSickness(w *world) {
	l := w.newestLeader()
	for _, n := range w.nodes {
		if sick := l.c.Standing(n.name).Sick != nil; sick != (n.domain == w.lossy) {
			w.violate("%s takes %s for sick: %v, while %s loses packets", l.node.name, n.name, sick, w.lossy)
		}
	}
}

// checkRoles requires that the lossy rack has no role, but for one voter if only two other racks are left.
func checkRoles(w *world) {
	l, racks, voters := w.newestLeader(), map[string]bool{}, 0
	for _, n := range w.nodes {
		racks[n.domain] = true
		if partner := n.down.Orders.Partners[0]; partner.Domain == w.lossy {
			w.violate("%s sends its copies to %s, in the sick rack", n.name, partner.Name)
		}
	}
	for _, v := range l.voters {
		if w.node(v.Name).domain == w.lossy {
			voters++
		}
	}
	if l.node.domain == w.lossy || voters > max(0, 4-len(racks)) {
		w.violate("%s leads, and the sick %s has %d voters", l.node.name, w.lossy, voters)
	}
}

// playGrey makes the leader's rack lossy, or another, or all. The usual faults follow once the roles have moved.
func (w *world) playGrey() {
	w.pass(5 * time.Second)
	w.lossy = []string{w.newestLeader().node.domain, w.nodes[w.rand.IntN(len(w.nodes))].domain, everywhere}[w.rand.IntN(3)]
	w.lossySince = w.now
	w.logf("%s loses packets", w.lossy)
	w.pass(12 * time.Second)
	checkSickness(w)
	checkRoles(w)
	// The next leader knows as much before any node has reported.
	l := w.newestLeader()
	w.takeRefuge(l, l.voters[1])
	checkSickness(w)
	w.play()
}

func TestPromisesHoldBesideASickRack(t *testing.T) {
	first, count, log := *from, max(1, *seeds/4), (func(string))(nil)
	if *seed != 0 {
		first, count, log = *seed, 1, func(line string) { t.Log(line) }
	}
	for s := first; s < first+count; s++ {
		t.Run(fmt.Sprint(s), func(t *testing.T) {
			t.Parallel()
			w := newWorld(s, log, inRacks)
			w.playGrey()
			require.Empty(t, w.violation, "seed %d %s", s, w.violation)
		})
	}
}
