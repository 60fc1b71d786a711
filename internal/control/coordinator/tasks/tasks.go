// Package tasks follows the work on bundles that nodes were ordered to do, and shares out the store's slots.
package tasks

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/coordinator/confirm"
	"halyard.example/kedge/internal/control/coordinator/copies"
	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/control/coordinator/term"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
)

// Task is work on one bundle that a node has been ordered to do.
type Task struct {
	id         uint64
	Kind       pb.Task_Kind
	Node       *fleet.Node
	Checkpoint *pb.Checkpoint
	Position   int
	Ranks      []*pb.Span
	FromOthers bool // see pb.Task
	Repairs    bool // it makes a missing copy
	// Finish gets the final report, or nil if the task was cancelled or its node was lost.
	Finish func(*pb.TaskReport)

	started  time.Time
	moved    time.Time
	done     int64
	stored   int64  // what the store has taken for those
	setback  string // as its node has last reported
	opened   bool   // its file in the store
	gateway  uint64
	requests int
	orphaned bool
	ended    bool

	use         Use
	weight      int64 // of its bundle
	rateCap     int64
	interrupted bool
	heldSince   time.Time
	heldFor     time.Duration // before that
	resumed     time.Time
}

// ID is how reports name the task.
func (t *Task) ID() uint64 { return t.id }

// Setback returns why its node is sending a piece to the store again, or "".
func (t *Task) Setback() string { return t.setback }

// Started returns when the task was ordered.
func (t *Task) Started() time.Time { return t.started }

// Moved returns when it last made progress, or had a reason to wait.
func (t *Task) Moved() time.Time { return t.moved }

// Done returns how many bytes it has done.
func (t *Task) Done() int64 { return t.done }

// Writing reports whether it is a drain that the store has let begin. It may show no progress until its first write ends.
func (t *Task) Writing() bool { return t.Kind == pb.Task_DRAIN && (t.opened || t.done > 0) }

// Interrupted reports whether it was ended only to free its slot, which says nothing of its node or its file.
func (t *Task) Interrupted() bool { return t.interrupted }

// Held reports whether it is a drain that waits to get its slot back.
func (t *Task) Held() bool { return !t.heldSince.IsZero() }

// age returns for how long a task that is not held has had its slot.
func (t *Task) age(now time.Time) time.Duration { return now.Sub(t.started) - t.heldFor }

// Ended reports whether it is over.
func (t *Task) Ended() bool { return t.ended }

func (t *Task) Bundle() *pb.Bundle { return t.Checkpoint.Record.Bundles[t.Position] }

// mayWaitFor reports whether t may not have begun because its node is busy with other. Drains have a queue of their own.
func (t *Task) mayWaitFor(other *Task) bool {
	return t.done == 0 && other.Kind != pb.Task_STAGE && t.Kind != pb.Task_DRAIN && other.Kind != pb.Task_DRAIN
}

// Tasks is all that the nodes have been ordered to do.
type Tasks struct {
	cat       catalog.Catalog
	term      *term.Term
	fleet     *fleet.Fleet
	copies    *copies.Copies
	confirmer *confirm.Confirmer

	tasks    []*Task
	lastTask uint64
	slots    *slots
	turns    *slots // for readers
	gateways gateways
	readers  int // nodes that want the store for a restore
	offers   [uses][]func(Room)
	using    [uses]int // slots
	upkeep   upkeep
	stalled  map[uint64]time.Duration // by bundle: how long its drains have stood still, in all, after they had begun to write
}

// New returns the Tasks of a new leader.
func New(tm *term.Term, fl *fleet.Fleet, cp *copies.Copies, wi *confirm.Confirmer) *Tasks {
	ts := &Tasks{cat: tm.Catalog(), term: tm, fleet: fl, copies: cp, confirmer: wi}
	fixed := int(ts.term.Settings().StoreSlots)
	ts.slots, ts.turns, ts.stalled = newSlots(fixed), newSlots(fixed), map[uint64]time.Duration{}
	ts.upkeep.failed = map[uint64]int64{}
	return ts
}

// All returns the tasks, with those that have ended since the last Step.
func (ts *Tasks) All() []*Task { return ts.tasks }

// Busy counts the store's slots that tasks use.
func (ts *Tasks) Busy() int { return ts.slots.busy }

// Start orders a task. One that needs a slot is started by a Room.
func (ts *Tasks) Start(t *Task) {
	ts.lastTask++
	t.id, t.started, t.moved, t.orphaned = ts.confirmer.Token(ts.lastTask), ts.term.Now(), ts.term.Now(), !t.Node.Live()
	ts.tasks, loadOf(t.Node).tasks = append(ts.tasks, t), append(loadOf(t.Node).tasks, t)
	t.gateway = gatewayOf(t.Node)
	t.Node.Touch()
	ts.useSlot(t, 1)
}

// End takes in a task's final report, or cancels it if that is nil.
func (ts *Tasks) End(t *Task, report *pb.TaskReport) {
	if t.ended {
		return
	}
	t.ended = true
	t.Node.Touch()
	loadOf(t.Node).tasks = slices.DeleteFunc(loadOf(t.Node).tasks, func(other *Task) bool { return other == t })
	if t.Kind == pb.Task_DRAIN && report.GetError() == "" && !t.Held() {
		ts.slots.finish(t.started, ts.term.Now(), report.GetStoredBytes())
	}
	ts.useSlot(t, -1)
	ts.upkeep.end(t, report)
	if report.GetError() != "" && !report.Corrupt {
		t.Node.NoteFailure(ts.term.Now())
	}
	if t.Finish != nil {
		t.Finish(report)
	}
}

// Step takes in progress, and ends the tasks that make none.
func (ts *Tasks) Step() {
	for _, t := range ts.tasks {
		ts.watchTask(t)
	}
	ts.tasks = slices.DeleteFunc(ts.tasks, func(t *Task) bool { return t.ended })
	maps.DeleteFunc(ts.stalled, func(bundle uint64, _ time.Duration) bool { return ts.copies.CommittedBundle(bundle) == nil })
	maps.DeleteFunc(ts.upkeep.failed, func(bundle uint64, _ int64) bool { return ts.copies.CommittedBundle(bundle) == nil })
}

func (ts *Tasks) watchTask(t *Task) {
	checking := t.Kind == pb.Task_CHECK || t.Kind == pb.Task_CHECK_STORE
	if t.orphaned || t.Checkpoint.Lost() && !checking || ts.cat.Find(t.Checkpoint.Record.Id) == nil {
		ts.End(t, nil)
		return
	}
	for _, r := range t.Node.Up().Report.GetTasks() {
		if r.Id != t.id {
			continue
		}
		if t.stored, t.setback, t.opened = r.StoredBytes, r.Setback, r.Opened; r.BytesDone != t.done { // mending counts twice: as it checks, and as it rewrites
			ts.upkeep.advance(t, r.BytesDone, ts.term.Now())
			t.done, t.moved = r.BytesDone, ts.term.Now()
			for _, other := range loadOf(t.Node).tasks {
				if other.mayWaitFor(t) {
					other.moved = ts.term.Now()
				}
			}
		}
		if r.Done {
			ts.End(t, r)
		}
	}
	if t.Node.Up().Report.GetWantsStore() && !loadOf(t.Node).granted {
		t.moved = ts.term.Now()
	}
	// The last bytes include a sync, which can take as long as the rest did. A prefetch
	// shows progress only by whole shards, and nothing waits for it.
	patience := cmp.Or(ts.term.Config().TaskStall, timing.TaskStall) + max(0, t.age(t.moved))
	still := min(ts.term.Since(t.moved), ts.term.Since(t.resumed))
	if t.Writing() { // a store may need longer still for one write or for the sync, so each try gets twice the time of the last
		patience += ts.stalled[t.Bundle().Id]
	}
	// A node that is sending a part again gives up by itself, and to begin anew would only add to the store's load.
	if t.Kind != pb.Task_STAGE && !t.ended && t.setback == "" && !t.Held() && still > patience {
		if t.Writing() {
			ts.stalled[t.Bundle().Id] += still
		}
		ts.End(t, &pb.TaskReport{Done: true, Error: "it made no progress"})
	}
}

// Rested reports whether a node can take another task of a kind.
func (ts *Tasks) Rested(n *fleet.Node, kind pb.Task_Kind, most int) bool {
	count := 0
	for _, t := range loadOf(n).tasks {
		if t.Kind == kind {
			count++
		}
	}
	return count < most && ts.term.Since(n.LastFailure()) > timing.TaskRetry
}

// Order returns what a task's node is told.
func (ts *Tasks) Order(t *Task) *pb.Task {
	order := &pb.Task{Id: t.id, Kind: t.Kind, Source: ts.copies.Source(t.Checkpoint, t.Position), Ranks: t.Ranks, FromOthers: t.FromOthers}
	if t.use != noSlot {
		order.StoreKey = ledger.BundleKey(t.Checkpoint.Dir, t.Position, t.Bundle().Id)
	}
	if t.Kind == pb.Task_DRAIN {
		order.BytesPerS, order.Requests = t.rateCap, uint32(t.requests)
	}
	if t.Held() {
		order.BytesPerS = 1 // at which it sends nothing
	}
	return order
}

// load is one node's share.
type load struct {
	tasks     []*Task
	granted   bool // it may read the store
	grantedAt time.Time
	read      int64 // since then
	reads     int   // that it may have under way
}

func loadOf(n *fleet.Node) *load { return fleet.Notes[load](n) }

// Of returns those of n that have not ended.
func (ts *Tasks) Of(n *fleet.Node) []*Task { return loadOf(n).tasks }

// Orphan takes in that n has lost its session.
func (ts *Tasks) Orphan(n *fleet.Node) {
	loadOf(n).granted = false
	for _, t := range loadOf(n).tasks {
		t.orphaned = true
	}
}
