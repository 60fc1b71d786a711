package sim

import (
	"runtime"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
)

const (
	stateBytes  = 1 << 20
	packedBytes = stateBytes / 2
	asideBytes  = stateBytes / 10
)

// memory is a diskless node's limit. With a room of 0 it has none.
type memory struct {
	room                  int64
	refusals, ownRefusals uint64
}

func (n *node) fits(copies int, more int64) bool {
	return n.room == 0 || asideBytes+int64(copies)*packedBytes+more <= n.room
}

// hasBuffer gives up the node's only copy if the store has it, as an agent does that could not move it out of its buffers.
func hasBuffer(w *world, n *node) bool {
	if dispensable := n.down.Orders.GetDispensable(); !n.fits(len(n.copies), stateBytes) && len(n.copies) == 1 && len(dispensable) == 1 {
		checkDrop(w, n, dispensable[0])
		delete(n.copies, dispensable[0])
		w.excuse() // a fault may have taken the store's file
	}
	return n.fits(len(n.copies), stateBytes)
}

func admitsSnapshot(w *world, n *node) bool {
	if n.room == 0 {
		return true
	}
	if !hasBuffer(w, n) {
		n.refusals, n.ownRefusals = n.refusals+1, n.ownRefusals+1
	}
	return hasBuffer(w, n)
}

// admitsRestore fails the round now and then, as an agent does that has waited for room in vain.
func admitsRestore(w *world, n *node, p *part) bool {
	if n.room == 0 {
		return true
	}
	if !hasBuffer(w, n) && w.rand.IntN(20) == 0 {
		p.round.Error, p.round.ErrorCode = "no memory", int32(errcode.NoRoom)
	}
	return hasBuffer(w, n)
}

// admitsCopy takes a partner's copy after the node's own snapshot, unless that would leave no room for a restore.
func (n *node) admitsCopy(c bundleCopy) bool {
	if _, has := n.copies[c.bundle.Id]; has || n.room == 0 {
		return true
	} else if slices.ContainsFunc(n.parts, func(p *part) bool { return p.run.id == c.run && p.seq < c.seq && !p.exited }) {
		return false
	}
	staying := 1
	for id, other := range n.copies {
		if other.run == c.run && other.seq == c.seq || slices.Contains(n.down.Orders.GetLasting(), id) {
			staying++
		}
	}
	if !n.fits(len(n.copies)+1, 0) || !n.fits(staying, stateBytes) {
		n.refusals++
		return false
	}
	return true
}

func (n *node) reportMemory(report *pb.Report) {
	if n.room == 0 {
		return
	}
	report.Usage = &pb.Usage{MemoryCap: n.room, MemoryRoom: n.room, MemoryUsed: int64(len(n.copies)) * packedBytes, Refusals: n.refusals, OwnRefusals: n.ownRefusals}
	for _, h := range report.Holdings {
		h.PackedBytes = packedBytes
	}
	for _, r := range report.Runs {
		r.StateBytes = stateBytes
	}
}

// checkThinning requires that a checkpoint is left with one copy only where it could have been deleted but for its drain.
func checkThinning(w *world, l *leader, id uint64) {
	cat, newer := l.group.cat, 0
	if id == 0 {
		return
	}
	w.thinned++
	for _, k := range cat.Checkpoints {
		if k.Record.Id > id && w.counts(l, k) {
			newer++
		}
	}
	if newer < int(w.settings.Keep) || cat.Pinned(id) || id != cat.Drain.Id || id == cat.Run.GetChosen() {
		w.violate("checkpoint %d was left one copy, with %d good ones after it (pinned: %v)", id, newer, cat.Pinned(id))
	}
}

// gaveUpForRoom takes in a gap that ends where an epoch begins. Nodes that lack room may so give up what an earlier epoch has left them no record of,
// but a saved checkpoint only if a rollback or a later save has passed it over already (promise 7).
func gaveUpForRoom(w *world, gap *pb.Gap) bool {
	if w.nodes[0].room == 0 || !ledger.MaySpanEpochs(gap.Before-1, gap.Before) {
		return false
	}
	for _, f := range w.facts {
		if !covers([]*pb.Gap{gap}, f.id) {
			continue
		}
		if !f.saved.IsZero() && !f.passed && !f.expired && f.call.at.After(w.resetAt) {
			w.violate("checkpoint %d was given up for room, though nothing had passed it over", f.id)
		}
		f.passed = true
	}
	return true
}

// tighten gives every node no disk, and the memory for one of the three ways to save.
func tighten(w *world, seed uint64) {
	w.twist, w.settings.Keep, w.settings.Copies = plain, 1, 2
	for _, n := range w.nodes {
		n.diskless, n.room = true, stateBytes*[]int64{265, 215, 125}[seed%3]/100
	}
}

func newTightWorld(seed uint64, log func(string)) *world {
	w := newWorld(seed, log, func(w *world) { tighten(w, seed) })
	w.play()
	return w
}

// In three of these, a restore falls back while the remains of newer checkpoints fill a node.
// In the last, the leader changes just after an epoch has found an unlogged manifest.
func TestRareSeedsWithLittleMemory(t *testing.T) {
	for _, s := range []uint64{415, 433, 1191, 2102} {
		require.Empty(t, newTightWorld(s, nil).violation, "seed %d", s)
	}
}

// In the first two, a node returns with a copy of what the others gave up for room, and the store has lost it since.
// In the last, the purge comes while a dead node's order to drop stands.
func TestACopyThatReturnsAfterAPurgeStays(t *testing.T) {
	for _, s := range []uint64{1066, 1567, 739} {
		require.Empty(t, newTightWorld(s, nil).violation, "seed %d", s)
	}
}

func TestLittleMemoryCostsOnlyTime(t *testing.T) {
	if *seed != 0 {
		require.Empty(t, newTightWorld(*seed, func(line string) { t.Log(line) }).violation)
		return
	}
	var thinned atomic.Int64
	var all errgroup.Group
	all.SetLimit(runtime.GOMAXPROCS(0))
	for s := *from; s < *from+*seeds; s++ {
		all.Go(func() error {
			w := newTightWorld(s, nil)
			if thinned.Add(int64(w.thinned)); w.violation != "" {
				t.Errorf("seed %d %s", s, w.violation)
			}
			return nil
		})
	}
	require.NoError(t, all.Wait())
	require.Positive(t, thinned.Load(), "some drains must be left one copy")
}
