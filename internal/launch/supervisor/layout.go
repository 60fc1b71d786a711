package supervisor

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/topology"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/ranks"
	"halyard.example/kedge/internal/launch/facts"
	"halyard.example/kedge/internal/launch/waits"
)

// layout assigns nodes to slots. A slot's ranks never change.
type layout struct {
	Shape
	spares  int
	watched bool
	largest int  // of the job's declared sizes, which comes before that of its checkpoints; 0 if it has none
	given   bool // Ranks is, and does not follow the checkpoints

	slots        []string
	incarnations map[string]uint64 // of the slots' agents, at the last launch
	removed      []string          // by the scheduler
	used         map[string]bool   // by any launch
	evicted      map[string]grade  // by the judge
	occupied     bool              // the slots have a job that runs

	wakingUntil time.Time // after the whole job was suspended
	waking      bool

	mostUp int
	joined time.Time // when mostUp last rose
}

// without returns a status in which some nodes are down, whatever their agents say.
func without(status *pb.Status, nodes []string) *pb.Status {
	if status == nil || len(nodes) == 0 {
		return status
	}
	status = proto.CloneOf(status)
	for _, n := range status.Nodes {
		n.Up = n.Up && !slices.Contains(nodes, n.Hello.GetName())
	}
	return status
}

// dead goes by the leader's verdict, or the scheduler's.
func (l *layout) dead(n *pb.NodeStatus) bool {
	if n == nil || slices.Contains(l.removed, n.Hello.GetName()) {
		return true
	}
	dispensable := n.Verdict == pb.NodeStatus_AWAITED && !l.occupied
	return !n.Up && !l.waking && (n.Verdict == pb.NodeStatus_LOST || dispensable)
}

// pool returns every node that may hold ranks.
func (l *layout) pool(nodes map[string]*pb.NodeStatus) []string {
	if l.Names != nil {
		return l.Names
	}
	// By length first, so that node2 comes before node10.
	return slices.SortedFunc(maps.Keys(nodes), func(a, b string) int {
		return cmp.Or(cmp.Compare(len(a), len(b)), strings.Compare(a, b))
	})
}

// complete reports whether the first launch need not wait for more agents.
func (l *layout) complete(now time.Time, status *pb.Status) bool {
	if l.Names == nil {
		return !status.Gathering // or the leader may list only some of the pool
	}
	nodes, up := facts.ByName(status), 0
	for _, name := range l.Names {
		if nodes[name].GetUp() {
			up++
		}
	}
	if up > l.mostUp {
		l.mostUp, l.joined = up, now
	}
	return !l.Joining || up >= len(l.Names)-len(l.removed) || now.Sub(l.joined) > waits.JoinWait
}

// choose gives out the slots with no regard to which nodes are alive, so that one command places the ranks alike every time.
func (l *layout) choose(status *pb.Status) error {
	pool := l.pool(facts.ByName(status))
	working := len(pool) - l.spares
	if working < 1 {
		return TooManySpares(l.spares, len(pool))
	}
	if l.Counts == nil {
		l.Ranks = cmp.Or(l.Ranks, l.largest, int(facts.LastSaved(status).GetSize()), working)
		l.Counts = topology.Spread(l.Ranks, min(working, l.Ranks))
	}
	if l.slots = l.SlotNames(); l.slots == nil {
		l.slots = slices.Clone(pool[:len(l.Counts)])
	}
	if l.Ordered { // a part for each node keeps them all in order
		l.Parts = make([]int, len(l.slots))
		for slot := range l.Parts {
			l.Parts[slot] = slot
		}
	}
	return nil
}

// miscounts reports whether a command that is taken for a rank starts several. The next `kedge run` would start it once for each of those.
func (l *layout) miscounts(run *pb.RunStatus) bool {
	return l.PerRank && !l.given && !l.watched && int(run.GetSize()) > l.Ranks
}

// TooManySpares refuses a job that would have no working node.
func TooManySpares(spares, nodes int) error {
	return errcode.New(errcode.Invalid, "%d spares leave none of the %d nodes for the job; lower --spares or add nodes", spares, nodes)
}

// lost returns the slots' nodes that have died or restarted since the launch.
func (l *layout) lost(status *pb.Status) []string {
	nodes := facts.ByName(status)
	return l.filter(func(name string) bool {
		n := nodes[name]
		incarnation, launched := l.incarnations[name]
		if n == nil { // a new leader lists a node only once it has heard of it, which may be never
			return launched && facts.Tells(status) && !status.Regrouping && !l.waking
		}
		return l.dead(n) || n.Up && launched && n.Hello.Incarnation != incarnation
	})
}

// down returns the slots' nodes that are not up, whether or not they count as dead yet.
func (l *layout) down(status *pb.Status) []string {
	nodes := facts.ByName(status)
	return l.filter(func(name string) bool { return !nodes[name].GetUp() })
}

func (l *layout) filter(keep func(string) bool) []string {
	return slices.DeleteFunc(slices.Clone(l.slots), func(name string) bool { return !keep(name) })
}

func (l *layout) ranksOf(slot int) []*pb.Span {
	if l.watched {
		return ranks.Spans([]uint32{uint32(slot)})
	}
	first := 0
	for _, n := range l.Counts[:slot] {
		first += n
	}
	held := make([]uint32, l.Counts[slot])
	for i := range held {
		held[i] = uint32(first + i)
	}
	return ranks.Spans(held)
}

// occupy returns the slots' nodes for a launch. All are up.
func (l *layout) occupy(status *pb.Status) []*pb.Hello {
	nodes := facts.ByName(status)
	hellos := make([]*pb.Hello, len(l.slots))
	l.incarnations = make(map[string]uint64, len(l.slots))
	for slot, name := range l.slots {
		hellos[slot] = nodes[name].Hello
		l.incarnations[name], l.used[name] = hellos[slot].Incarnation, true
	}
	return hellos
}

// idle returns the nodes that the job still has, and that have no slot. One whose agent is down may yet run ranks.
func (l *layout) idle(status *pb.Status) (all []IdleNode) {
	nodes, taken := facts.ByName(status), topology.Positions(slices.Concat(l.slots, l.removed))
	for _, name := range l.pool(nodes) {
		if _, is := taken[name]; !is {
			hello := nodes[name].GetHello()
			if !nodes[name].GetUp() && hello.GetHost() == "" { // a leader knows the host only of a node that it has heard from
				hello = &pb.Hello{Name: name, Host: name}
			}
			all = append(all, IdleNode{hello, l.used[name], !nodes[name].GetUp()})
		}
	}
	return all
}
