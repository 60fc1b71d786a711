package coordinator

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/format/pb"
)

// Work pauses for a reconnect time after a node's loss, but for the same node only once in so many
// of those. Or one that keeps coming and going would stop repairs, and saves in one domain, for good.
const lossesApart = 30

// node is a member of the cluster, or one that is joining.
type node struct {
	hello     *pb.Hello
	session   uint64    // 0 while it is down
	changed   time.Time // when it last came up or went down
	awaited   time.Time // when its loss last set lastLoss
	joining   bool      // it has a session, but no entry has been logged since
	lost      bool      // it went down since the last Step
	unbroken  bool      // the same process reconnected before it was missed
	earlier   bool      // it was a member of an earlier allocation
	downSince time.Time // as the catalog has it; zero unless it is listed as absent
	prospect  prospect
	inherited []*pb.Record
	brought   broughtRecords
	lineage   *pb.Lineage // as of its first report

	up       *pb.Up // its latest, kept while it is down
	reported time.Time
	sent     *pb.Down
	dirty    bool      // its orders may have changed
	review   time.Time // when to look at them anyway, if ever

	partners   []*node
	keeper     bool // of commit records
	late       uint32
	skipped    time.Time // when a skip of its own was last counted in late
	refused    time.Time // when it last had no room for a bundle, with none about to come free
	starved    time.Time // when that bundle was its own
	crowded    bool      // its copies then took at least the room that it lacked, and not the job's own growth
	tasks      []*task
	failed     time.Time // when a task last failed here
	granted    bool      // it may read the store
	stripe     int       // on which it reads
	damageSeen uint64
}

func (n *node) name() string   { return n.hello.Name }
func (n *node) domain() string { return n.hello.Domain }
func (n *node) live() bool     { return n.session != 0 }

func (n *node) diskTrouble() bool { return n.up.GetReport().GetDiskTrouble() != "" }

// run returns the node's latest report of a run, or nil.
func (n *node) run(id string) *pb.RunReport {
	for _, r := range n.up.GetReport().GetRuns() {
		if r.Id == id {
			return r
		}
	}
	return nil
}

// fleet is the nodes, and what follows from which of them are up.
type fleet struct {
	nodes        map[string]*node
	sessions     map[uint64]*node
	all          []*node // by name
	live         []*node // by name
	departed     []*node // down for so long that they are no longer members
	rollCalled   bool    // since the living have had time to connect
	domains      int     // with a live node
	moved        bool    // a node came or went
	misplaced    bool    // that, or a change in a node's size, since the last placement
	lastLoss     time.Time
	wantedVoters []*pb.Voter
	placed       time.Time
	voters       []*pb.Voter // as the driver last saw them, the leader first
	keep         int
	unlogged     unloggedMembers
	recover      bool // the operator vouches that no earlier epoch is running
}

func (c *Coordinator) node(name string) *node {
	n := c.nodes[name]
	if n == nil {
		n = &node{hello: &pb.Hello{Name: name}, changed: c.started}
		if i := slices.IndexFunc(c.departed, func(d *node) bool { return d.name() == name }); i >= 0 {
			n.downSince = c.departed[i].downSince
			c.departed = slices.Delete(c.departed, i, i+1)
		}
		c.nodes[name] = n
		c.all, c.moved = append(c.all, n), true
	}
	return n
}

// Connect starts a node's session, and ends any earlier one. Sessions are
// numbered from 1. The node's copies count only from its new report on.
func (c *Coordinator) Connect(session uint64, first *pb.Up, now time.Time) {
	n := c.node(first.Hello.Name)
	n.unbroken = (n.live() || n.lost) && n.hello.Incarnation == first.Hello.Incarnation
	c.Disconnect(n.session, now)
	if n.hello.Incarnation != first.Hello.Incarnation {
		n.damageSeen, n.late, n.up = 0, 0, nil
	}
	n.hello, n.session, n.changed, n.joining, n.inherited, n.sent = first.Hello, session, now, true, first.Inherited, nil
	c.sessions[session], c.moved, n.lineage, n.prospect = n, true, first.Lineage, expected
	n.brought = bring(first.Inherited)
	c.addCopies(n, first.Report.GetHoldings())
	c.takeReport(n, first, now)
}

// Report replaces what is known of a session's node.
func (c *Coordinator) Report(session uint64, up *pb.Up, now time.Time) {
	if n := c.sessions[session]; n != nil {
		c.replaceCopies(n, n.up.Report.GetHoldings(), up.Report.GetHoldings())
		c.takeReport(n, up, now)
	}
}

func (c *Coordinator) takeReport(n *node, up *pb.Up, now time.Time) {
	if n.up != nil {
		c.countStoreUse(n, n.up.Report.GetUsage(), up.Report.GetUsage())
		if up.Report.GetUsage().GetRefusals() > n.up.Report.GetUsage().GetRefusals() {
			c.noteRefusal(n, up.Report, now)
		}
	}
	n.brought.keepOnly(up.Records)
	before, troubled := c.stateBytes(n), n.diskTrouble()
	n.up, n.reported = &pb.Up{Report: up.Report, Records: up.Records, Unsynced: up.Unsynced, Fence: up.Fence, Confirm: up.Confirm, Notices: up.Notices}, now
	if n.keeper || n.sent == nil || !midSave(up.Report) {
		n.dirty = true
	} else {
		n.review = earliest(n.review, now.Add(c.Pace().Lag))
	}
	if after := c.stateBytes(n); after > 2*before || before > 2*after || troubled != n.diskTrouble() {
		c.misplaced = true
	}
}

// midSave reports whether a node waits for nothing but an attempt's outcome, which all
// nodes will be told. Working out its orders at once would only delay that outcome.
func midSave(report *pb.Report) bool {
	runs := report.GetRuns()
	return len(runs) == 1 && runs[0].Number != 0 && len(runs[0].Attempts) > 0 && len(runs[0].Rounds) == 0
}

// Disconnect ends a session.
func (c *Coordinator) Disconnect(session uint64, now time.Time) {
	n := c.sessions[session]
	if n == nil {
		return
	}
	delete(c.sessions, session)
	c.removeCopies(n, n.up.Report.GetHoldings())
	n.session, n.changed, n.lost, n.joining, n.granted, c.moved = 0, now, true, false, false, true
	if now.Sub(n.awaited) > lossesApart*c.reconnectTime() {
		c.lastLoss, n.awaited = now, now
	}
	for _, t := range n.tasks {
		t.orphaned = true
	}
}

// stepMembers logs who has joined. A node gets no orders before an entry made
// after it connected is committed, so it never obeys a leader that was already deposed.
func (c *Coordinator) stepMembers() {
	if c.moved {
		c.learnMembers()
		slices.SortFunc(c.all, func(a, b *node) int { return strings.Compare(a.name(), b.name()) })
		c.admit()
		c.countLive()
	} else if !c.rollCalled && c.since(c.started) > c.reconnectTime() {
		c.callRoll()
	}
	if !c.cat.Active && c.blocker() == "" {
		c.doubtRoster()
		c.log(&pb.Entry{Op: &pb.Entry_Activate{Activate: c.rosterStands()}})
		c.event(&pb.Event{Kind: "epoch", Node: c.config.Hello.Name, Detail: fmt.Sprint("epoch ", c.cat.Epoch(), " started")})
		c.started, c.rollCalled = c.now, false
	}
	if c.cat.Active && c.cat.Next.RosterAllocation != c.cat.Next.Allocation && c.rosterStands() {
		c.log(&pb.Entry{Op: &pb.Entry_Activate{Activate: true}})
	}
	c.trustRoster()
	c.forgetAbsent()
	c.place()
}

// rosterStands reports whether a later epoch of this allocation should wait for half of the nodes here. The first few to start may all die.
func (c *Coordinator) rosterStands() bool {
	return !c.cat.NewAllocation || 2*len(c.live) > int(c.settings().Nodes)
}

func (c *Coordinator) admit() {
	change := &pb.Entry_Members{Announced: c.settings().Nodes}
	c.callRoll()
	joining := false
	for _, n := range c.all {
		member := &pb.Member{Name: n.name(), Domain: n.domain(), Disk: n.hello.Disk}
		if n.joining && !c.cat.HasMember(member) {
			change.Join = append(change.Join, member)
		}
		joining, n.joining, n.lost = joining || n.joining, false, false
	}
	if len(change.Join) > 0 {
		c.log(&pb.Entry{Op: &pb.Entry_Members_{Members: change}})
	} else if joining {
		c.log(&pb.Entry{Op: &pb.Entry_Barrier{Barrier: true}})
	}
}

func (c *Coordinator) countLive() {
	c.live, c.keep = nil, int(c.settings().Keep)
	for _, n := range c.all {
		if n.live() {
			c.live = append(c.live, n)
		}
		c.keep = max(c.keep, int(n.hello.Settings.GetKeep()))
	}
	c.domains, c.moved, c.misplaced, c.stale, c.wantedVoters = countDomains(c.live), false, true, true, nil
	c.mergeRules()
}

// blocker says why the epoch cannot serve yet. An earlier epoch that has lost
// the store goes on saving while it hears more than half of its roster, so this
// one waits for the other half.
func (c *Coordinator) blocker() string {
	roster := c.cat.Electorate
	have, need := c.countOf(roster, (*node).live), (len(roster)+1)/2
	if c.cat.Active || c.recover || have >= need || c.cat.NewAllocation {
		return ""
	}
	return fmt.Sprintf("%d of the %d nodes last listed in the store have joined, and %d must; if the others are gone for good, run `kedge recover`",
		have, len(roster), need)
}

func (c *Coordinator) countOf(roster []*pb.Member, test func(*node) bool) int {
	count := 0
	for _, m := range roster {
		if n := c.nodes[m.Name]; n != nil && test(n) {
			count++
		}
	}
	return count
}

func (c *Coordinator) anyAbsent() bool { return len(c.live) < len(c.all) }

func (c *Coordinator) absentNodes() []*node {
	return slices.DeleteFunc(slices.Clone(c.all), (*node).live)
}

// gathered reports whether the nodes that are running have had time to connect.
func (c *Coordinator) gathered() bool {
	return c.since(c.started) > c.reconnectTime() || len(c.all) >= int(c.settings().Nodes) && !c.awaitsNodes()
}

// forgetAbsent drops members that stay away once nothing waits for their copies.
// Until the store log knows that this epoch has saved, they may hold a newer checkpoint than it knows of.
func (c *Coordinator) forgetAbsent() {
	if !c.cat.HasSaved || !c.anyAbsent() || c.local == nil || c.leavesUnstored() || c.idleHalf() {
		return
	}
	newest, _ := c.cat.Choose(c.whole)
	for _, k := range c.cat.Checkpoints {
		// No restore waits for an old pin, and it is whole again if its nodes ever return.
		oldPin := c.cat.Pinned(k.Record.Id) && k.Record.Id < newest.GetRecord().GetId()
		awaited := k.Saved() && !k.Lost() && !k.PassedOver && !c.whole(k) && !oldPin
		// Once they are forgotten, damage to a copy that has no twin yet would count as a loss.
		if awaited || c.local[k.Record.Id] && !c.beyondRepair(k) && len(c.healthOf(k).short) > 0 {
			return
		}
	}
	c.forget(func(n *node) bool { return c.since(n.changed) > 2*c.restoreWait() })
}

func (c *Coordinator) forget(gone func(*node) bool) {
	change := &pb.Entry_Members{}
	c.all = slices.DeleteFunc(c.all, func(n *node) bool {
		if n.live() || !gone(n) {
			return false
		}
		change.Forget = append(change.Forget, n.name())
		delete(c.nodes, n.name())
		if !n.downSince.IsZero() {
			c.departed = append(c.departed, n)
		}
		return true
	})
	if len(change.Forget) > 0 {
		c.log(&pb.Entry{Op: &pb.Entry_Members_{Members: change}})
	}
}

// recall adopts the records of earlier epochs, and decides when enough nodes
// have returned for the catalog to be trusted.
func (c *Coordinator) recall() {
	// A foreign record may have the ID of one of the log's own, which must come first.
	c.adoptInherited(func(record *pb.Record) bool { return !c.cat.Foreign(record) })
	if !c.cat.Recalled {
		c.awaitRoster()
	}
	if c.cat.Recalled {
		c.adoptInherited(func(record *pb.Record) bool {
			return c.recover || !c.cat.Foreign(record) || !c.recordsMayBeAway() || !c.cat.MayHaveGiven(record)
		})
	}
	unheard := func(n *node) bool { return n.hello.Incarnation == 0 || len(n.inherited) > 0 }
	if !c.cat.AllHeard && c.cat.Recalled && !c.cat.ForgotUnheard && !c.cat.Stored.Unheard && !slices.ContainsFunc(c.all, unheard) {
		c.log(&pb.Entry{Op: &pb.Entry_AllHeard{AllHeard: true}})
	}
}

// adoptInherited takes in those of the live nodes' records that pass the test.
func (c *Coordinator) adoptInherited(test func(*pb.Record) bool) {
	for _, n := range c.live {
		var later []*pb.Record
		for _, record := range n.inherited {
			switch k := c.cat.Find(record.Id); {
			case !test(record):
				later = append(later, record)
			case c.cat.PinsAnother(record):
			case c.cat.Adoptable(record):
				c.log(&pb.Entry{Op: &pb.Entry_Adopt{Adopt: record}})
			case k != nil && catalog.IsRollback(k) && !c.cat.RolledBack(record.Id):
				// If it was found in the store, it takes effect from there, whether or not a node has its record.
			case awaitsLedger(k) && !k.InStore() && k.Record.EpochNonce == record.EpochNonce:
				// It was found in the store first. A node kept its record, so ranks may have heard that it is saved.
				c.log(&pb.Entry{Op: &pb.Entry_ViaStore_{ViaStore: &pb.Entry_ViaStore{Id: record.Id, Off: true}}})
			}
		}
		n.inherited = later
	}
}

// awaitRoster logs that the records have been gathered, unless nodes are still worth waiting for.
func (c *Coordinator) awaitRoster() {
	if c.cat.NewAllocation && c.allAnnouncedCame() {
		c.forget(func(n *node) bool { return n.hello.Incarnation == 0 })
	}
	if !c.cat.JobHasSaved() || !c.awaitsNodes() || c.recover || c.since(c.started) > c.restoreWait() {
		c.log(&pb.Entry{Op: &pb.Entry_Recalled{Recalled: true}})
	}
}

func countDomains(nodes []*node) int {
	seen := map[string]bool{}
	for _, n := range nodes {
		seen[n.domain()] = true
	}
	return len(seen)
}

// names lists nodes for people.
func names(nodes []*node) string {
	const most = 8
	var list []string
	for _, n := range nodes[:min(len(nodes), most)] {
		list = append(list, n.name())
	}
	text := strings.Join(list, ", ")
	if len(nodes) > most {
		text += fmt.Sprintf(" and %d more", len(nodes)-most)
	}
	return cmp.Or(text, "no node")
}
