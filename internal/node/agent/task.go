package agent

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/ranks"
)

// task is one pb.Task, from the first orders that list it to the first that do not.
type task struct {
	a       *Agent
	order   *pb.Task // the latest
	cancel  context.CancelFunc
	reader  *reader
	limiter *rate.Limiter
	read    tally
	stored  atomic.Int64
	done    bool
	err     error
}

// assign starts the new tasks, and cancels those no longer listed.
func (a *Agent) assign(orders []*pb.Task) {
	for id, t := range a.tasks {
		if !slices.ContainsFunc(orders, func(o *pb.Task) bool { return o.Id == id }) {
			t.cancel()
			delete(a.tasks, id)
		}
	}
	for _, o := range orders {
		t := a.tasks[o.Id]
		fresh := t == nil
		if fresh {
			t = &task{a: a, limiter: rate.NewLimiter(rate.Inf, rateBurst)}
			a.tasks[o.Id] = t
		}
		t.order = o
		if o.BytesPerS > 0 {
			t.limiter.SetLimit(rate.Limit(o.BytesPerS))
		} else {
			t.limiter.SetLimit(rate.Inf)
		}
		if fresh {
			t.start()
		}
	}
}

func (t *task) start() {
	a, order := t.a, t.order
	var ctx context.Context
	ctx, t.cancel = context.WithCancel(a.ctx)
	if order.Source.GetBundle() == nil {
		t.done, t.err = true, errors.New("the task names no bundle")
		a.notify()
		return
	}
	t.reader = a.newReader(&knownBundle{}, &t.read, func() *pb.Source { return t.order.Source })
	t.reader.background = order.Kind != pb.Task_STAGE
	go func() {
		err := t.perform(ctx, order)
		t.reader.close()
		if err != nil && ctx.Err() == nil {
			a.log.Warn("a task failed", "kind", order.Kind.String(), "bundle", bundleName(order.Source.Bundle.Id), "error", err)
		}
		a.mu.Lock()
		defer a.mu.Unlock()
		t.done, t.err = true, err
		a.notify()
	}()
}

func (t *task) perform(ctx context.Context, order *pb.Task) error {
	slots := t.a.working
	var work func(context.Context) error
	switch order.Kind {
	case pb.Task_STAGE:
		return t.stage(ctx, order.Ranks)
	case pb.Task_DRAIN:
		slots = t.a.draining
		work = func(ctx context.Context) error { return t.drain(ctx, order.StoreKey) }
	case pb.Task_FETCH:
		work = t.fetch
	case pb.Task_CHECK:
		work = t.check
	case pb.Task_CHECK_STORE:
		work = func(ctx context.Context) error { return t.checkStore(ctx, order.StoreKey) }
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
	report := &pb.TaskReport{Id: t.order.Id, Done: t.done, StoredBytes: t.stored.Load()}
	// A task that verifies two tiers counts both, so that the leader sees it move throughout.
	for _, tier := range []*atomic.Int64{&t.read.memory, &t.read.disk, &t.read.peer, &t.read.store} {
		report.BytesDone += tier.Load()
	}
	if t.err != nil {
		_, lost := errors.AsType[*lostError](t.err)
		report.Error, report.Corrupt = text(t.err), lost || errors.Is(t.err, bundle.ErrCorrupt)
	}
	return report
}

func (t *task) stage(ctx context.Context, wanted []*pb.Span) error {
	a, r := t.a, t.reader
	a.mu.Lock()
	if !slices.Contains(a.newest, r.bundle.Id) {
		a.newest = append(a.newest, r.bundle.Id)
		a.favour()
	}
	a.mu.Unlock()
	if err := r.readIndex(ctx); err != nil {
		return err
	}
	r.workers = stagingShards
	for i := range r.index.Shards {
		if s := &r.index.Shards[i]; ranks.Contains(wanted, s.Rank) {
			if err := r.stage(ctx, s, staging{}); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkFile verifies the index and every chunk of a holding's file.
func (t *task) checkFile(ctx context.Context, h *holding) error {
	if err := errors.Join(t.reader.checkRoot(h.index), diskError(h.file.CheckIndex())); err != nil {
		return err
	}
	return t.checkTier(ctx, t.reader.disk())
}

// checkTier verifies the chunks that one tier here has.
func (t *task) checkTier(ctx context.Context, from *origin) error {
	r := t.reader
	look := &try{answers: map[string]error{}}
	if err := r.pass(ctx, look, &order{refs: r.index.Refs()}, []*origin{from}); err != nil {
		return err
	}
	return look.answers["node "+from.node]
}

func (t *task) check(ctx context.Context) error {
	a, r := t.a, t.reader
	h := a.held(r.bundle.Id)
	if h == nil {
		return fmt.Errorf("node %s does not hold bundle %s", a.config.Name, bundleName(r.bundle.Id))
	}
	r.index = h.index
	var checks errgroup.Group
	checks.Go(func() error { return t.checkTier(ctx, r.memory()) })
	if h.file != nil {
		checks.Go(func() error { return t.checkFile(ctx, h) })
	}
	err := checks.Wait()
	if err != nil && a.held(r.bundle.Id) == nil {
		return errGivenUp
	}
	if errors.Is(err, bundle.ErrCorrupt) {
		r.blame(a.config.Name, err)
	}
	return err
}

func (t *task) checkStore(ctx context.Context, key string) error {
	r := t.reader
	latest := r.latest
	r.latest = func() *pb.Source {
		if key == "" {
			key = latest().StoreKey
		}
		return &pb.Source{Bundle: r.bundle, StoreKey: key}
	}
	var o *order
	return r.persist(ctx, func(look *try) (bool, error) {
		if o == nil {
			layout := r.loadLayout(ctx, look)
			if layout == nil {
				return false, nil
			}
			r.index, o = layout.Index, &order{refs: layout.Index.Refs()}
		}
		err := r.storePass(ctx, look, o)
		return len(o.refs) == 0, err
	})
}
