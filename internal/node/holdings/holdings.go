package holdings

import (
	"fmt"
	"slices"

	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/node/tier"
)

// Holding is a whole, verified copy. It is in just one of three places. The ranks' buffers may have its shards as well.
type Holding struct {
	Index *bundle.Index
	root  []byte
	Own   *Own
	File  *tier.Stored
	Kept  *tier.Kept

	packed    int64        // the bytes of its chunks, unless it is a file
	versions  *pb.Versions // see pb.Holding
	listed    *pb.Holding  // as the last report had it; the board's lock guards it
	inTheWay  bool         // see pb.Holding; that lock guards it too
	inherited bool         // likewise
	thinned   bool         // likewise
	toCache   bool         // likewise; it can still be read once it is dropped
}

func KeyOf(x *bundle.Index, rank uint32) tier.Key { return tier.Key{Bundle: x.ID, Rank: rank} }

func Name(id uint64) string { return fmt.Sprintf("%016x", id) }

// InBuffers reports whether the ranks' buffers have all of a bundle.
func (set *Set) InBuffers(x *bundle.Index) bool {
	return !slices.ContainsFunc(x.Shards, func(s bundle.Shard) bool {
		return s.Bytes > 0 && !set.Pool.Has(KeyOf(x, s.Rank))
	})
}

// Flushing reports whether a whole copy is in memory only until the disk has it.
func (set *Set) Flushing() bool {
	for _, h := range set.all {
		if h.Own != nil && h.Own.diskErr == nil {
			return true
		}
	}
	return false
}

// hold lists a copy in place of any other of that bundle.
func (set *Set) hold(h *Holding) {
	if old := set.all[h.Index.ID]; old != nil {
		if old.Own != nil {
			old.Own.moved = h
		}
		h.inherited, h.thinned = old.inherited, old.thinned
		old.distrust()
		set.discard(old)
	}
	set.all[h.Index.ID] = h
	set.Notify()
}

// distrust has the file deleted when it is dropped, not written over.
func (h *Holding) distrust() {
	if h != nil && h.File != nil {
		h.File.Damaged.Store(true)
	}
}

func (set *Set) Drop(id uint64) {
	h := set.all[id]
	if h == nil {
		return
	}
	delete(set.all, id)
	set.Pool.Forget(id)
	set.discard(h)
	set.Notify()
}

func (set *Set) discard(h *Holding) {
	if h.Own != nil {
		h.Own.abort()
	}
	own := set.Cache.isOwn(h.Index)
	if h.Kept != nil && h.toCache {
		h.Kept.Cache(h.Index, own)
	} else if h.Kept != nil {
		h.Kept.Abort()
	}
	if h.File != nil {
		remove := h.File.Remove
		if h.toCache {
			remove = func() error { return set.Cache.takeFile(h.File, own) }
		}
		set.removing.Add(1)
		set.background.Go(func() { set.remove(remove) })
	}
}

func (set *Set) remove(file func() error) {
	if err := file(); err != nil {
		set.Log.Warn("cannot delete a bundle", "error", err)
	}
	set.removing.Add(-1)
	set.shedIfEmpty()
}

// shedIfEmpty deletes the reusable files of a node that holds nothing, as after `kedge clean`.
func (set *Set) shedIfEmpty() {
	set.Lock()
	empty := len(set.all) == 0
	set.Unlock()
	if empty {
		set.Disk.Shed()
	}
}

// Get returns the holding of a bundle as it is now. Holdings are replaced, never changed.
func (set *Set) Get(id uint64) *Holding {
	set.Lock()
	defer set.Unlock()
	return set.all[id]
}

// Has reports whether the node lists a bundle. The caller holds the board's lock.
func (set *Set) Has(id uint64) bool { return set.all[id] != nil }
