package store_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/store"
)

func TestRootDoesNotWriteToAnotherUsersStore(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can give a file away")
	}
	dir := t.TempDir()
	s, err := store.Open(dir)
	require.NoError(t, err)
	require.NoError(t, store.CheckWriter(t.Context(), s, "key"))
	require.NoError(t, s.Create(t.Context(), "key", nil))
	require.NoError(t, store.CheckWriter(t.Context(), s, "key"))
	require.NoError(t, os.Chown(filepath.Join(dir, "key"), 65534, 65534))
	require.Equal(t, errcode.Denied, errcode.CodeOf(store.CheckWriter(t.Context(), s, "key")))
	files, err := os.ReadDir(dir)
	require.NoError(t, err)
	require.Len(t, files, 1)
}
