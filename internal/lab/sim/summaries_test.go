package sim

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
)

// summarizingAll has leaders keep no record that they can do without, as those of a large job do.
func summarizingAll(w *world) { w.spareBundles = -1 }

// bundlesOf returns k's bundles, even if the catalog has only its summary.
func bundlesOf(w *world, k *pb.Checkpoint) []*pb.Bundle {
	if k.Summarized() {
		return w.fact(k.Record.Id).record.Bundles
	}
	return k.Record.Bundles
}

func TestPromisesHoldWithSummaries(t *testing.T) {
	first, count, log := *from, *seeds, (func(string))(nil)
	if *seed != 0 {
		first, count, log = *seed, 1, func(line string) { t.Log(line) }
	}
	for s := first; s < first+count; s++ {
		t.Run(fmt.Sprint(s), func(t *testing.T) {
			t.Parallel()
			w := newWorld(s, log, summarizingAll)
			w.play()
			require.Empty(t, w.violation, "seed %d %s", s, w.violation)
		})
	}
}
