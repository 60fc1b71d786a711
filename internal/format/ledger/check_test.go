package ledger

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

func TestCheckKnowsAStoreThatIsNotItsOwn(t *testing.T) {
	check := func(log ...*pb.Ledger) error {
		st, err := store.Open(t.TempDir())
		require.NoError(t, err)
		for _, entry := range log {
			require.NoError(t, Append(t.Context(), st, entry))
		}
		return Check(t.Context(), st, &pb.Ledger{Number: 5, Epoch: 2, Nonce: 7})
	}
	own := func(number uint64) *pb.Ledger { return &pb.Ledger{Number: number, Epoch: 2, Nonce: 7} }
	foreign := func(number, epoch uint64) *pb.Ledger { return &pb.Ledger{Number: number, Epoch: epoch, Nonce: 8} }

	require.NoError(t, check(own(5)))
	require.NoError(t, check(own(20)), "compacted by a later leader")
	require.ErrorIs(t, check(foreign(5, 2)), ErrFenced)
	require.ErrorIs(t, check(foreign(30, 1)), ErrFenced)
	require.ErrorIs(t, check(own(3), foreign(4, 3)), ErrFenced, "a backup that a new epoch has claimed")
	for name, log := range map[string][]*pb.Ledger{"empty": nil, "a backup": {own(4)}, "a young job's": {foreign(1, 1)}} {
		require.Equal(t, errcode.Unreachable, errcode.CodeOf(check(log...)), name)
	}
}

func TestAnUnreadableTwinIsNeitherMissingNorDamaged(t *testing.T) {
	dir := t.TempDir()
	st, err := store.Open(dir)
	require.NoError(t, err)
	require.NoError(t, Append(t.Context(), st, &pb.Ledger{Number: 1, Epoch: 7}))
	first := filepath.Join(dir, logKey(1))
	require.NoError(t, os.Remove(first))
	require.NoError(t, os.Mkdir(first, 0o700))
	entry, err := ReadEntry(t.Context(), st, 1)
	require.NoError(t, err)
	require.EqualValues(t, 7, entry.Epoch)

	for _, spoil := range []func(string) error{func(twin string) error { return os.Truncate(twin, 0) }, os.Remove} {
		require.NoError(t, spoil(first+twinSuffix))
		_, err = ReadEntry(t.Context(), st, 1)
		require.ErrorIs(t, err, syscall.EISDIR)
		require.NotErrorIs(t, err, ErrDamaged)
		require.NotErrorIs(t, err, fs.ErrNotExist)
	}
}
