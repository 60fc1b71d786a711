package epoch

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
)

func TestSalvageGoesBehindNoCheckpointThatTheLostEntryMadeDurable(t *testing.T) {
	dir := t.TempDir()
	w := watcher(t, dir, "a")
	entry := look(t, w, 0).Entry
	entry.Number, entry.ResetAt, entry.Gaps = 2, 3, []*pb.Gap{{After: 4, Before: 6}}
	require.NoError(t, ledger.Append(t.Context(), w.Store, entry))
	for _, id := range []uint64{2, 5, 6} { // reset, passed over, durable
		require.NoError(t, ledger.WriteManifest(t.Context(), w.Store, ledger.Dir(id, id), &pb.Record{Id: id, Job: "ocean", Size: 8, Pin: true}))
	}
	require.NoError(t, os.WriteFile(filepath.Join(dir, "log", "000000000003"), []byte("KEDGE"), 0o600))

	_, err := Salvage(t.Context(), w.Store, w.Rand, start, nil)
	require.NoError(t, err)
	look(t, w, 0)
	cat := look(t, w, time.Hour).Claimed
	require.Equal(t, "ocean", cat.Next.Job)
	require.EqualValues(t, 6, cat.Next.Floor)
	require.Len(t, cat.Checkpoints, 1)
	require.True(t, cat.Find(6).Durable() && cat.Pinned(6))
}

func TestSalvageUndoesAResetWhoseFilesRemainOnlyIfABackupHasComeBack(t *testing.T) {
	for name, c := range map[string]struct {
		backup bool
		since  string // the job that has saved since
		floor  uint64
	}{"still to be deleted": {}, "put back": {backup: true, floor: 2}, "under another job": {backup: true, since: "ice"}} {
		dir, backup := t.TempDir(), t.TempDir()
		w := watcher(t, dir, "a")
		entry := look(t, w, 0).Entry
		entry.Number, entry.Job, entry.LastDrain = 2, "ocean", 2
		require.NoError(t, ledger.Append(t.Context(), w.Store, entry))
		require.NoError(t, ledger.WriteManifest(t.Context(), w.Store, ledger.Dir(2, 2), &pb.Record{Id: 2, Job: "ocean", Size: 8}))
		require.NoError(t, os.CopyFS(backup, os.DirFS(dir)))
		entry.Number, entry.Job, entry.ResetAt, entry.Tombstones = 3, c.since, 3, []string{ledger.Dir(2, 2)}
		require.NoError(t, ledger.Append(t.Context(), w.Store, entry))
		if c.backup {
			require.NoError(t, exec.Command("cp", "-r", backup+"/.", dir).Run())
		}

		_, err := Salvage(t.Context(), w.Store, w.Rand, start, nil)
		require.NoError(t, err)
		entry, err = ledger.Read(t.Context(), w.Store)
		require.NoError(t, err)
		require.Equal(t, c.floor, entry.Floor, name)
		require.Equal(t, []uint64{2}, entry.Pins, name)
	}
}
