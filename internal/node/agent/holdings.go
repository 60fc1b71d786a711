package agent

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"syscall"

	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/node/tier"
	"halyard.example/kedge/internal/node/transfer"
)

// holding is a whole, verified copy. It has a file, or else an intake that
// pins all of its shards in memory.
type holding struct {
	index  *bundle.Index
	root   []byte
	file   *tier.Stored
	intake *intake
}

func keyOf(x *bundle.Index, rank uint32) tier.Key { return tier.Key{Bundle: x.ID, Rank: rank} }

func bundleName(id uint64) string { return fmt.Sprintf("%016x", id) }

func (a *Agent) inMemory(x *bundle.Index) bool {
	return !slices.ContainsFunc(x.Shards, func(s bundle.Shard) bool {
		return s.Bytes > 0 && !a.pool.Has(keyOf(x, s.Rank))
	})
}

// flushing reports whether a whole copy is in memory only until the disk has it.
func (a *Agent) flushing() bool {
	for _, h := range a.holdings {
		if h.intake != nil && h.intake.file != nil && h.intake.noteDisk(nil) == nil {
			return true
		}
	}
	return false
}

// hurryFlushes stops this node's earlier bundles from giving way to replicas. Under a run of
// checkpoints they would otherwise never be written, and would each keep a buffer.
func (a *Agent) hurryFlushes() {
	for _, h := range a.holdings {
		if h.intake != nil && h.intake.purpose == own {
			h.intake.hurry()
		}
	}
}

// holdFile lists a synced copy in place of any other of that bundle.
func (a *Agent) holdFile(file *tier.Stored, root []byte) {
	if old := a.holdings[file.Index.ID]; old != nil {
		old.distrust()
		a.discard(old)
	}
	a.holdings[file.Index.ID] = &holding{index: file.Index, root: root, file: file}
	a.notify()
}

// distrust has the file deleted when it is dropped, not written over.
func (h *holding) distrust() {
	if h != nil && h.file != nil {
		h.file.Damaged.Store(true)
	}
}

func (a *Agent) drop(id uint64) {
	h := a.holdings[id]
	if h == nil {
		return
	}
	delete(a.holdings, id)
	a.pool.Forget(func(other uint64) bool { return other == id })
	a.discard(h)
	a.notify()
}

func (a *Agent) discard(h *holding) {
	if h.intake != nil {
		h.intake.abort()
	}
	if h.file != nil {
		a.background.Go(func() { a.remove(h.file) })
	}
}

func (a *Agent) remove(file *tier.Stored) {
	if err := file.Remove(); err != nil {
		a.log.Warn("cannot delete a bundle", "error", err)
	}
	a.mu.Lock()
	empty := len(a.holdings) == 0
	a.mu.Unlock()
	if empty { // as after `kedge clean`
		a.disk.Shed()
	}
}

// held returns the holding of a bundle as it is now. Holdings are replaced, never changed.
func (a *Agent) held(id uint64) *holding {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.holdings[id]
}

// favour tells the pool which bundles a restore here would ask for, and lets
// go of shards that were fetched for an earlier one.
func (a *Agent) favour() {
	ids := slices.Clone(a.newest)
	for _, r := range a.runs {
		for _, at := range r.attempts {
			for _, d := range at.drafts {
				if at.skip == nil {
					ids = append(ids, d.intake.id)
				}
			}
		}
	}
	a.pool.Favour(slices.Clone(ids))
	for _, t := range a.tasks {
		ids = append(ids, t.order.Source.GetBundle().GetId())
	}
	a.pool.Forget(func(id uint64) bool { return a.holdings[id] == nil && !slices.Contains(ids, id) })
}

// reportDamage tells the leader of a bad copy on a node, or with no name in the store.
func (a *Agent) reportDamage(id uint64, node string, cause error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if node == a.config.Name {
		a.holdings[id].distrust()
	}
	if slices.ContainsFunc(a.damage, func(d *pb.Damage) bool { return d.Bundle == id && d.Node == node }) {
		return
	}
	a.damageCount++
	a.damage = append(a.damage, &pb.Damage{Serial: a.damageCount, Bundle: id, Node: node, Detail: text(cause)})
	a.log.Warn("found a damaged copy", "bundle", bundleName(id), "holder", node, "error", cause)
	a.notify()
}

// errAbsent means that a tier here lacks one chunk, and may have others.
var errAbsent = errors.New("not in this tier")

// readMemory reads and verifies a chunk. If dst is the chunk's own place, nothing is copied.
func (a *Agent) readMemory(x *bundle.Index, ref bundle.Ref, dst []byte) error {
	found, whole := a.pool.Read(keyOf(x, ref.Rank), dst, int64(ref.Chunk)*bundle.ChunkBytes)
	if !found {
		return errAbsent
	}
	err := x.Verify(ref, dst)
	switch {
	case err == nil:
		return nil
	case !whole || a.held(x.ID) == nil:
		return errAbsent
	}
	return fmt.Errorf("in memory: %w", err)
}

// readDisk reads and verifies a chunk.
func (a *Agent) readDisk(x *bundle.Index, ref bundle.Ref, dst []byte) error {
	for {
		h := a.held(x.ID)
		if h == nil || h.file == nil {
			return errAbsent
		}
		err := h.file.Read(ref, dst)
		if err == nil {
			err = x.Verify(ref, dst)
		}
		// A file that was dropped or mended meanwhile is not damaged.
		if err == nil || a.held(x.ID) == h {
			return diskError(err)
		}
	}
}

// diskError counts a file that is gone or unreadable as corrupt, since asking again will not help.
func diskError(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, fs.ErrNotExist), errors.Is(err, syscall.EIO):
		return fmt.Errorf("on disk: %w: %w", bundle.ErrCorrupt, err)
	}
	return fmt.Errorf("on disk: %w", err)
}

// Index implements transfer.Holder.
func (a *Agent) Index(id uint64) (*bundle.Index, error) {
	if h := a.held(id); h != nil {
		return h.index, nil
	}
	return nil, transfer.ErrMissing
}

// Read implements transfer.Holder.
func (a *Agent) Read(ctx context.Context, id uint64, ref bundle.Ref) ([]byte, func(), error) {
	x, err := a.Index(id)
	if err != nil || !x.Has(ref) {
		return nil, nil, transfer.ErrMissing
	}
	data, release, err := a.serving.take(ctx, x.Len(ref))
	if err != nil {
		return nil, nil, err
	}
	failure := transfer.ErrMissing
	for _, read := range []func(*bundle.Index, bundle.Ref, []byte) error{a.readMemory, a.readDisk} {
		err := read(x, ref, data)
		if err == nil {
			return data, release, nil
		}
		if errors.Is(err, bundle.ErrCorrupt) {
			a.reportDamage(id, a.config.Name, err)
		}
		if !errors.Is(err, errAbsent) {
			failure = err
		}
	}
	release()
	return nil, nil, failure
}
