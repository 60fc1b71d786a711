package plainfiles

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestARestoreThatThawsCannotReplaceALaterOnes(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "restart")
	frozen, err := Process{run: "a"}.claim(t.Context(), dir)
	require.NoError(t, err)
	root, err := os.OpenRoot(frozen)
	require.NoError(t, err)
	defer root.Close()

	later, err := Process{run: "b"}.claim(t.Context(), dir)
	require.NoError(t, err)
	put(t, later+"/f", "new")
	_, err = replace(dir, later)
	require.NoError(t, err)

	require.NoError(t, create(root, "sub/f", func(*os.File) error { return nil }))
	_, err = replace(dir, frozen)
	require.Error(t, err)
	require.NoError(t, expectText(dir+"/f", "new"))
}
