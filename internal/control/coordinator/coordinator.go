// Package coordinator is the leader's logic: runs, attempts, restores, drains
// and repair. It does no I/O and reads no clock. Its driver feeds it events and
// calls Step, and acts on an Output only once the Output's entries are committed.
// That lets the coordinator apply each entry to its own catalog at once.
package coordinator

import (
	"cmp"
	"slices"
	"time"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/storejob"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/pb"
)

// Config is fixed for one term of one leader.
type Config struct {
	Hello *pb.Hello // the leader's own
	Term  uint64
	Nonce uint64 // random; keeps task IDs and confirmations apart from other leaders'
	// Stripes is the number of servers that the store deals bundles out to; 0 if it is not known.
	Stripes int
	// Keepers is how many nodes keep each commit record; 0 means maxKeepers.
	Keepers int
	// Heir says that the last leader handed over in good health, so every node is on its way.
	Heir bool
}

// Output is the result of one Step.
type Output struct {
	Entries []*pb.Entry
	Downs   []Down
	Jobs    []storejob.Job
	Answers map[uint64]*pb.Answer // by request
	Again   bool                  // step again at once
	Awaited bool                  // ranks wait for the next events, so step as soon as they come
	Soon    bool                  // something waits for a time shorter than a heartbeat
	News    bool                  // the status has changed in a way that a launcher acts on
	Heir    *pb.Voter             // hand the leadership over to it
	Fenced  bool                  // a newer epoch exists: leave this one
}

// Down is a message for one session.
type Down struct {
	Session uint64
	Message *pb.Down
}

// Coordinator is one leader's state. What is not in the catalog is rebuilt from
// the nodes' reports.
type Coordinator struct {
	// Leeway is how much longer than usual nodes may take to be heard, on a slow network. The driver sets it.
	Leeway time.Duration
	// Overdue says that a node has not answered its heartbeat in time. The driver sets it.
	Overdue bool

	config     Config
	cat        catalog.Catalog
	now        time.Time
	started    time.Time
	unanswered time.Time // since when Overdue has held
	out        Output

	fleet
	holdings
	runState
	clashState
	confirmation
	noticeState
	storeState
	taskState
	drainState
	flawState
	reachState
	viaStoreState
	memoryState
	recordState
	restState
	audienceState
	requests   []*request
	supervised time.Time // when a `kedge run` last asked for the status
	haltUnixMs int64

	again bool
}

// New returns a coordinator that owns cat.
func New(config Config, cat catalog.Catalog, now time.Time) *Coordinator {
	c := &Coordinator{config: config, cat: cat, now: now, started: now}
	c.nodes, c.sessions = map[string]*node{}, map[uint64]*node{}
	c.copies, c.damaged, c.rotten, c.strays = map[uint64][]held{}, map[place]string{}, map[uint64][]string{}, map[string]time.Time{}
	c.movedBundles, c.looks, c.writers = map[uint64]bool{}, map[uint64]*look{}, map[uint64]*node{}
	c.collected, c.kept.Waiting = map[call]bool{}, catalog.MaxOwed
	c.unrecorded, c.stalled = map[uint64]time.Time{}, map[uint64]time.Duration{}
	c.drainMoved = now // a drain in hand may have moved until the last leader's end
	c.resetRun()
	c.wanted, c.slots = cat.Version, newSlots(config.Stripes, int(config.Hello.Settings.StoreSlots))
	c.sweepDue, c.mendings = true, map[*storejob.Mend]*verification{}
	c.countLive() // sets what to keep, even if the roster is empty
	for _, m := range cat.Members {
		n := c.node(m.Name)
		n.hello.Domain, n.earlier = m.Domain, m.Earlier
	}
	c.takeAbsences()
	return c
}

// Step acts on everything that has happened since the last Step. It should also be called
// after each Beat, and ten times a second or more while an Output says Soon.
func (c *Coordinator) Step(now time.Time) Output {
	c.now, c.again = now, false
	if c.unanswered = earliest(c.unanswered, now); !c.Overdue {
		c.unanswered = time.Time{}
	}
	c.stepMembers()
	if c.cat.Active {
		c.recall()
		c.stepTasks()
		c.learnNotices()
		c.announceStored()
		c.stepRecords()
		c.stepRuns()
		c.stepSaves()
		c.witnessNotices()
		c.owePins()
		c.stepRounds()
		c.stepVouch()
		c.collect()
		c.stepFlaws()
		c.stepDrain()
		c.stepRepair()
	}
	c.stepRequests()
	c.stepConfirm()
	c.unlogged.update(c.cat.UnloggedMembers(), c.nodesStandIn(), c.live)
	c.stepStore()
	c.sendOrders()
	out := c.out
	out.Again = c.again
	out.Awaited = c.wanted > c.confirmed || len(c.unrecorded) > 0 || slices.ContainsFunc(c.cat.Checkpoints, func(k *pb.Checkpoint) bool { return !k.Saved() && !k.ViaStore() })
	out.Soon, out.News, out.Heir = out.Awaited || c.restless(), c.news(), c.heir()
	c.out, c.beaten = Output{}, false
	return out
}

// log applies an entry and hands it to the driver to commit.
func (c *Coordinator) log(entry *pb.Entry) {
	if k := c.cat.Find(entry.GetManifest()); k != nil && !k.Saved() {
		c.unannounced = append(c.unannounced, k)
	}
	if d := entry.GetDrained(); d != nil {
		c.movedBundles[c.cat.Find(d.Id).Record.Bundles[d.Position].Id] = true
	}
	c.cat.Apply(entry)
	c.out.Entries = append(c.out.Entries, entry)
	if entry.GetResetJob() {
		c.local, c.needed = nil, nil // see collect
	}
	switch entry.Op.(type) {
	case *pb.Entry_Commit_, *pb.Entry_Adopt, *pb.Entry_Collect, *pb.Entry_ResetJob, *pb.Entry_Begin_, *pb.Entry_EndRun, *pb.Entry_Abandon_:
		c.committed = nil
	case *pb.Entry_Save, *pb.Entry_Manifest, *pb.Entry_Drained_, *pb.Entry_Upkeep:
		c.stale = c.stale || c.unreachable > 0 || entry.GetDrained() == nil
	}
}

func (c *Coordinator) event(e *pb.Event) {
	e.UnixMs = c.now.UnixMilli()
	c.log(&pb.Entry{Op: &pb.Entry_Event{Event: e}})
}

func (c *Coordinator) settings() *pb.Settings { return c.config.Hello.Settings }

func (c *Coordinator) restoreWait() time.Duration {
	return time.Duration(c.settings().RestoreWaitMs) * time.Millisecond
}

func (c *Coordinator) since(t time.Time) time.Duration { return c.now.Sub(t) }

// Pace returns that of this cluster.
func (c *Coordinator) Pace() timing.Pace {
	pace := timing.Of(c.Size(), c.settings())
	pace.Leeway = c.Leeway
	return pace
}

// Heartbeat is also the time between a task's reports of progress.
func (c *Coordinator) Heartbeat() time.Duration { return c.Pace().Heartbeat }

// Size returns the number of nodes that the cluster has or expects.
func (c *Coordinator) Size() int { return max(len(c.all), int(c.settings().Nodes)) }

// reconnectTime is how long living nodes need to find a new leader.
func (c *Coordinator) reconnectTime() time.Duration { return c.Pace().Reconnect() }

func earliest(a, b time.Time) time.Time {
	if a.IsZero() || !b.IsZero() && b.Before(a) {
		return b
	}
	return a
}

func bySeq(a, b *attempt) int { return cmp.Compare(a.seq, b.seq) }
