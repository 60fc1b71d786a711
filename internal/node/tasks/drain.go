package tasks

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"unsafe"

	"golang.org/x/time/rate"

	"halyard.example/kedge/internal/node/holdings"
	"halyard.example/kedge/internal/node/tier"
)

// sliceBytes is the step in which a drain is paced, and moved from core to core.
const sliceBytes = 256 << 10

// drain writes the bundle to the store.
func (t *task) drain(ctx context.Context, key string) error {
	set, r := t.set, t.reader
	if e := set.takeEarly(r.Bundle.Id); e != nil {
		unread, err := t.drainEarly(ctx, key, e)
		if unread == nil || ctx.Err() != nil {
			return cmp.Or(unread, err)
		}
		// That pack had only this node's copy to read from.
	}
	if err := r.ReadIndex(ctx); err != nil {
		return err
	}
	for whole := set.Sched.Filled(); ; whole = false {
		p, err := set.startPack(ctx, r, whole)
		if err != nil {
			return err
		}
		unread, err := t.upload(ctx, key, p)
		p.close()
		if !whole || !errors.Is(unread, errSpool) {
			// The store may not keep the meaning of an error in the body.
			return cmp.Or(unread, err)
		}
		set.Log.Warn("compressing a bundle again", "bundle", holdings.Name(r.Bundle.Id), "error", unread)
	}
}

func (t *task) drainEarly(ctx context.Context, key string, e *early) (unread, err error) {
	defer e.close()
	select {
	case <-e.started:
	case <-ctx.Done():
		return context.Cause(ctx), nil
	}
	if e.pack == nil || !bytes.Equal(e.pack.root, t.reader.Bundle.Root) {
		return errSpool, nil
	}
	return t.upload(ctx, key, e.pack)
}

// upload returns the pack's own failure apart from the store's.
func (t *task) upload(ctx context.Context, key string, p *pack) (unread, err error) {
	scratch, free, err := t.set.Sched.Scratch.Take()
	if err != nil {
		return nil, err
	}
	defer free()
	body := &upload{ctx: ctx, task: t, spool: p.spool, scratch: scratch}
	if err = t.set.sources.Store.Put(ctx, key, body); err == nil {
		t.stored.Store(body.sent)
	}
	return body.failure, err
}

// upload is the body of a drain. It counts the bytes, and holds them to the task's rate.
type upload struct {
	ctx     context.Context
	task    *task
	spool   *spool
	scratch []byte

	blocks  int    // that have been begun
	rest    []byte // of the last
	covered int64  // the bundle's bytes in those blocks, before compression
	sent    int64
	failure error
}

func (u *upload) Read(b []byte) (n int, err error) {
	t := u.task
	t.set.Sched.Hop(sliceBytes)
	most, into, paced := sliceBytes, u.scratch, t.limiter.Limit() != rate.Inf
	if len(u.rest) == 0 {
		// A store that writes whole blocks itself gets them from the disk with no copy.
		if len(b) >= blockBytes && uintptr(unsafe.Pointer(&b[0]))%tier.Block == 0 && u.spool.file != nil && !paced {
			most, into = blockBytes, b
		}
		if u.rest, u.covered, err = u.spool.next(u.ctx, u.blocks, into); err != nil {
			if err != io.EOF { //nolint:errorlint // it is never wrapped
				u.failure = err
			}
			return 0, err
		}
		u.blocks++
	}
	n = min(len(b), len(u.rest), most)
	if paced {
		if err := t.limiter.WaitN(u.ctx, n); err != nil {
			return 0, err
		}
	}
	// The leader sees progress within a block too.
	t.drained.Add(max(0, u.covered-t.drained.Load()) * int64(n) / int64(len(u.rest)))
	if n > 0 && &b[0] != &u.rest[0] {
		copy(b, u.rest[:n])
	}
	u.rest = u.rest[n:]
	u.sent += int64(n)
	t.set.storeWritten.Add(int64(n))
	return n, nil
}
