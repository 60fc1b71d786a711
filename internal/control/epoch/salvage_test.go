package epoch

import (
	"os"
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

	_, err := Salvage(t.Context(), w.Store, w.Rand)
	require.NoError(t, err)
	look(t, w, 0)
	cat := look(t, w, time.Hour).Claimed
	require.Equal(t, "ocean", cat.Next.Job)
	require.EqualValues(t, 6, cat.Next.Floor)
	require.Len(t, cat.Checkpoints, 1)
	require.True(t, cat.Find(6).Durable && cat.Pinned(6))
}
