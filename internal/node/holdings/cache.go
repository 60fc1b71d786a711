package holdings

import (
	"context"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/node/tier"
)

// Cache is the bundles of the newest durable checkpoint that the node has dropped, and can still read. They are no copies:
// each may be gone or damaged by the next read, and nothing follows from that.
type Cache struct {
	set   *Set
	named atomic.Pointer[pb.CachedCall] // the last that a leader has named
}

// Cached is one of them.
type Cached struct {
	Index    *bundle.Index
	InMemory bool
	Read     Read
}

// wants reports whether a bundle is of the call that a leader has named.
func (c *Cache) wants(x *bundle.Index) bool {
	named := c.named.Load()
	return named.GetSeq() != 0 && x.Run == named.Run && x.Seq == named.Seq
}

func (c *Cache) stale(x *bundle.Index) bool { return !c.wants(x) }

// all leaves out the files of a disk that is in trouble.
func (c *Cache) all() (found []Cached) {
	set := c.set
	for _, l := range set.Pool.Cache.All() {
		found = append(found, Cached{l.Index, true, func(_ context.Context, _ *bundle.Index, ref bundle.Ref) (bundle.Packed, func(), error) {
			return set.IntoRoom(func(room []byte) (bundle.Packed, error) { return l.Read(ref, room) })
		}})
	}
	if set.Disk == nil || set.Disk.Trouble() != nil || set.silent.Load() {
		return found
	}
	for _, file := range set.Disk.Cached() {
		found = append(found, Cached{file.Index, false, func(ctx context.Context, _ *bundle.Index, ref bundle.Ref) (bundle.Packed, func(), error) {
			return set.readFile(ctx, file, ref)
		}})
	}
	return found
}

// Find returns what the cache has of a bundle, or nil.
func (c *Cache) Find(id uint64) *Cached {
	for _, cached := range c.all() {
		if cached.Index.ID == id {
			return &cached
		}
	}
	return nil
}

// only returns what the cache has of the bundle with that index, unless the node holds it.
func (c *Cache) only(x *bundle.Index) *Cached {
	if c.set.Get(x.ID) != nil {
		return nil
	} else if cached := c.Find(x.ID); cached != nil && cached.Index == x {
		return cached
	}
	return nil
}

// follow gives up what the leader no longer names. The caller holds the board's lock.
func (c *Cache) follow(named *pb.CachedCall) {
	if named == nil {
		return
	}
	set, changed := c.set, !proto.Equal(named, c.named.Swap(named))
	if set.Pool.Cache.Uncache(c.stale) {
		set.Notify()
	}
	if set.Disk != nil && changed {
		set.background.Go(func() {
			if set.Disk.Uncache(c.stale) {
				set.shedIfEmpty()
				set.Notify()
			}
		})
	}
}

// takeFile is a dropped file's Remove, if the cache wants it. The leader may name another call meanwhile.
func (c *Cache) takeFile(file *tier.Stored, own bool) error {
	err := file.Cache(own)
	c.set.Disk.Uncache(c.stale)
	c.set.Notify()
	return err
}

// isOwn reports whether this node has the first rank of a bundle. The caller holds the board's lock.
func (c *Cache) isOwn(x *bundle.Index) bool {
	if len(x.Shards) == 0 {
		return false
	}
	_, claimed := c.set.claims[x.Shards[0].Rank]
	return claimed
}
