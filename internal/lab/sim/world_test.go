package sim

import (
	"cmp"
	"fmt"
	"hash/fnv"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"halyard.example/kedge/internal/format/pb"
)

const (
	tick      = 50 * time.Millisecond
	faultTime = 60 * time.Second
	// healTime is how long the job has, once the faults stop, to save and drain again.
	healTime = 60 * time.Second
	// One seed in oneDomainEvery has a single rack.
	oneDomainEvery = 8
)

// twist is a further kind of trouble, which a quarter of the seeds each have.
type twist int

const (
	plain twist = iota
	backups
	lending
	growing
	twists
)

var epochStart = time.Unix(1_800_000_000, 0)

type world struct {
	readsAhead bool     // its launcher has the nodes do so
	gateways   uint64   // through which the nodes reach the store; 0 for one
	slowReads  bool     // no read of the store ends
	storeReads []uint64 // of bundles

	rand *rand.Rand
	now  time.Time
	log  func(string)
	hash uint64 // of the log

	settings              *pb.Settings
	size, recordHolders   int
	idsPerEpoch           uint64 // if set, each epoch runs low after so many
	spareBundles          int    // for catalog.NewSpare
	storeSpeed, taskTicks int
	allocation, location  string
	twist                 twist
	nextTwist             time.Time
	ambushed, noLaunch    bool
	swapped               bool // an allocation has left nodes behind

	chain     *chain  // nil unless the job is handed over
	ending    *ending // nil unless its allocations shrink
	drainOdds int     // how many times longer than other tasks a drain takes

	nodes      []*node
	groups     []*group
	runs       []*run
	files      map[string][]byte
	storeDown  bool
	readOnly   bool
	flakiness  int // percent
	request    request
	serial     uint64
	undo       []timed
	lastCalm   time.Time
	answeredAt map[*run]time.Time
	unpinned   map[uint64]bool

	grey
	resting
	commands
	truth
	violation string
}

type timed struct {
	at time.Time
	do func()
}

type request struct {
	id      uint64
	command *pb.Command
	leader  *leader
	sent    time.Time
}

func newWorld(seed uint64, log func(string), changes ...func(*world)) *world {
	random := rand.New(rand.NewPCG(seed, 0))
	w := &world{
		rand: random, now: epochStart, log: log, files: map[string][]byte{"checkpoints/1-1/theirs": {1}, "log/theirs": {1}},
		storeSpeed: 3 + random.IntN(30), taskTicks: 2 + random.IntN(30), allocation: "first", location: "store",
		readsAhead: seed%3 == 2,
		twist:      twist((seed + seed/oneDomainEvery) % uint64(twists)), nextTwist: epochStart.Add(time.Duration(seed%10) * time.Second),
		commands:   commands{finished: map[uint64]bool{}, purged: map[string]time.Time{}, taken: map[string][]byte{}, bereft: map[string]bool{}},
		answeredAt: map[*run]time.Time{}, unpinned: map[uint64]bool{},
		truth: truth{
			made: map[uint64]bundleCopy{}, callOf: map[uint64]*call{}, drained: map[string]bool{}, harmed: map[uint64]bool{},
			settled: map[copyOn]string{}, short: map[uint64]bool{}, forgotten: map[string]time.Time{}, told: map[[2]string]bool{},
		},
	}
	domains, diskless := 2+random.IntN(3), []int{0, 0, 0, 0, 0, 0, 30, 100}[random.IntN(8)]
	if seed%oneDomainEvery == 0 {
		domains = 1
	}
	for i := range domains + random.IntN(5) {
		domain := i
		if i >= domains {
			domain = random.IntN(domains)
		}
		w.nodes = append(w.nodes, &node{name: fmt.Sprint("node", i), domain: fmt.Sprint("rack", domain), disk: w.newDisk(), diskless: random.IntN(100) < diskless})
	}
	w.recordHolders = 2 + random.IntN(len(w.nodes))
	w.size = 1 + random.IntN(len(w.nodes))
	w.settings = &pb.Settings{
		Keep: 1 + random.Uint32N(3), KeepDurable: 1 + random.Uint32N(2), Copies: 2 + random.Uint32N(4)/3, RestoreWaitMs: 8000,
		// A stall that only the deadline ends outlasts healTime with the second of these.
		AttemptDeadlineMs: []int64{5000, 120_000}[random.IntN(2)],
		IntervalMs:        1000, Nodes: uint32(len(w.nodes) * random.IntN(2)),
	}
	for _, change := range changes {
		change(w)
	}
	w.logf("%d nodes in %d domains, %d ranks, keep %d and %d", len(w.nodes), domains, w.size, w.settings.Keep, w.settings.KeepDurable)
	for _, n := range w.nodes {
		w.logf("%s is in %s, diskless: %v", n.name, n.domain, n.diskless)
		w.start(n)
	}
	return w
}

func (w *world) logf(format string, args ...any) {
	line := fmt.Sprintf("%7.2f ", w.now.Sub(epochStart).Seconds()) + fmt.Sprintf(format, args...)
	h := fnv.New64a()
	fmt.Fprint(h, w.hash, line)
	if w.hash = h.Sum64(); w.log != nil {
		w.log(line)
	}
}

func (w *world) node(name string) *node {
	return w.nodes[slices.IndexFunc(w.nodes, func(n *node) bool { return n.name == name })]
}

func (w *world) linked(a, b *node) bool {
	return a.up && b.up && !a.frozen && !b.frozen && a.side == b.side
}
func (w *world) reachesStore(n *node) bool { return !w.storeDown && !n.cutFromStore }
func (w *world) flaky() bool               { return w.rand.IntN(100) < w.flakiness }

// play runs the faults, heals everything, and waits for the job to be safe again.
func (w *world) play() {
	defer func() {
		for _, n := range w.nodes {
			w.kill(n)
		}
	}()
	gap := 20 + w.rand.IntN(150)
	for w.now.Sub(epochStart) < faultTime && w.violation == "" {
		if w.rand.IntN(gap) == 0 {
			w.fault()
		}
		if w.rand.IntN(60) == 0 {
			w.operate()
		}
		w.addTwist()
		w.step()
		if w.resumed != 0 {
			ambush(w, w.resumed)
			w.resumed = 0
		}
	}
	for _, u := range w.undo {
		u.do()
	}
	w.undo = nil
	healed := w.now
	w.logf("healed")
	for w.violation == "" && !slices.ContainsFunc(w.facts, func(f *fact) bool { return !f.durable.IsZero() && f.call.at.After(healed) }) {
		if w.step(); w.now.Sub(healed) > healTime {
			w.violate("nothing has been saved and drained since the faults stopped")
		}
	}
	checkDebts(w, healed)
}

func (w *world) addTwist() {
	if w.twist == plain || w.now.Before(w.nextTwist) {
		return
	}
	w.nextTwist = w.now.Add(time.Duration(20+w.rand.IntN(20)) * time.Second)
	switch w.twist {
	case backups:
		backUp(w)
	case growing:
		addNodes(w)
	default:
		if w.nextTwist = w.now.Add(time.Duration(w.rand.IntN(3000)) * time.Millisecond); w.rand.IntN(4) == 0 {
			slowDisks(w, w.victims())
		} else {
			takeMemoryBack(w, w.victims())
		}
	}
}

func (w *world) step() {
	w.now = w.now.Add(tick)
	w.undo = slices.DeleteFunc(w.undo, func(u timed) bool {
		if w.now.After(u.at) {
			u.do()
		}
		return w.now.After(u.at)
	})
	for _, g := range w.groups {
		w.stepGroup(g)
	}
	for _, i := range w.rand.Perm(len(w.nodes)) {
		if n := w.nodes[i]; n.up && !n.frozen {
			w.stepNode(n)
		}
	}
	if len(w.runs) == 0 || w.runs[len(w.runs)-1].broken && w.rand.IntN(10) == 0 {
		// Only a fork, or the loss of every allowed checkpoint, needs a person.
		if len(w.runs) > 0 && w.runs[len(w.runs)-1].stuck && w.request.command.GetVerb() != pb.Command_RESET {
			checkStuck(w)
			w.command(&pb.Command{Verb: pb.Command_RESET})
		}
		if len(w.runs) > 0 && w.runs[len(w.runs)-1].asked {
			takeSide(w)
		}
		w.launch()
	}
	if r := w.request; r.command != nil && (r.leader.node.leader != r.leader || w.now.Sub(r.sent) > 10*time.Second) {
		r.leader.inbox = append(r.leader.inbox, func() { r.leader.c.Cancel(r.id) })
		if w.request = (request{}); r.command.Nonce != 0 && r.leader.node.leader != r.leader {
			w.unanswered = r.command
		}
	}
	w.sendAgain()
	if w.request.command.GetVerb() == pb.Command_RESET && !w.finished[w.request.command.Nonce] {
		w.resetAt = w.now.Add(3 * time.Second)
	}
	if w.survey(); w.rand.IntN(10) == 0 {
		checkStore(w)
	}
}

func checkStuck(w *world) {
	r := w.runs[len(w.runs)-1]
	floor := w.ledger().Floor
	for _, f := range w.facts {
		if f.id >= floor && !f.saved.IsZero() && f.saved.Before(r.launched) && !f.excused && !f.passed && f.call.at.After(w.resetAt) &&
			w.newer(f) < int(w.settings.Keep) && !w.waitedFor(f, r) {
			w.violate("%s was told that everything is lost, though %d is whole", r.id, f.id)
		}
	}
}

func (w *world) later(do func()) {
	w.undo = append(w.undo, timed{w.now.Add(time.Duration(w.rand.ExpFloat64() * float64(4*time.Second))), do})
}

// victims picks a node, a leader, some voters, a rack or a row, two racks or everything.
func (w *world) victims() []*node {
	a, b := w.nodes[w.rand.IntN(len(w.nodes))], w.nodes[w.rand.IntN(len(w.nodes))]
	kind := w.rand.IntN(8)
	return slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool {
		return ![]bool{n == a, n.leader != nil, n.leader != nil, w.rand.IntN(2) == 0, n.domain == a.domain, cmp.Or(n.row, n.domain) == cmp.Or(a.row, a.domain),
			n.domain == a.domain || n.domain == b.domain, true}[kind]
	})
}

// leastQuorum is just enough of the newest epoch's voters, the leader among them, to go on committing.
func (w *world) leastQuorum() (nodes []*node) {
	if len(w.groups) > 0 {
		g := w.groups[len(w.groups)-1]
		for _, v := range g.voters[:len(g.voters)/2+1] {
			nodes = append(nodes, w.voter(g, v))
		}
	}
	return nodes
}

func (w *world) fault() {
	victims := w.victims()
	switch kind := w.rand.IntN(15); kind {
	case 0, 1, 2, 3:
		for _, n := range victims {
			held := n.copies
			if cutPower(w, n); kind >= 2 {
				w.amnesia = w.now
			}
			if kind == 2 {
				w.wipe(n)
			} else if kind == 3 && n.backup != nil {
				w.logf("old disk on %s", n.name)
				n.disk, w.reverted = n.backup.afterPowerCut(), w.now
			} else {
				n.backup = new(n.afterPowerCut())
			}
			for id := range held {
				_, still := n.copies[id]
				w.harmed[id] = w.harmed[id] || !still
			}
			w.later(func() { w.start(n) })
		}
		if len(victims) == len(w.nodes) && w.rand.IntN(2) == 0 {
			w.reallocate()
		}
	case 4, 5:
		for _, n := range victims {
			w.logf("freeze %s", n.name)
			n.frozen = n.up
			w.later(func() { w.logf("thaw %s", n.name); n.frozen = false })
		}
	case 6, 7, 12:
		cut := w.rand.IntN(3)
		if kind == 12 {
			victims, cut = w.leastQuorum(), 1
		}
		for _, n := range w.nodes {
			if n.side = 0; slices.Contains(victims, n) {
				n.side = 1
				w.logf("cut off %s; side %d loses the store", n.name, cut)
			}
			n.cutFromStore = n.side == cut
		}
		w.undo = append(w.undo, timed{w.now.Add(time.Duration(w.rand.IntN(20)) * time.Second), func() {
			w.logf("partition ends")
			for _, n := range w.nodes {
				n.side, n.cutFromStore = 0, false
			}
		}})
	case 8:
		w.storeDown, w.flakiness = w.rand.IntN(2) == 0, 20
		w.logf("store trouble, down: %v", w.storeDown)
		w.later(func() { w.logf("store is well"); w.storeDown, w.flakiness = false, 0 })
	case 9:
		w.corrupt(victims)
	case 14:
		purge(w)
	case 13:
		fallBack(w)
	default:
		w.launch()
	}
	w.excuse()
}

// reallocate starts a new allocation, with all, some or none of the old nodes,
// or on a copy of the store, which hides what their disks hold.
func (w *world) reallocate() {
	w.allocation, w.amnesia = w.allocation+"'", w.now
	share := w.rand.IntN(4)
	if share == 3 {
		w.location += "'"
		w.logf("the store is copied")
	}
	for _, n := range w.nodes {
		if w.rand.IntN(2) < share {
			w.logf("%s is left behind", n.name)
			n.name, n.disk, n.backup, w.swapped = n.name+"'", w.newDisk(), nil, true
		}
	}
}

func (w *world) corrupt(victims []*node) {
	for _, n := range victims {
		if ids := slices.Sorted(maps.Keys(n.copies)); len(ids) > 0 {
			c := n.copies[ids[w.rand.IntN(len(ids))]]
			c.corrupt, w.harmed[c.bundle.Id] = true, true
			n.copies[c.bundle.Id] = c
			w.logf("corrupt a bundle of call %d of %s on %s", c.seq, c.run, n.name)
		}
	}
	keys := slices.DeleteFunc(slices.Sorted(maps.Keys(w.files)), func(key string) bool {
		return !strings.HasSuffix(key, ".bundle") && w.files[key+".copy"] == nil
	})
	if len(keys) > 0 {
		key := keys[w.rand.IntN(len(keys))]
		w.files[key] = []byte("bad")
		w.logf("corrupt %s", key)
	}
}

// destroy rots every copy of one of f's bundles, so that restores must look past it.
func (w *world) destroy(f *fact) {
	bundle := f.call.bundles[0]
	w.harmed[bundle] = true
	for _, n := range w.nodes {
		if c, has := n.copies[bundle]; has {
			c.corrupt = true
			n.copies[bundle] = c
		}
	}
	for key := range w.files {
		if strings.Contains(key, fmt.Sprintf("%016x", bundle)) {
			w.files[key] = []byte("bad")
		}
	}
	w.logf("corrupt every copy of a bundle of %d", f.id)
	w.excuse()
}

func (w *world) operate() {
	if len(w.facts) == 0 || w.request.command != nil {
		return
	}
	verbs := []pb.Command_Verb{pb.Command_PIN, pb.Command_PIN, pb.Command_UNPIN, pb.Command_DRAIN, pb.Command_VERIFY, pb.Command_LIST, pb.Command_STATUS, pb.Command_ROLLBACK, pb.Command_CLEAN}
	f := w.facts[max(0, len(w.facts)-1-w.rand.IntN(4))]
	command := &pb.Command{Verb: verbs[w.rand.IntN(len(verbs))], Id: f.id, Wait: true}
	if command.Verb == pb.Command_UNPIN {
		f.pinned, w.unpinned[f.id] = false, true
	}
	w.command(command)
}

func (w *world) command(command *pb.Command) {
	for _, i := range w.rand.Perm(len(w.nodes)) {
		if l := w.nodes[i].leader; l != nil {
			w.serial++
			id := w.serial
			w.stamp(command)
			w.request = request{id, command, l, w.now}
			l.inbox = append(l.inbox, func() { l.c.Command(id, command) })
			w.logf("command %v %d to %s", command.Verb, command.Id, l.node.name)
			return
		}
	}
}

func (w *world) answered(answer *pb.Answer) {
	command := w.request.command
	w.logf("answer to %v: %s", command.Verb, answer.Error)
	checkAnswer(w, w.request, answer)
	w.request = request{}
	if command.Verb == pb.Command_ROLLBACK && answer.Error == "" && w.now.Sub(epochStart) < faultTime && w.rand.IntN(2) == 0 {
		w.destroy(w.fact(command.Id))
	}
	if command.Verb == pb.Command_PIN && answer.Error == "" && !w.unpinned[command.Id] {
		f := w.fact(command.Id)
		f.revived = f.revived || !f.pinned && len(answer.Checkpoints) > 0 && answer.Checkpoints[0].State != "durable"
		if f.pinned = true; f.saved.IsZero() {
			f.saved = w.now
		}
	}
}
