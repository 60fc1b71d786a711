package vfs_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/base/vfs"
)

func TestAPathLeadsWhereTheKernelTakesIt(t *testing.T) {
	top, err := filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, err)
	require.NoError(t, os.MkdirAll(top+"/scratch/run/sub", 0o700))
	require.NoError(t, os.Mkdir(top+"/home", 0o700))
	for link, target := range map[string]string{"run": "../scratch/run", "again": top + "/home/run", "gone": "run/../absent/deep", "loop": "loop"} {
		require.NoError(t, os.Symlink(target, top+"/home/"+link))
	}
	t.Chdir(top + "/home/run")
	for path, want := range map[string][2]string{
		"store":                        {"/scratch/run/store", "/scratch/run/store"},
		"../store/":                    {"/scratch/store", "/scratch/store"},
		"absent/../store":              {"/scratch/run/store", "/scratch/run/store"},
		top + "/home/run/store":        {"/home/run/store", "/scratch/run/store"},
		top + "/home/again/./../store": {"/scratch/store", "/scratch/store"},
		top + "/home/run/sub/../../x":  {"/scratch/x", "/scratch/x"},
		top + "/home/gone/x":           {"/home/gone/x", "/scratch/absent/deep/x"},
		top + "/home/gone/../x":        {"/scratch/absent/x", "/scratch/absent/x"},
	} {
		abs, err := vfs.Abs(path)
		require.NoError(t, err, path)
		real, err := vfs.Real(path)
		require.NoError(t, err, path)
		require.Equal(t, [2]string{top + want[0], top + want[1]}, [2]string{abs, real}, path)
	}
	_, err = vfs.Abs(top + "/home/loop/../store")
	require.ErrorIs(t, err, syscall.ELOOP)
}
