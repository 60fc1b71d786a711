package rehearse

import (
	"errors"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

const sharedMemory = "/dev/shm"

// ownSharedMemory gives this mount namespace shared memory that goes with it, as a dead node's does.
// What is there already may be input, so it can still be read.
func ownSharedMemory() error {
	outer, err := os.Open(sharedMemory)
	if err != nil {
		return err
	}
	defer outer.Close()
	entries, err := outer.ReadDir(-1)
	if err = errors.Join(err, unix.Mount("shm", sharedMemory, "tmpfs", unix.MS_NOSUID|unix.MS_NODEV, "")); err != nil {
		return err
	}
	for _, e := range entries {
		if strings.HasPrefix(e.Name(), "kedge-") { // the ranks stage their files under such a name
			continue
		}
		if err := showReadOnly(outer, e); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	return nil
}

func showReadOnly(outer *os.File, e os.DirEntry) error {
	tree, err := unix.OpenTree(int(outer.Fd()), e.Name(), unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC|unix.AT_RECURSIVE|unix.AT_SYMLINK_NOFOLLOW)
	if err != nil {
		return err
	}
	defer unix.Close(tree)
	path := filepath.Join(sharedMemory, e.Name())
	if e.IsDir() {
		err = os.Mkdir(path, 0o700)
	} else {
		err = os.WriteFile(path, nil, 0o600)
	}
	return errors.Join(err, unix.MountSetattr(tree, "", unix.AT_EMPTY_PATH|unix.AT_RECURSIVE, &unix.MountAttr{Attr_set: unix.MOUNT_ATTR_RDONLY}),
		unix.MoveMount(tree, "", unix.AT_FDCWD, path, unix.MOVE_MOUNT_F_EMPTY_PATH))
}
