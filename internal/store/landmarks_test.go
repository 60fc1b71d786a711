package store_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/store"
)

func TestABareMountPointIsAnOutage(t *testing.T) {
	ctx, root := t.Context(), filepath.Join(t.TempDir(), "store")
	s, err := store.Open(root)
	require.NoError(t, err)
	require.NoError(t, s.Create(ctx, "log/1", nil))
	require.NoError(t, os.Rename(root, root+".away"))
	require.NoError(t, os.Mkdir(root, 0o700))

	_, err = s.Get(ctx, "log/2")
	require.Equal(t, errcode.Unreachable, errcode.CodeOf(err))
	require.Equal(t, errcode.Unreachable, errcode.CodeOf(s.Put(ctx, "checkpoints/1-1/bundle", strings.NewReader(""))))
	require.NoError(t, os.Remove(root), "nothing was written there")

	require.NoError(t, os.Rename(root+".away", root))
	require.NoError(t, s.Put(ctx, "checkpoints/1-1/bundle", strings.NewReader("")))
}
