package launch

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/placement"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/ranks"
)

// lateLimit is how many checkpoints in a row a node may hold up.
const lateLimit = 3

// shape is what a site knows about the job before any node has answered.
type shape struct {
	names   []string // the nodes in rank order; nil: all that the leader lists
	joining bool     // their agents have only just been started
	ranks   int      // 0: as many as the checkpoints have, or one a node
	counts  []int    // of each slot's ranks; nil: they are spread over every node but the spares
	// components are those of a heterogeneous Slurm job, by node. A spare serves only its own.
	components map[string]int
	watched    bool  // the job has one rank in each slot, its watcher
	direct     bool  // the command is a launcher, so it has no work of its own after the ranks'
	scripted   bool  // it is a script, which may start ranks on any node
	scheduled  bool  // Slurm starts the ranks, and may signal them and not this process
	ordered    bool  // the slots' nodes stay in the order of names
	parts      []int // each slot's part of an srun; nil outside Slurm
}

// layout assigns nodes to slots. A slot's ranks never change.
type layout struct {
	shape
	spares int

	slots        []string
	incarnations map[string]uint64 // of the slots' agents, at the last launch
	removed      []string          // by the scheduler
	used         map[string]bool   // by any launch
	shunned      map[string]bool   // replaced for being late; used again only as a last resort

	leader, formerLeader string
	epoch                uint64
	regroupedBy          time.Time
	regrouping           bool

	mostUp int
	joined time.Time // when mostUp last rose
}

// move is a node taking a slot.
type move struct {
	from, to string
	ranks    []*pb.Span
}

func byName(status *pb.Status) map[string]*pb.NodeStatus {
	nodes := make(map[string]*pb.NodeStatus, len(status.GetNodes()))
	for _, n := range status.GetNodes() {
		nodes[n.Hello.GetName()] = n
	}
	return nodes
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

func (l *layout) dead(n *pb.NodeStatus) bool {
	return n == nil || slices.Contains(l.removed, n.Hello.GetName()) ||
		!n.Up && n.DownForMs >= downGrace.Milliseconds() && (!l.regrouping || n.Hello.GetName() == l.formerLeader)
}

// pool returns every node that may hold ranks.
func (l *layout) pool(nodes map[string]*pb.NodeStatus) []string {
	if l.names != nil {
		return l.names
	}
	// By length first, so that node2 comes before node10.
	return slices.SortedFunc(maps.Keys(nodes), func(a, b string) int {
		return cmp.Or(cmp.Compare(len(a), len(b)), strings.Compare(a, b))
	})
}

// complete reports whether the first launch need not wait for more agents.
func (l *layout) complete(now time.Time, status *pb.Status) bool {
	if l.names == nil {
		return !status.Gathering // or the leader may list only some of the pool
	}
	nodes, up := byName(status), 0
	for _, name := range l.names {
		if nodes[name].GetUp() {
			up++
		}
	}
	if up > l.mostUp {
		l.mostUp, l.joined = up, now
	}
	return !l.joining || up >= len(l.names)-len(l.removed) || now.Sub(l.joined) > joinWait
}

// choose gives the first nodes of the pool a slot each, dead or alive, so that
// one command places the ranks alike every time.
func (l *layout) choose(status *pb.Status) error {
	pool := l.pool(byName(status))
	working := len(pool) - l.spares
	if working < 1 {
		return tooManySpares(l.spares, len(pool))
	}
	if l.counts == nil {
		l.ranks = cmp.Or(l.ranks, int(newest(status).GetSize()), working)
		l.counts = spread(l.ranks, min(working, l.ranks))
	}
	l.slots = slices.Clone(pool[:len(l.counts)])
	if l.ordered { // a part for each node keeps them all in order
		l.parts = make([]int, len(l.slots))
		for slot := range l.parts {
			l.parts[slot] = slot
		}
	}
	return nil
}

func tooManySpares(spares, nodes int) error {
	return errcode.New(errcode.Invalid, "%d spares leave none of the %d nodes for the job; lower --spares or add nodes", spares, nodes)
}

// spread returns how many ranks each node has, when they fill the nodes in blocks.
func spread(ranks, nodes int) []int {
	counts := make([]int, nodes)
	for rank := range ranks {
		counts[rank*nodes/ranks]++
	}
	return counts
}

// lost returns the slots' nodes that have died or restarted since the launch.
func (l *layout) lost(status *pb.Status) []string {
	nodes := byName(status)
	return l.filter(func(name string) bool {
		n := nodes[name]
		incarnation, launched := l.incarnations[name]
		// A new leader lists a node only once it has heard of it.
		return n != nil && (l.dead(n) || n.Up && launched && n.Hello.Incarnation != incarnation)
	})
}

// observe follows the agents as they gather round a new leader.
func (l *layout) observe(now time.Time, status *pb.Status) {
	if status == nil {
		return
	}
	if l.leader != "" && (l.leader != status.Leader || l.epoch != status.Epoch) {
		l.formerLeader, l.regroupedBy = l.leader, now.Add(regroupWait)
	}
	up := 0
	for _, n := range status.Nodes {
		if n.Up {
			up++
		}
	}
	if soon := now.Add(stragglerWait); 2*up > len(status.Nodes) && soon.Before(l.regroupedBy) {
		l.regroupedBy = soon
	}
	l.leader, l.epoch, l.regrouping = status.Leader, status.Epoch, now.Before(l.regroupedBy)
}

// down returns the slots' nodes that are not up, whether or not they count as dead yet.
func (l *layout) down(status *pb.Status) []string {
	nodes := byName(status)
	return l.filter(func(name string) bool { return !nodes[name].GetUp() })
}

func (l *layout) filter(keep func(string) bool) []string {
	return slices.DeleteFunc(slices.Clone(l.slots), func(name string) bool { return !keep(name) })
}

// sparesFor returns the live nodes that could take one's slot, and that are shunned, or that are not.
func (l *layout) sparesFor(node string, nodes map[string]*pb.NodeStatus, shunned bool) []string {
	taken := make(map[string]bool, len(l.slots))
	for _, name := range l.slots {
		taken[name] = true
	}
	return slices.DeleteFunc(slices.Clone(l.pool(nodes)), func(name string) bool {
		return taken[name] || !nodes[name].GetUp() || l.shunned[name] != shunned || l.components[name] != l.components[node]
	})
}

// shunLate picks a node that keeps holding up the run, if a spare can replace it.
func (l *layout) shunLate(status *pb.Status, run *pb.RunStatus) *pb.NodeStatus {
	nodes := byName(status)
	late := l.filter(func(name string) bool { return nodes[name].GetLate() >= lateLimit && !l.shunned[name] })
	if run == nil || len(late) == 0 || len(late) > len(l.sparesFor(late[0], nodes, false)) {
		return nil
	}
	l.shunned[late[0]] = true
	return nodes[late[0]]
}

// replace gives the slots of dead and shunned nodes to spares, as far as they last.
func (l *layout) replace(status *pb.Status, ranksMustStay bool) []move {
	nodes := byName(status)
	before := slices.Clone(l.slots)
	for slot, name := range l.slots {
		gone := l.dead(nodes[name])
		if !gone && !l.shunned[name] {
			continue
		}
		spares := l.sparesFor(name, nodes, false)
		if len(spares) == 0 && gone {
			spares = l.sparesFor(name, nodes, true)
		}
		if len(spares) > 0 {
			l.slots[slot] = pickSpare(nodes, name, spares)
		}
	}
	if !ranksMustStay {
		l.sortParts(l.pool(nodes))
	}
	var moves []move
	for slot, name := range before {
		if name != l.slots[slot] {
			moves = append(moves, move{name, l.slots[slot], l.ranksOf(slot)})
		}
	}
	return moves
}

// sortParts trades nodes until each part's all come before the next part's, within a
// component. Slurm's PMIx numbers a step's nodes part by part but lists them sorted,
// and MPI_Init fails if the two differ. A spare costs one trade for each border that it crosses.
func (l *layout) sortParts(pool []string) {
	order := positions(pool)
	slotsOf := map[int][]int{}
	for slot := range l.parts {
		component := l.components[l.slots[slot]]
		slotsOf[component] = append(slotsOf[component], slot)
	}
	for _, slots := range slotsOf {
		held := slices.SortedFunc(slices.Values(slots), func(a, b int) int { return order[l.slots[a]] - order[l.slots[b]] })
		// The node in held[i] belongs in the part of slots[i].
		arriving := map[int][]string{}
		var vacated []int
		for i, slot := range held {
			if part := l.parts[slots[i]]; part != l.parts[slot] {
				arriving[part], vacated = append(arriving[part], l.slots[slot]), append(vacated, slot)
			}
		}
		for _, slot := range vacated {
			part := l.parts[slot]
			l.slots[slot], arriving[part] = arriving[part][0], arriving[part][1:]
		}
	}
}

func positions(names []string) map[string]int {
	at := make(map[string]int, len(names))
	for i, name := range names {
		at[name] = i
	}
	return at
}

func (l *layout) ranksOf(slot int) []*pb.Span {
	if l.watched {
		return ranks.Spans([]uint32{uint32(slot)})
	}
	first := 0
	for _, n := range l.counts[:slot] {
		first += n
	}
	held := make([]uint32, l.counts[slot])
	for i := range held {
		held[i] = uint32(first + i)
	}
	return ranks.Spans(held)
}

// occupy returns the slots' nodes for a launch. All are up.
func (l *layout) occupy(status *pb.Status) []*pb.Hello {
	nodes := byName(status)
	hellos := make([]*pb.Hello, len(l.slots))
	l.incarnations = make(map[string]uint64, len(l.slots))
	for slot, name := range l.slots {
		hellos[slot] = nodes[name].Hello
		l.incarnations[name], l.used[name] = hellos[slot].Incarnation, true
	}
	return hellos
}

// idle returns the nodes that the job still has, and that have no slot. One whose agent is down may yet run ranks.
func (l *layout) idle(status *pb.Status) (all []idleNode) {
	nodes, taken := byName(status), positions(slices.Concat(l.slots, l.removed))
	for _, name := range l.pool(nodes) {
		if _, is := taken[name]; !is {
			all = append(all, idleNode{cmp.Or(nodes[name].GetHello(), &pb.Hello{Name: name, Host: name}), l.used[name], !nodes[name].GetUp()})
		}
	}
	return all
}

func pickSpare(nodes map[string]*pb.NodeStatus, gone string, spares []string) string {
	describe := func(name string) placement.Node {
		hello := nodes[name].GetHello()
		return placement.Node{Name: name, Domain: hello.GetDomain(), Diskless: hello.GetDiskless() || nodes[name].GetDiskTrouble() != ""}
	}
	var live, idle []placement.Node
	for name, n := range nodes {
		if n.Up {
			live = append(live, describe(name))
		}
	}
	for _, name := range spares {
		idle = append(idle, describe(name))
	}
	spare, _ := placement.Spare(idle, live, describe(gone))
	return spare.Name
}
