package tasks

import (
	"context"
	"errors"
	"runtime"
	"time"

	"halyard.example/kedge/internal/base/sizing"
	"halyard.example/kedge/internal/base/tick"
	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/node/holdings"
	"halyard.example/kedge/internal/node/restore"
)

// keepersGrace is long, since a keeper's own link is what holds its chunks up. To ask another holder for one would send it twice.
const keepersGrace = time.Second

// fetch ends with a whole, verified copy, which is synced if the node has a disk. A node that has
// replaced another makes it from the shards that it has just restored, and so fetches them only once.
func (t *task) fetch(ctx context.Context) (err error) {
	held, r := t.set.held, t.reader
	defer func() {
		if err == nil {
			held.Mended(r.Bundle.Id)
		}
	}()
	r.Mending = true
	if err := r.ReadIndex(ctx); err != nil {
		return err
	}
	x := r.Index
	if h := held.Get(x.ID); h != nil && h.Own != nil {
		h.Own.Wait(ctx)
	}
	old := held.Get(x.ID)
	if h := old; h != nil {
		if r.CheckBuffers(ctx) != nil {
			held.Pool.Forget(x.ID)
		}
		if (h.File != nil || held.Disk == nil) && r.CheckHeld(ctx, h) == nil {
			return nil
		}
	}
	if err := held.AwaitDisk(ctx, x.ID); err != nil {
		return err
	}
	in := held.NewIntake(x.ID)
	defer in.Close()
	if held.Disk != nil {
		watching, stop := context.WithCancel(context.WithoutCancel(ctx))
		defer stop()
		go t.yieldWhileStalled(watching)
	}
	if r.Workers = t.set.Sched.Width(x.Bytes()); t.keeper { // its fetches share all of its cores
		r.Workers = max(r.Workers, min(runtime.GOMAXPROCS(0)/sizing.KeeperFetches, t.set.Sched.Need(x.Bytes()).Workers()))
		r.Grace = keepersGrace
	}
	err = r.Read(ctx, &restore.Order{Refs: x.Refs(), Sealed: func(ref bundle.Ref, chunk bundle.Sealed) error {
		return in.Copy(ctx, x, ref, chunk)
	}})
	if err != nil {
		return err
	}
	if err := in.Seal(ctx, x); err != nil || old == nil || old.File == nil {
		return err
	}
	return t.readBack(ctx, held.Get(x.ID))
}

// readBack verifies the copy that has replaced a damaged file, since the disk may have done the damage as it wrote.
// Its error is never bundle.ErrCorrupt, which would tell the leader that no good copy is left anywhere.
func (t *task) readBack(ctx context.Context, h *holdings.Holding) error {
	if h == nil || h.File == nil {
		return nil
	}
	err := t.reader.CheckHeld(ctx, h)
	if err == nil || errors.Is(err, bundle.ErrCorrupt) {
		t.set.held.Disk.NoteReadBack(err == nil)
	}
	if err != nil {
		return errors.New("the new copy does not verify either: " + err.Error())
	}
	return nil
}

// yieldWhileStalled keeps a fetch that waits for its disk from holding a turn at the store, which other nodes may need.
// A disk that hangs keeps the fetch even after it is cancelled.
func (t *task) yieldWhileStalled(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-tick.After(time.Second):
		}
		if t.set.held.Disk.Stalled() != nil {
			t.reader.YieldStore()
		}
	}
}
