package ledger

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

func openStore(t *testing.T) (store.Store, string) {
	dir := t.TempDir()
	st, err := store.Open(dir)
	require.NoError(t, err)
	t.Cleanup(func() { st.Close() })
	return st, dir
}

func TestAClaimFencesTheOldEpochEvenAfterCompaction(t *testing.T) {
	st, dir := openStore(t)
	old := &pb.Ledger{Number: 1, Epoch: 1, Claims: []uint64{1}}
	require.NoError(t, Append(t.Context(), st, old))
	require.NoError(t, Append(t.Context(), st, old), "the next leader of the epoch writes the same entry")
	require.NoError(t, Check(t.Context(), st, old))

	entry := &pb.Ledger{Epoch: 2, Claims: []uint64{1, 2}}
	for entry.Number = 2; entry.Number < 40; entry.Number++ {
		require.NoError(t, Append(t.Context(), st, entry))
	}
	require.NoError(t, Sweep(t.Context(), st, entry, 0, nil))
	files, err := os.ReadDir(filepath.Join(dir, logDir))
	require.NoError(t, err)
	require.Len(t, files, 2*(logTail+2))

	require.ErrorIs(t, Check(t.Context(), st, old), ErrFenced)
	require.ErrorIs(t, Renew(t.Context(), st, old, &pb.Lease{}), ErrFenced)
	require.ErrorIs(t, Append(t.Context(), st, &pb.Ledger{Number: 2, Epoch: 1}), ErrFenced)
}

func TestAnAppendInDoubtDoesNotHideTheClaimAfterIt(t *testing.T) {
	st, _ := openStore(t)
	known := &pb.Ledger{Number: 1, Epoch: 1}
	require.NoError(t, Append(t.Context(), st, known))
	require.NoError(t, Append(t.Context(), st, &pb.Ledger{Number: 2, Epoch: 1}))
	entry := &pb.Ledger{Epoch: 2, Claims: []uint64{1, 3}}
	for entry.Number = 3; entry.Number < 2*logTail; entry.Number++ {
		require.NoError(t, Append(t.Context(), st, entry))
	}
	require.NoError(t, Sweep(t.Context(), st, entry, 0, nil))
	require.ErrorIs(t, Check(t.Context(), st, known), ErrFenced)
}

func TestOneDamagedFileIsSurvivedAndTwoAreNotHidden(t *testing.T) {
	st, dir := openStore(t)
	for n := range uint64(2) {
		require.NoError(t, Append(t.Context(), st, &pb.Ledger{Number: n + 1, Floor: n + 10}))
	}
	// A valid entry in the wrong place is damage too.
	require.NoError(t, os.WriteFile(filepath.Join(dir, logKey(2)), Encode(&pb.Ledger{Number: 1}), 0o600))
	entry, err := Read(t.Context(), st)
	require.NoError(t, err)
	require.EqualValues(t, 11, entry.Floor)

	require.NoError(t, os.Truncate(filepath.Join(dir, logKey(2)+twinSuffix), 20))
	_, err = Read(t.Context(), st)
	require.ErrorIs(t, err, ErrDamaged)
}

func TestSweepDeletesOnlyWhatHasATombstoneOrNoManifest(t *testing.T) {
	st, dir := openStore(t)
	used, dead, later, unlisted, unfinished := Dir(1, 1), Dir(2, 2), Dir(3, 9), Dir(3, 3), Dir(4, 4)
	stay := []string{BundleKey(used, 7, 7), BundleKey(later, 7, 7), dead + "/notes.txt", dead + "/07/mine.bundle", checkpointsDir + "/results/07/0000000000000007.bundle"}
	stay = append(stay, BundleKey(unlisted, 7, 7), manifestKey(unlisted, 3)+twinSuffix)
	for _, key := range append(stay, BundleKey(unfinished, 7, 7), BundleKey(dead, 7, 7), BundleKey(dead, 8, 8)) {
		require.NoError(t, st.Put(t.Context(), key, strings.NewReader("x")))
	}
	require.NoError(t, WriteManifest(t.Context(), st, dead, &pb.Record{Id: 2}))
	require.NoError(t, Sweep(t.Context(), st, &pb.Ledger{Tombstones: []string{dead}}, 5, map[string]bool{used: true}))

	var left []string
	require.NoError(t, filepath.WalkDir(dir, func(path string, d os.DirEntry, err error) error {
		if err == nil && !d.IsDir() {
			left = append(left, strings.TrimPrefix(path, dir+"/"))
		}
		return err
	}))
	require.ElementsMatch(t, stay, left)
}

func FuzzUnseal(f *testing.F) {
	original := &pb.Record{Id: 7, Job: "ocean", Bundles: []*pb.Bundle{{Id: 1, Root: []byte("root")}}}
	f.Add(Encode(original))
	f.Add([]byte(magic))
	f.Fuzz(func(t *testing.T, data []byte) {
		if record := (&pb.Record{}); Decode(data, record) == nil {
			require.True(t, proto.Equal(original, record), "a changed file was accepted")
		}
	})
}
