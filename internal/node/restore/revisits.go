package restore

import (
	"context"
	"slices"
	"sync"

	"halyard.example/kedge/internal/format/atlas"
	"halyard.example/kedge/internal/format/bundle"
)

// Revisits lives in the agent's own allowance, where the garbage collector doubles it.
const (
	mostRecentBytes, mostRecentChunks = 96 << 20, 1024
	mostKeptBytes                     = 40 << 20 // for about a million regions
)

// Revisits serves ranks that ask for one array after another. Each array would otherwise
// cost a read of whole indexes, and a small one a read of whole chunks.
type Revisits struct {
	mu                     sync.Mutex
	bundles                map[uint64]*visited // nil for one that had no room
	recent                 []recent            // the least recently used first
	keptBytes, recentBytes int
}

type visited struct {
	known  *Known
	lookup *atlas.Lookup
}

// recent is a verified chunk. Its bytes are never changed.
type recent struct {
	bundle uint64
	ref    bundle.Ref
	chunk  []byte
}

// ReadIndex is r.ReadIndex for a new reader. It returns what the plan needs of the index. v may be nil.
func (v *Revisits) ReadIndex(ctx context.Context, r *Reader, plan *atlas.Plan) (*bundle.Index, error) {
	kept, seen := v.find(r)
	if kept != nil {
		r.known, r.Index = kept.known, kept.lookup.Index
		return kept.lookup.Excerpt(plan), nil
	}
	if err := r.ReadIndex(ctx); err != nil || seen {
		return r.Index, err
	}
	return r.Index, v.keep(r)
}

// HasIndex reports whether ReadIndex will read nothing. v may be nil.
func (v *Revisits) HasIndex(r *Reader) bool {
	kept, _ := v.find(r)
	return kept != nil
}

// find returns what is kept of the reader's bundle, or nil, and whether that is settled.
func (v *Revisits) find(r *Reader) (kept *visited, seen bool) {
	if v == nil {
		return nil, true
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	kept, seen = v.bundles[r.Bundle.Id]
	return kept, seen
}

// keep remembers the reader's index, if there is room.
func (v *Revisits) keep(r *Reader) error {
	lookup, err := atlas.NewLookup(r.Index)
	v.mu.Lock()
	defer v.mu.Unlock()
	if _, seen := v.bundles[r.Bundle.Id]; seen || err != nil {
		return err
	} else if v.bundles == nil {
		v.bundles = map[uint64]*visited{}
	}
	if v.bundles[r.Bundle.Id] = nil; v.keptBytes+lookup.Bytes <= mostKeptBytes {
		v.keptBytes += lookup.Bytes
		v.bundles[r.Bundle.Id] = &visited{&Known{index: lookup.Index}, lookup}
	}
	return nil
}

// ReadCells is r.ReadCells for a small array. The next is likely to lie in the same chunks, so it keeps them.
func (v *Revisits) ReadCells(ctx context.Context, r *Reader, reads atlas.Reads) error {
	refs := slices.DeleteFunc(reads.Refs(), func(ref bundle.Ref) bool {
		chunk := v.use(recent{bundle: r.Bundle.Id, ref: ref})
		if chunk != nil {
			reads[ref].Take(chunk)
		}
		return chunk != nil
	})
	if len(refs) == 0 {
		return nil
	}
	return r.Read(ctx, &Order{Refs: refs, Deliver: func(ref bundle.Ref, chunk []byte) error {
		reads[ref].Take(v.use(recent{r.Bundle.Id, ref, slices.Clone(chunk)}))
		return nil
	}})
}

// use returns the bytes of a chunk, or nil if neither c nor v has them.
func (v *Revisits) use(c recent) []byte {
	v.mu.Lock()
	defer v.mu.Unlock()
	if i := slices.IndexFunc(v.recent, func(r recent) bool { return r.bundle == c.bundle && r.ref == c.ref }); i >= 0 {
		c = v.recent[i]
		v.recent, v.recentBytes = slices.Delete(v.recent, i, i+1), v.recentBytes-len(c.chunk)
	}
	if c.chunk != nil {
		v.recent, v.recentBytes = append(v.recent, c), v.recentBytes+len(c.chunk)
	}
	for v.recentBytes > mostRecentBytes || len(v.recent) > mostRecentChunks {
		v.recentBytes -= len(v.recent[0].chunk)
		v.recent = slices.Delete(v.recent, 0, 1)
	}
	return c.chunk
}
