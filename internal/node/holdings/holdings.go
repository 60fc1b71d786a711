package holdings

import (
	"fmt"
	"slices"

	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/node/board"
	"halyard.example/kedge/internal/node/tier"
)

// Holding is a whole, verified copy. It has a file, or else an intake that
// pins all of its shards in memory.
type Holding struct {
	Index  *bundle.Index
	root   []byte
	File   *tier.Stored
	Intake *Intake
}

func KeyOf(x *bundle.Index, rank uint32) tier.Key { return tier.Key{Bundle: x.ID, Rank: rank} }

func Name(id uint64) string { return fmt.Sprintf("%016x", id) }

func (set *Set) InMemory(x *bundle.Index) bool {
	return !slices.ContainsFunc(x.Shards, func(s bundle.Shard) bool {
		return s.Bytes > 0 && !set.Pool.Has(KeyOf(x, s.Rank))
	})
}

// Flushing reports whether a whole copy is in memory only until the disk has it.
func (set *Set) Flushing() bool {
	for _, h := range set.all {
		if h.Intake != nil && h.Intake.file != nil && h.Intake.noteDisk(nil) == nil {
			return true
		}
	}
	return false
}

// HurryFlushes stops this node's earlier bundles from giving way to replicas. Under a run of
// checkpoints they would otherwise never be written, and would each keep a buffer.
func (set *Set) HurryFlushes() {
	for _, h := range set.all {
		if h.Intake != nil && h.Intake.purpose == Own {
			h.Intake.hurry()
		}
	}
}

// holdFile lists a synced copy in place of any other of that bundle.
func (set *Set) holdFile(file *tier.Stored, root []byte) {
	if old := set.all[file.Index.ID]; old != nil {
		old.distrust()
		set.discard(old)
	}
	set.all[file.Index.ID] = &Holding{Index: file.Index, root: root, File: file}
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
	set.Pool.Forget(func(other uint64) bool { return other == id })
	set.discard(h)
	set.Notify()
}

func (set *Set) discard(h *Holding) {
	if h.Intake != nil {
		h.Intake.abort()
	}
	if h.File != nil {
		set.background.Go(func() { set.remove(h.File) })
	}
}

func (set *Set) remove(file *tier.Stored) {
	if err := file.Remove(); err != nil {
		set.Log.Warn("cannot delete a bundle", "error", err)
	}
	set.Lock()
	empty := len(set.all) == 0
	set.Unlock()
	if empty { // as after `kedge clean`
		set.Disk.Shed()
	}
}

// Get returns the holding of a bundle as it is now. Holdings are replaced, never changed.
func (set *Set) Get(id uint64) *Holding {
	set.Lock()
	defer set.Unlock()
	return set.all[id]
}

// ReportDamage tells the leader of a bad copy on a node, or with no name in the store.
func (set *Set) ReportDamage(id uint64, node string, cause error) {
	set.Lock()
	defer set.Unlock()
	if node == set.Name {
		set.all[id].distrust()
	}
	if slices.ContainsFunc(set.damage, func(d *pb.Damage) bool { return d.Bundle == id && d.Node == node }) {
		return
	}
	set.damageCount++
	set.damage = append(set.damage, &pb.Damage{Serial: set.damageCount, Bundle: id, Node: node, Detail: board.Text(cause)})
	set.Log.Warn("found a damaged copy", "bundle", Name(id), "holder", node, "error", cause)
	set.Notify()
}

// Has reports whether the node lists a bundle. The caller holds the board's lock.
func (set *Set) Has(id uint64) bool { return set.all[id] != nil }

// Favour tells the pool which bundles a restore here would ask for, and lets
// go of shards that were fetched for an earlier one.
func (set *Set) Favour() {
	ids := slices.Concat(set.Newest, set.Saving())
	set.Pool.Favour(slices.Clone(ids))
	ids = append(ids, set.Tasked()...)
	set.Pool.Forget(func(id uint64) bool { return !set.Has(id) && !slices.Contains(ids, id) })
}

// Describe returns a bundle that the node lists, or nil. The caller holds the board's lock.
func (set *Set) Describe(id uint64) *pb.Bundle {
	if h := set.all[id]; h != nil {
		return &pb.Bundle{Id: id, Root: h.root, Bytes: h.Index.Bytes()}
	}
	return nil
}
