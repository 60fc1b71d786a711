package tasks

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/node/board"
	"halyard.example/kedge/internal/node/holdings"
	"halyard.example/kedge/internal/node/restore"
	"halyard.example/kedge/internal/node/tier"
	"halyard.example/kedge/internal/store"
)

// task is one pb.Task, from the first orders that list it to the first that do not.
type task struct {
	set      *Set
	order    *pb.Task // the latest
	cancel   context.CancelFunc
	reader   *restore.Reader
	rate     atomic.Int64  // of a drain; 0 is no cap
	parts    atomic.Uint32 // likewise
	read     restore.Tally
	drained  atomic.Int64 // of the bundle's bytes
	stored   atomic.Int64
	opened   atomic.Bool  // the file in the store
	slowed   atomic.Int64 // the ranks, by a drain; a duration
	setbacks store.Setbacks
	keeper   bool // the node was one when the task began
	done     bool
	err      error
}

// Obey starts the new tasks, and cancels those no longer listed.
func (set *Set) Obey() {
	orders := set.Orders.Tasks
	for id, t := range set.all {
		if !slices.ContainsFunc(orders, func(o *pb.Task) bool { return o.Id == id }) {
			t.cancel()
			delete(set.all, id)
		}
	}
	for _, o := range orders {
		t := set.all[o.Id]
		fresh := t == nil
		if fresh {
			t = &task{set: set, keeper: set.Orders.Keeper}
			set.all[o.Id] = t
		}
		t.order = o
		t.rate.Store(o.BytesPerS)
		t.parts.Store(o.Requests)
		if fresh {
			t.start()
		}
	}
}

func (t *task) start() {
	set, order := t.set, t.order
	var ctx context.Context
	ctx, t.cancel = context.WithCancel(set.Life)
	if order.Source.GetBundle() == nil {
		t.done, t.err = true, errors.New("the task names no bundle")
		set.Notify()
		return
	}
	t.reader = set.sources.NewReader(&restore.Known{}, &t.read, func() *pb.Source { return t.order.Source })
	t.reader.Background = order.Kind != pb.Task_STAGE
	go func() {
		began := time.Now()
		err := t.perform(ctx, order)
		t.reader.Close()
		if err == nil {
			set.Log.Info("did a task", "kind", order.Kind.String(), "bundle", holdings.Name(order.Source.Bundle.Id), "took_s", time.Since(began).Seconds())
		} else if ctx.Err() == nil {
			set.Log.Warn("a task failed", "kind", order.Kind.String(), "bundle", holdings.Name(order.Source.Bundle.Id), "error", err)
		}
		set.Lock()
		defer set.Unlock()
		t.done, t.err = true, err
		set.Notify()
	}()
}

func (t *task) perform(ctx context.Context, order *pb.Task) error {
	lanes := t.set.usual
	if t.keeper {
		lanes = t.set.asKeeper
	}
	slots := lanes.working
	var work func(context.Context) error
	switch order.Kind {
	case pb.Task_STAGE:
		if len(order.Ranks) == 0 {
			return t.sample(ctx, order.FromOthers)
		}
		return t.reader.ReadAhead(ctx, order.Ranks)
	case pb.Task_DRAIN:
		slots = lanes.draining
		work = func(ctx context.Context) error { return t.drain(ctx, order.StoreKey) }
	case pb.Task_FETCH:
		work = t.fetch
	case pb.Task_CHECK:
		work = t.reader.Check
	case pb.Task_CHECK_STORE:
		work = func(ctx context.Context) error { return t.reader.CheckStore(ctx, order.StoreKey) }
	default:
		return fmt.Errorf("unknown task %v: run one version of kedge on all nodes", order.Kind)
	}
	if err := slots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer slots.Release(1)
	return work(ctx)
}

func (t *task) report() *pb.TaskReport {
	report := &pb.TaskReport{Id: t.order.Id, Done: t.done, StoredBytes: t.stored.Load(), SlowdownUs: time.Duration(t.slowed.Load()).Microseconds()}
	// A task that verifies two tiers counts both, so that the leader sees it move throughout.
	if report.BytesDone = t.read.Total(); t.order.Kind == pb.Task_DRAIN {
		report.BytesDone, report.Opened = t.drained.Load(), t.opened.Load()
	} else if !t.done {
		report.BytesDone += t.read.Arriving()
	}
	if err := t.setbacks.Current(); err != nil {
		report.Setback = board.Text(err)
	}
	if t.err != nil {
		_, lost := errors.AsType[*restore.LostError](t.err)
		report.Error, report.Corrupt = board.Text(t.err), lost || errors.Is(t.err, bundle.ErrCorrupt)
		report.Unreadable = errors.Is(t.err, restore.ErrUnreadable)
		report.NoRoom = errcode.CodeOf(t.err) == errcode.NoRoom || errors.Is(t.err, tier.ErrFull)
	}
	return report
}

// sample shows that the bundle can be read.
func (t *task) sample(ctx context.Context, fromOthers bool) error {
	r := t.reader
	if err := r.ReadIndex(ctx); err != nil {
		return err
	}
	const samples = 4 // some may be all zeros, or be here already
	refs, order := r.Index.Refs(), &restore.Order{FromOthers: fromOthers}
	for i := 0; i < len(refs); i += len(refs)/samples + 1 {
		order.Refs = append(order.Refs, refs[i])
	}
	return r.Read(ctx, order)
}
