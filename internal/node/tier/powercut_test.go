package tier

import (
	"bytes"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/base/vfs/powercut"
	"halyard.example/kedge/internal/format/bundle"
)

// reboot checks that a disk has the bundles that were promised, and none that is damaged.
func reboot(dir string, promised map[uint64]bool) error {
	d, err := OpenDisk(dir, 1<<20, noop)
	if err != nil {
		return err
	}
	defer d.Close()
	found, err := d.Mount("x")
	if err != nil {
		return err
	} else if len(found.Damaged) > 0 {
		return fmt.Errorf("damaged bundles: %v", found.Damaged)
	}
	memory, free, err := Scratch(5000)
	if err != nil {
		return err
	}
	defer free()
	missing := maps.Clone(promised)
	for _, s := range found.Files {
		if _, err := s.Read(bundle.Ref{Rank: 3}, memory); err != nil {
			return err
		} else if !bytes.Equal(memory[:5000], bytes.Repeat([]byte{byte(s.Index.ID)}, 5000)) {
			return fmt.Errorf("bundle %d has wrong bytes", s.Index.ID)
		}
		delete(missing, s.Index.ID)
	}
	if len(missing) > 0 {
		return fmt.Errorf("bundles %v are gone", slices.Sorted(maps.Keys(missing)))
	}
	return nil
}

func TestPowerCutAtEveryOperation(t *testing.T) {
	promised := map[uint64]bool{}
	disk := powercut.Watch(t, powercut.POSIX, func(root string) error { return reboot(root+"/new/dir", promised) })
	promise := func(s *Stored) *Stored {
		promised[s.Index.ID] = true
		disk.Cut()
		return s
	}
	d, _ := mount(t, disk.Root+"/new/dir")
	first := promise(commit(t, d, 1))

	// The second bundle is written over the first one's file.
	delete(promised, 1)
	require.NoError(t, first.Remove())
	second := promise(commit(t, d, 2))

	// The agent dies in Remove, before the sync. The next one writes over that file too.
	delete(promised, 2)
	require.NoError(t, d.Close())
	require.NoError(t, os.Rename(second.path, strings.TrimSuffix(second.path, ".bundle")+".part"))
	d, _ = mount(t, disk.Root+"/new/dir")
	promise(commit(t, d, 3))
}
