package epoch

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// claimAt returns the epoch that new agents get so long after some day in 2027.
func claimAt(t *testing.T, dir string, later time.Duration) uint64 {
	at, w := time.Date(2027, 3, 1, 0, 0, 0, 0, time.UTC).Sub(start)+later, watcher(t, dir, "a")
	if view := look(t, w, at-time.Minute); view.Claimed.State != nil {
		return view.Entry.Epoch
	}
	return look(t, w, at).Claimed.Epoch()
}

func TestEpochsRiseAfterABackupThatNobodyRecovers(t *testing.T) {
	dir, backup := t.TempDir(), t.TempDir()
	require.EqualValues(t, 1, claimAt(t, dir, 0))
	require.EqualValues(t, 2, claimAt(t, dir, 2*time.Minute))
	require.NoError(t, os.CopyFS(backup, os.DirFS(dir)))
	var lost uint64
	for _, minutes := range []time.Duration{300, 302, 304, 1440} {
		lost = claimAt(t, dir, minutes*time.Minute)
	}
	require.Greater(t, claimAt(t, backup, 1450*time.Minute), lost)
}

func TestWrongClocksDoNotUseUpTheEpochs(t *testing.T) {
	const year = 365 * 24 * time.Hour
	dir := t.TempDir()
	last := claimAt(t, dir, 0)
	for _, off := range []time.Duration{10 * year, 0, 10 * year, -30 * year, 100 * year, 10 * year} {
		next := claimAt(t, dir, off)
		require.Greater(t, next, last)
		last = next
	}
	require.Less(t, last, uint64(530_000))
}
