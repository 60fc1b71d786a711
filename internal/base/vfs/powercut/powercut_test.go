package powercut

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/base/vfs"
)

// The usual recipe is to sync a file, rename it, and sync its directory.
func TestWhichSyncsKeepANewName(t *testing.T) {
	for _, c := range []struct {
		name          string
		finish        func(dir string) error
		posix, lustre bool
	}{
		{"none", func(string) error { return nil }, false, false},
		{"the directory", vfs.Sync, true, false},
		{"the file again", func(dir string) error { return vfs.Sync(dir + "/new") }, false, false},
		{"SyncName", func(dir string) error { return vfs.SyncName(dir+"/new", dir) }, true, true},
	} {
		for system, want := range map[FileSystem]bool{POSIX: c.posix, Lustre: c.lustre} {
			t.Run(c.name+" on "+string(system), func(t *testing.T) {
				var kept bool
				disk := Watch(t, system, func(root string) error {
					text, _ := os.ReadFile(root + "/new")
					kept = kept && string(text) == "text"
					return nil
				})
				require.NoError(t, os.WriteFile(disk.Root+"/temp", []byte("text"), 0o600))
				require.NoError(t, vfs.Sync(disk.Root+"/temp"))
				require.NoError(t, vfs.Rename(disk.Root+"/temp", disk.Root+"/new"))
				require.NoError(t, c.finish(disk.Root))
				kept = true
				disk.Cut()
				require.Equal(t, want, kept)
			})
		}
	}
}
