package reader

import (
	"bytes"
	"context"
	"runtime"
	"sync"

	"halyard.example/kedge/internal/format/bundle"
)

const (
	// fewChunks is the most that a small read touches in one bundle. A larger one would only push the others out.
	fewChunks = 16
	// recentChunks take 128 MiB at most.
	recentChunks = 64
)

var buffers = sync.Pool{New: func() any { return new([bundle.ChunkBytes]byte) }}

// recent keeps the verified chunks of the latest small reads, since thousands of regions may lie in one.
type recent struct {
	mu     sync.Mutex
	chunks [recentChunks]keptChunk
	next   int
}

type keptChunk struct {
	layout *bundle.Layout
	ref    bundle.Ref
	data   []byte // never changed
}

func (r *recent) find(layout *bundle.Layout, ref bundle.Ref) []byte {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, kept := range r.chunks[:] {
		if kept.layout == layout && kept.ref == ref {
			return kept.data
		}
	}
	return nil
}

func (r *recent) keep(chunk keptChunk) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.chunks[r.next], r.next = chunk, (r.next+1)%recentChunks
}

// eachChunk visits verified chunks of one bundle, concurrently. The bytes last until visit returns, and it must not change
// them if the read is small, which means that it wants less than a chunk's worth.
func (c *Checkpoint) eachChunk(ctx context.Context, key string, layout *bundle.Layout, refs []bundle.Ref, workers int, small bool, visit func(bundle.Ref, []byte) error) error {
	missing := refs
	if small = small && len(refs) <= fewChunks; small {
		missing = nil
		for _, ref := range refs {
			if chunk := c.recent.find(layout, ref); chunk == nil {
				missing = append(missing, ref)
			} else if err := visit(ref, chunk); err != nil {
				return err
			}
		}
	}
	if len(missing) == 0 {
		return ctx.Err()
	}
	var refused error // visit's own error says nothing about the store
	var once sync.Once
	err := layout.Stream(bundle.InStore(ctx, c.store, key), missing, min(workers, runtime.GOMAXPROCS(0)), func(ref bundle.Ref, unpack bundle.Unpack) error {
		buffer := buffers.Get().(*[bundle.ChunkBytes]byte)
		defer buffers.Put(buffer)
		chunk := buffer[:layout.Index.Len(ref)]
		if err := unpack(chunk); err != nil {
			return err
		} else if small {
			c.recent.keep(keptChunk{layout, ref, bytes.Clone(chunk)})
		}
		err := visit(ref, chunk)
		if err != nil {
			once.Do(func() { refused = err })
		}
		return err
	})
	if err != nil && refused == nil {
		return explain(key, err)
	}
	return refused
}
