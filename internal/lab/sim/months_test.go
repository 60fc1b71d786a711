package sim

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
)

// A month is a checkpoint that the store's rule names by its step.
const monthSteps = 4

// rot is a month's file that was spoiled while the nodes still had to keep their copies.
type rot struct {
	bundle uint64
	key    string
}

// playMonths spoils a file of each month as it becomes durable, while the store comes and goes and an operator asks for drains.
// It returns how many it has spoiled. The nodes have room, so the last copy of such a file may go only once that is good again.
func playMonths(w *world) int {
	defer func() {
		for _, n := range w.nodes {
			w.kill(n)
		}
	}()
	rots := map[uint64]rot{}
	for w.now.Sub(epochStart) < faultTime && w.violation == "" {
		switch w.rand.IntN(200) {
		case 0:
			w.storeDown = true
			w.later(func() { w.storeDown = false })
		case 1:
			if w.request.command == nil {
				w.command(&pb.Command{Verb: pb.Command_DRAIN, Wait: true})
			}
		}
		w.step()
		durable := w.ledger().Durable
		for _, d := range durable {
			f := w.fact(d.Id)
			if _, done := rots[d.Id]; !done && f.record.Step%monthSteps == 0 && w.newer(f) == 0 {
				bundle := f.record.Bundles[0].Id
				rots[d.Id] = rot{bundle, ledger.BundleKey(d.Dir, 0, bundle)}
				w.files[rots[d.Id].key] = []byte("bad")
				w.logf("corrupt %s", rots[d.Id].key)
			}
		}
		for _, id := range slices.Sorted(maps.Keys(rots)) {
			if r := rots[id]; !w.goodInStore(r.key) && !w.heldGood(r.bundle) {
				w.violate("the last good copy of a bundle of checkpoint %d has gone, though the rule names it", id)
			}
		}
	}
	return len(rots)
}

func TestMonthsOutliveRot(t *testing.T) {
	first, count, spoiled := *from, min(*seeds, 20), 0
	if *seed != 0 {
		first, count = *seed, 1
	}
	for s := first; s < first+count; s++ {
		w := newWorld(s, nil, func(w *world) {
			w.settings.KeepRule, w.taskTicks, w.storeSpeed = "1,4steps:1000", 2, 30
		})
		if spoiled += playMonths(w); w.violation != "" {
			t.Errorf("seed %d %s", s, w.violation)
		}
	}
	require.Positive(t, spoiled)
}
