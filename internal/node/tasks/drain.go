package tasks

import (
	"cmp"
	"context"
	"io"
	"slices"
	"sync"

	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/node/restore"
	"halyard.example/kedge/internal/node/sched"
)

// rateBurst is the step in which a drain is paced and counted.
const rateBurst = 256 << 10

// drain writes the bundle to the store. It copies each chunk out of memory
// before it compresses it, so no rank ever waits for a buffer that a drain reads.
func (t *task) drain(ctx context.Context, key string) error {
	r := t.reader
	r.Workers = sched.CodecWorkers
	if err := r.ReadIndex(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	body, pipe := io.Pipe()
	var cause error
	encoded := make(chan struct{})
	go func() {
		cause = t.encode(ctx, &pacedWriter{ctx, t, pipe})
		close(encoded)
		pipe.CloseWithError(cause)
	}()
	err := t.set.sources.Store.Put(ctx, key, body)
	select {
	case <-encoded:
		// The store may not keep the meaning of an error in the body.
		return cmp.Or(cause, err)
	default:
		cancel()
		body.Close()
		<-encoded
		return err
	}
}

func (t *task) encode(ctx context.Context, w io.Writer) error {
	x := t.reader.Index
	out, err := bundle.NewWriter(w, x.ID)
	if err != nil {
		return err
	}
	spare := make(chan []byte, sched.CodecWorkers)
	for range cap(spare) {
		spare <- nil
	}
	var writing sync.Mutex
	err = t.reader.Read(ctx, &restore.Order{Refs: x.Refs(), Deliver: func(ref bundle.Ref, data []byte) error {
		t.set.Sched.AwaitPauses(ctx)
		var packed bundle.Packed
		room := <-spare
		err := t.set.Sched.Code(func() (err error) {
			packed, err = x.Pack(ref, room, data)
			return err
		})
		defer func() { spare <- packed.Stored }()
		if err != nil {
			return err
		}
		if packed.Fallback != nil {
			t.set.Log.Error("a chunk did not survive compression and is stored raw; check this node's memory, and report this", "error", packed.Fallback)
		}
		writing.Lock()
		defer writing.Unlock()
		return out.Put(packed)
	}})
	if err != nil {
		return err
	}
	size, err := out.Finish(x)
	t.stored.Store(size)
	return err
}

// pacedWriter counts a drain's bytes, and holds them to the task's rate.
type pacedWriter struct {
	ctx  context.Context
	task *task
	w    io.Writer
}

func (p *pacedWriter) Write(b []byte) (written int, err error) {
	for piece := range slices.Chunk(b, rateBurst) {
		if err := p.task.limiter.WaitN(p.ctx, len(piece)); err != nil {
			return written, err
		}
		n, err := p.w.Write(piece)
		written += n
		p.task.set.storeWritten.Add(int64(n))
		if err != nil {
			return written, err
		}
	}
	return written, nil
}
