package agent

import (
	"cmp"
	"context"
	"io"
	"slices"
	"sync"

	"halyard.example/kedge/internal/format/bundle"
)

// rateBurst is the step in which a drain is paced and counted.
const rateBurst = 256 << 10

// drain writes the bundle to the store. It copies each chunk out of memory
// before it compresses it, so no rank ever waits for a buffer that a drain reads.
func (t *task) drain(ctx context.Context, key string) error {
	r := t.reader
	r.workers = codecWorkers
	if err := r.readIndex(ctx); err != nil {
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
	err := t.a.store.Put(ctx, key, body)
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
	x := t.reader.index
	out, err := bundle.NewWriter(w, x.ID)
	if err != nil {
		return err
	}
	spare := make(chan []byte, codecWorkers)
	for range cap(spare) {
		spare <- nil
	}
	var writing sync.Mutex
	err = t.reader.read(ctx, &order{refs: x.Refs(), deliver: func(ref bundle.Ref, data []byte) error {
		t.a.pauses.wait(ctx)
		t.a.coding <- struct{}{}
		packed, err := x.Pack(ref, <-spare, data)
		<-t.a.coding
		defer func() { spare <- packed.Stored }()
		if err != nil {
			return err
		}
		if packed.Fallback != nil {
			t.a.log.Error("a chunk did not survive compression and is stored raw; check this node's memory, and report this", "error", packed.Fallback)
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
		p.task.a.storeWritten.Add(int64(n))
		if err != nil {
			return written, err
		}
	}
	return written, nil
}
