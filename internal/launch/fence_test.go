package launch

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

func TestOnlyARenamedStoreKeepsTheNameOfItsClaims(t *testing.T) {
	t.Chdir(t.TempDir())
	run := func(dir string, before *pb.Notice) *pb.Notice {
		require.NoError(t, os.MkdirAll(dir, 0o700))
		st, err := store.Open(dir)
		require.NoError(t, err)
		defer st.Close()
		var f fence
		f.follow(t.Context(), st, before)
		f.raise(false, true, filepath.Base(dir))
		return f.describe(&pb.Notice{})
	}
	first := run("first", nil)
	require.NoError(t, os.Rename("first", "renamed"))
	require.Equal(t, "first", run("renamed", run("renamed", first)).Claim)
	require.Equal(t, "copy", run("copy", first).Claim)
}
