package store_test

import (
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/store"
)

func TestAnUnnoticedReadKeepsNoFileYoung(t *testing.T) {
	path, old := filepath.Join(t.TempDir(), "file"), time.Unix(1_000_000_000, 0)
	require.NoError(t, os.WriteFile(path, []byte("data"), 0o600))
	require.NoError(t, os.Chtimes(path, old, old))
	s, err := store.Open(filepath.Dir(path))
	require.NoError(t, err)
	ctx := store.Unnoticed(t.Context())
	_, err = s.Get(ctx, "file")
	require.NoError(t, err)
	end, err := s.Read(ctx, "file", -2, 2)
	require.NoError(t, err)
	defer end.Close()
	_, err = io.ReadAll(end)
	require.NoError(t, err)
	var stat syscall.Stat_t
	require.NoError(t, syscall.Stat(path, &stat))
	require.Equal(t, old.Unix(), stat.Atim.Sec)
}
