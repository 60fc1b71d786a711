package restore

import (
	"context"
	"slices"
	"sync"

	"halyard.example/kedge/internal/format/atlas"
	"halyard.example/kedge/internal/format/bundle"
)

// These keep Revisits to about 280 MiB, in the agent's own allowance.
const (
	mostRecentChunks = 48
	mostKeptRegions  = 1 << 20
)

// Revisits serves ranks that ask for one array after another. Each array would otherwise
// cost a read of whole indexes, and a small one a read of whole chunks.
type Revisits struct {
	mu      sync.Mutex
	bundles map[uint64]*visited
	regions int      // in those bundles
	recent  []recent // the least recently used first
}

type visited struct {
	known  *Known
	lookup func() (*atlas.Lookup, error)
}

// recent is a verified chunk. Its bytes are never changed.
type recent struct {
	bundle uint64
	ref    bundle.Ref
	chunk  []byte
}

// ReadIndex is r.ReadIndex for a new reader. It returns what the plan needs of the index. v may be nil.
func (v *Revisits) ReadIndex(ctx context.Context, r *Reader, plan *atlas.Plan) (*bundle.Index, error) {
	kept := v.find(r)
	if kept != nil {
		r.known = kept.known
	}
	if err := r.ReadIndex(ctx); err != nil {
		return nil, err
	}
	if kept = v.find(r); kept == nil {
		return r.Index, nil
	}
	lookup, err := kept.lookup()
	if err != nil {
		return nil, err
	}
	return lookup.Excerpt(plan), nil
}

// find returns what is kept of the reader's bundle, or nil. It keeps an index that the reader has, if there is room.
func (v *Revisits) find(r *Reader) *visited {
	if v == nil {
		return nil
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if kept := v.bundles[r.Bundle.Id]; kept != nil || r.Index == nil {
		return kept
	}
	index, regions := r.Index, v.regions
	for _, s := range index.Shards {
		regions += len(s.Regions)
	}
	if regions > mostKeptRegions {
		return nil
	} else if v.bundles == nil {
		v.bundles = map[uint64]*visited{}
	}
	v.regions, v.bundles[r.Bundle.Id] = regions, &visited{r.known, sync.OnceValues(func() (*atlas.Lookup, error) { return atlas.NewLookup(index) })}
	return v.bundles[r.Bundle.Id]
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
		v.recent = slices.Delete(v.recent, i, i+1)
	}
	if c.chunk != nil {
		v.recent = append(v.recent, c)
	}
	v.recent = slices.Delete(v.recent, 0, max(0, len(v.recent)-mostRecentChunks))
	return c.chunk
}
