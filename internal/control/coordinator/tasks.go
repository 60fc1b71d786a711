package coordinator

import (
	"maps"
	"slices"
	"time"

	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
)

// task is work on one bundle that a node has been ordered to do.
type task struct {
	id         uint64
	kind       pb.Task_Kind
	node       *node
	checkpoint *pb.Checkpoint
	position   int
	ranks      []*pb.Span
	repairs    bool // it makes a missing copy
	// finish gets the final report, or nil if the task was cancelled or its node was lost.
	finish func(*pb.TaskReport)

	started  time.Time
	moved    time.Time
	done     int64
	orphaned bool
	ended    bool
}

func (t *task) bundle() *pb.Bundle { return t.checkpoint.Record.Bundles[t.position] }

// usesSlot reports whether the task counts against the store's slots.
func (t *task) usesSlot() bool { return t.kind == pb.Task_DRAIN || t.kind == pb.Task_CHECK_STORE }

// mayWaitFor reports whether t may not have begun because its node is busy with other. Drains have a queue of their own.
func (t *task) mayWaitFor(other *task) bool {
	return t.done == 0 && other.kind != pb.Task_STAGE && t.kind != pb.Task_DRAIN && other.kind != pb.Task_DRAIN
}

type taskState struct {
	tasks    []*task
	lastTask uint64
	slots    *slots
	busy     int // slots in use
	readers  int // nodes that want the store
	rateCap  int64
	stalled  map[uint64]time.Duration // by bundle: how long its drains have stood still, in all, after they had begun to write
}

func (c *Coordinator) startTask(t *task) {
	c.lastTask++
	t.id, t.started, t.moved = c.token(c.lastTask), c.now, c.now
	c.tasks, t.node.tasks, t.node.dirty = append(c.tasks, t), append(t.node.tasks, t), true
	c.useSlot(t, 1)
}

func (c *Coordinator) endTask(t *task, report *pb.TaskReport) {
	if t.ended {
		return
	}
	t.ended, t.node.dirty = true, true
	t.node.tasks = slices.DeleteFunc(t.node.tasks, func(other *task) bool { return other == t })
	c.useSlot(t, -1)
	if report.GetError() != "" && !report.Corrupt {
		t.node.failed = c.now
	}
	if t.finish != nil {
		t.finish(report)
	}
}

// stepTasks takes in damage and progress, and lets readers at the store.
func (c *Coordinator) stepTasks() {
	for _, n := range c.live {
		for _, d := range n.up.Report.GetDamage() {
			// A node lists the damage of its own copy until that is mended, so it may be older than the session or the commit.
			if d.Serial > n.damageSeen || d.Node == n.name() && c.needed[d.Bundle] {
				c.noteDamage(place{d.Bundle, d.Node}, d.Detail)
			}
			if d.Serial > n.damageSeen {
				n.damageSeen, n.dirty = d.Serial, true
			}
		}
	}
	for _, t := range c.tasks {
		c.watchTask(t)
	}
	c.tasks = slices.DeleteFunc(c.tasks, func(t *task) bool { return t.ended })
	maps.DeleteFunc(c.stalled, func(bundle uint64, _ time.Duration) bool { return c.committedBundle(bundle) == nil })
	c.grantStore()
}

func (c *Coordinator) watchTask(t *task) {
	checking := t.kind == pb.Task_CHECK || t.kind == pb.Task_CHECK_STORE
	if t.orphaned || t.checkpoint.Lost() && !checking || c.cat.Find(t.checkpoint.Record.Id) == nil {
		c.endTask(t, nil)
		return
	}
	for _, r := range t.node.up.Report.GetTasks() {
		if r.Id != t.id {
			continue
		}
		if r.BytesDone != t.done { // mending counts twice: as it checks, and as it rewrites
			t.done, t.moved = r.BytesDone, c.now
			for _, other := range t.node.tasks {
				if other.mayWaitFor(t) {
					other.moved = c.now
				}
			}
		}
		if r.Done {
			c.endTask(t, r)
		}
	}
	if t.node.up.Report.GetWantsStore() && !t.node.granted {
		t.moved = c.now
	}
	// The last bytes include a sync, which can take as long as the rest did. A prefetch
	// shows progress only by whole shards, and nothing waits for it.
	patience, writing := timing.TaskStall+t.moved.Sub(t.started), t.kind == pb.Task_DRAIN && t.done > 0
	if writing { // a store that buffers the bytes may need longer still, so each try gets twice the time of the last
		patience += c.stalled[t.bundle().Id]
	}
	if t.kind != pb.Task_STAGE && !t.ended && c.since(t.moved) > patience {
		if writing {
			c.stalled[t.bundle().Id] += c.since(t.moved)
		}
		c.endTask(t, &pb.TaskReport{Done: true, Error: "it made no progress"})
	}
}

// rested reports whether a node can take another task of a kind.
func (c *Coordinator) rested(n *node, kind pb.Task_Kind, most int) bool {
	count := 0
	for _, t := range n.tasks {
		if t.kind == kind {
			count++
		}
	}
	return count < most && c.since(n.failed) > timing.TaskRetry
}

func (c *Coordinator) taskOrder(t *task) *pb.Task {
	order := &pb.Task{Id: t.id, Kind: t.kind, Source: c.source(t.checkpoint, t.position), Ranks: t.ranks}
	if t.usesSlot() {
		order.StoreKey = ledger.BundleKey(t.checkpoint.Dir, t.position, t.bundle().Id)
	}
	if t.kind == pb.Task_DRAIN {
		order.BytesPerS = c.rateCap
	}
	return order
}
