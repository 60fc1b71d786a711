package outputs

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"
)

// Owner is the user's word on the finished outputs of a job that has been moved or copied. It is empty if there is none.
// See client/c/outputs/finished.c.
type Owner string

func (o Owner) String() string { return string(o) }

// Type lists the values, for a command's help.
func (Owner) Type() string { return "own|others" }

// Set takes a flag's value.
func (o *Owner) Set(word string) error {
	if word != "own" && word != "others" {
		return errors.New("give own or others; to name a file, use --output")
	}
	*o = Owner(word)
	return nil
}

// NoteOwner passes the user's word on to the ranks.
func (k *Guard) NoteOwner(owner Owner) { k.owner = owner }

// NoteStore tells the ranks what the store's directory keeps if it is renamed, and no copy of it has. See client/c/outputs/finished.c.
// Where the system does not tell, a renamed store passes for a copy.
func (k *Guard) NoteStore(dir string) {
	var system unix.Statfs_t
	if handle, _, err := unix.NameToHandleAt(unix.AT_FDCWD, dir, unix.AT_SYMLINK_FOLLOW); err == nil && unix.Statfs(dir, &system) == nil {
		k.storeInode = fmt.Sprintf("%x-%x-%x", uint32(system.Fsid.Val[0]), uint32(system.Fsid.Val[1]), handle.Bytes())
	}
}
