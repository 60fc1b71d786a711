package coordinator

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/control/storejob"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
)

// To a claim, a manifest that is slow looks like one that is missing.
func TestOnlyTheSecondReadOfAManifestLogsItsLoss(t *testing.T) {
	r := &teller{cast: newCast(t), saved: map[int64]*pb.Record{}}
	r.start("first", "", []string{"a", "b"})
	r.launch()
	r.save(1, []string{"durable"})
	r.save(2, []string{"durable"})
	s, old := r.s, r.s.c.cat.Checkpoints[0]
	names, err := s.store.List(t.Context(), old.Dir)
	require.NoError(t, err)
	for _, name := range names {
		if strings.HasPrefix(name, "manifest") {
			require.NoError(t, s.store.Delete(t.Context(), old.Dir+"/"+name))
		}
	}
	loggedAsLost := func() bool {
		s.pass(time.Minute)
		entry, err := ledger.Read(t.Context(), s.store)
		require.NoError(t, err)
		require.Equal(t, "second", entry.RosterAllocation, "the new epoch has written an entry")
		return entry.Durable[0].Lost
	}
	s.between, s.holds = nil, is[*storejob.ReadManifest]
	s.claim("second", "c", "d")
	require.False(t, loggedAsLost())
	s.release()
	require.True(t, loggedAsLost())
}
