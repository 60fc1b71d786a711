package plainfiles

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/base/vfs/powercut"
)

func put(t *testing.T, path, text string) {
	require.NoError(t, create(anywhere{}, path, func(f *os.File) error {
		_, err := f.WriteString(text)
		return err
	}))
}

func expectText(path, want string) error {
	text, err := os.ReadFile(path)
	if err == nil && string(text) != want {
		err = fmt.Errorf("%s holds %q", path, text)
	}
	return err
}

func onEachFileSystem(t *testing.T, test func(*testing.T, powercut.FileSystem)) {
	for _, system := range []powercut.FileSystem{powercut.POSIX, powercut.Lustre} {
		t.Run(string(system), func(t *testing.T) { test(t, system) })
	}
}

func TestAnExportWithASummaryIsWholeAfterAPowerCut(t *testing.T) {
	onEachFileSystem(t, func(t *testing.T, system powercut.FileSystem) {
		returned := false
		disk := powercut.Watch(t, system, func(root string) error {
			_, err := readSummary(root)
			if err != nil && !returned {
				return nil
			}
			return errors.Join(err, expectText(root+"/rank0/files/f", "ice"), expectText(root+"/rank1/files/f", "ice"))
		})
		staging := filepath.Join(disk.Root, ".unfinished")
		put(t, staging+"/rank0/files/f", "ice")
		put(t, staging+"/rank1/files/f", "ice")
		require.NoError(t, publish(t.Context(), staging, disk.Root, []int{0, 1}, Summary{Version: formatVersion}))
		returned = true
		disk.Cut()
	})
}

// A note vouches for its directory, so it must not come back without it.
func TestARestoredDirectoryOutlivesAPowerCut(t *testing.T) {
	onEachFileSystem(t, func(t *testing.T, system powercut.FileSystem) {
		restored, returned := note{ID: 7}, false
		disk := powercut.Watch(t, system, func(root string) error {
			n, err := readNote(root + "/restart")
			if err != nil || n.ID != restored.ID && !returned {
				return err
			}
			return expectText(root+"/restart/sub/f", "ice")
		})
		put(t, disk.Root+"/restart/sub/f", "old")
		put(t, disk.Root+"/fresh/sub/f", "ice")
		_, err := replace(disk.Root+"/restart", disk.Root+"/fresh")
		require.NoError(t, err)
		require.NoError(t, restored.write(t.Context(), disk.Root+"/restart"))
		returned = true
		disk.Cut()
	})
}
