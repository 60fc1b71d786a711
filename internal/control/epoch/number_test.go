package epoch

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
)

const year = 365 * 24 * time.Hour

// claimAt returns the catalog that new agents get so long after some day in 2027.
func claimAt(t *testing.T, dir string, later time.Duration) catalog.Catalog {
	at, w := time.Date(2027, 3, 1, 0, 0, 0, 0, time.UTC).Sub(start)+later, watcher(t, dir, "a")
	if view := look(t, w, at-time.Minute); view.Claimed.State != nil {
		return view.Claimed
	}
	return look(t, w, at).Claimed
}

func TestIDsRiseAfterABackupThatNobodyRecovers(t *testing.T) {
	dir, backup := t.TempDir(), t.TempDir()
	claimAt(t, dir, 0)
	require.NoError(t, os.CopyFS(backup, os.DirFS(dir)))
	var lost uint64
	for start := range time.Duration(50) {
		lost = ledger.LastID(claimAt(t, dir, start*tick).Epoch())
	}
	require.Greater(t, claimAt(t, backup, 50*tick).LastId, lost)
}

func TestWrongClocksNeitherLowerTheIDsNorUseThemUp(t *testing.T) {
	dir := t.TempDir()
	last := ledger.LastID(claimAt(t, dir, 0).Epoch())
	for _, off := range []time.Duration{-time.Hour, 10 * year, 0, 10 * year, -30 * year, 100 * year, 14 * year, 15 * year} {
		cat := claimAt(t, dir, off)
		require.Greater(t, cat.LastId, last)
		last = ledger.LastID(cat.Epoch())
	}
	require.Less(t, last, uint64(1<<53-1_000_000_000*1_000_000), "a billion epochs are left")
}

func TestTimedEpochsGoOnAboveCountedOnes(t *testing.T) {
	// These are a new store's, one that `kedge recover` has raised, and the last that a wrong clock could bring.
	for _, counted := range []uint64{1, 610_000, ledger.FirstTimedEpoch - 1} {
		for _, off := range []time.Duration{0, -30 * year} {
			dir := t.TempDir()
			old := &pb.Ledger{Number: 1, Epoch: counted, Claims: []uint64{1}, Vacant: true}
			require.NoError(t, ledger.Append(t.Context(), watcher(t, dir, "a").Store, old))
			cat := claimAt(t, dir, off)
			require.GreaterOrEqual(t, cat.LastId, (counted+1)*1_000_000_000)
			require.GreaterOrEqual(t, cat.Serial, (counted+1)*1_000_000_000)
			require.Less(t, ledger.LastID(cat.Epoch()), uint64(1<<53))
			require.True(t, cat.Inherited(counted*1_000_000_000+999_999_999))
		}
	}
}

func TestABackupOfAnUnusedStoreKnowsNoneOfTheNodesRecords(t *testing.T) {
	lost := claimAt(t, t.TempDir(), 0)
	record := &pb.Record{Id: lost.LastId + 1, Epoch: lost.Epoch(), EpochNonce: lost.Stored.Nonce}
	require.False(t, lost.History().Foreign(record))
	require.True(t, claimAt(t, t.TempDir(), time.Hour).History().Foreign(record))
}

func TestCommandsDoNotGetAheadOfTheClock(t *testing.T) {
	w := watcher(t, t.TempDir(), "a")
	require.ErrorIs(t, Vacate(t.Context(), w.Store, look(t, w, 0).Entry.Epoch, 0), ledger.ErrFenced)
	for range 10 {
		_, err := NewVisitor(w.Store).Do(t.Context(), &pb.Command{Verb: pb.Command_RESET})
		require.NoError(t, err)
		entry, err := ledger.Read(t.Context(), w.Store)
		require.NoError(t, err)
		require.Less(t, entry.Epoch, epochAt(time.Now()))
	}
}
