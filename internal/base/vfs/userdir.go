package vfs

import (
	"cmp"
	"fmt"
	"os"
)

// userDirs is how many names UserDir tries. client/c/session/address.c has the same number.
const userDirs = 8

// UserDir names this user's directory in parent, which is open to all. That is kedge-UID, but another user may have
// the name, as one does who had this UID in a user namespace. So of kedge-UID, kedge-UID-1 and so on, it is the
// first that is the user's, or else the first that is free.
func UserDir(parent string, privacy Privacy) string {
	first, free := fmt.Sprintf("%s/kedge-%d", parent, os.Geteuid()), ""
	for i := range userDirs {
		dir := first
		if i > 0 {
			dir = fmt.Sprintf("%s-%d", first, i)
		}
		if info, err := os.Lstat(dir); err != nil {
			free = cmp.Or(free, dir)
		} else if Owner(info) == os.Geteuid() || CheckOwn(dir, privacy) == nil {
			return dir
		}
	}
	return cmp.Or(free, first)
}
