package restore

import (
	"context"
	"slices"
	"sync"

	"halyard.example/kedge/internal/format/arrays"
	"halyard.example/kedge/internal/format/bundle"
)

// mostKeptBytes is enough for over a million regions. It comes out of the agent's own allowance, where the garbage collector doubles it.
// A node gets keptForBlock more for each block that it restores, which is less than it holds of that block's description anyway.
const mostKeptBytes, keptForBlock = 40 << 20, 64

// Revisits serves a restore that takes cells from the same bundles many times: for ranks that ask for one array after another, or for
// more blocks than one plan can have. Each time would otherwise cost a read of whole indexes, and a small array a read of whole chunks.
type Revisits struct {
	Blocks int // that are wanted, if that is known

	mu        sync.Mutex
	bundles   map[uint64]*visited // nil for one that had no room
	keptBytes int
	recent    recentChunks
}

type visited struct {
	known  *Known
	lookup *arrays.Lookup
}

// ReadIndex is r.ReadIndex for a new reader. It returns what the plan needs of the index. v may be nil.
func (v *Revisits) ReadIndex(ctx context.Context, r *Reader, plan *arrays.Plan) (*bundle.Index, error) {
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
	lookup, err := arrays.NewLookup(r.Index)
	v.mu.Lock()
	defer v.mu.Unlock()
	if _, seen := v.bundles[r.Bundle.Id]; seen || err != nil {
		return err
	} else if v.bundles == nil {
		v.bundles = map[uint64]*visited{}
	}
	if v.bundles[r.Bundle.Id] = nil; v.keptBytes+lookup.Bytes <= mostKeptBytes+keptForBlock*v.Blocks {
		v.keptBytes += lookup.Bytes
		v.bundles[r.Bundle.Id] = &visited{&Known{index: lookup.Index}, lookup}
	}
	return nil
}

// ReadCells is r.ReadCells for a small array. The next is likely to lie in the same chunks, so it keeps them.
func (v *Revisits) ReadCells(ctx context.Context, r *Reader, reads arrays.Reads) error {
	refs := slices.DeleteFunc(reads.Refs(), func(ref bundle.Ref) bool { return v.recent.use(chunkID{r.Bundle.Id, ref}, reads[ref].Take) })
	if len(refs) == 0 {
		return nil
	}
	return r.Read(ctx, &Order{Refs: refs, Deliver: func(ref bundle.Ref, chunk []byte) error {
		reads[ref].Take(chunk)
		v.recent.offer(r.src.held.Pool, chunkID{r.Bundle.Id, ref}, chunk)
		return nil
	}})
}

// Close gives the chunks' memory back. v may be nil.
func (v *Revisits) Close() {
	if v != nil {
		v.recent.close()
	}
}
