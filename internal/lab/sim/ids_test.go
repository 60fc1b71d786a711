package sim

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/format/ledger"
)

// spendIDs starts an epoch as if it had given nearly all the IDs that it gives before it makes way.
// That stops with the faults, since epochs that are shorter than a drain never end one.
func spendIDs(w *world, cat catalog.Catalog) {
	const spare = 100_000
	if w.idsPerEpoch > 0 && w.now.Sub(epochStart) < faultTime {
		cat.LastId = ledger.LastID(cat.Epoch()) - spare - w.idsPerEpoch
	}
}

func TestPromisesHoldAsEpochsRunOutOfIDs(t *testing.T) {
	first, count, log := *from, max(1, *seeds/4), (func(string))(nil)
	if *seed != 0 {
		first, count, log = *seed, 1, func(line string) { t.Log(line) }
	}
	for s := first; s < first+count; s++ {
		t.Run(fmt.Sprint(s), func(t *testing.T) {
			t.Parallel()
			w := newWorld(s, log, func(w *world) { w.idsPerEpoch = 4 })
			w.play()
			require.Empty(t, w.violation, "seed %d %s", s, w.violation)
		})
	}
}
