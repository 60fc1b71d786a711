package outputs

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// NoteStore tells the ranks what the store's directory keeps if it is renamed, and no copy of it has. See client/c/outputs/finished.c.
// Where the system does not tell, a renamed store passes for a copy.
func (k *Guard) NoteStore(dir string) {
	var system unix.Statfs_t
	if handle, _, err := unix.NameToHandleAt(unix.AT_FDCWD, dir, unix.AT_SYMLINK_FOLLOW); err == nil && unix.Statfs(dir, &system) == nil {
		k.storeInode = fmt.Sprintf("%x-%x-%x", uint32(system.Fsid.Val[0]), uint32(system.Fsid.Val[1]), handle.Bytes())
	}
}
