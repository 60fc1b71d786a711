package watched

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/vfs"
)

// cutBack shortens an output, and returns where it has kept the rest, if there was any.
// An output that did not exist then is moved there whole.
func cutBack(path string, bytes int64, existed bool) (kept string, err error) {
	info, err := os.Stat(path)
	switch {
	case err != nil:
		return "", err
	case info.Size() < bytes:
		return "", errcode.New(errcode.Mismatch, "the output %s has %d bytes, and had %d at the checkpoint; put it back, or move it away to begin a new one", path, info.Size(), bytes)
	case info.Size() == bytes && (existed || bytes == 0):
		return "", nil
	}
	var tail *os.File
	for n := 1; tail == nil; n++ {
		kept = fmt.Sprint(path, ".cut-", n)
		if tail, err = os.OpenFile(kept, os.O_WRONLY|os.O_CREATE|os.O_EXCL, info.Mode().Perm()); err != nil && !errors.Is(err, fs.ErrExist) {
			return "", err
		}
	}
	defer tail.Close()
	if !existed {
		return kept, os.Rename(path, kept)
	}
	if err := cmp.Or(copyRange(tail, path, bytes, info.Size()-bytes), tail.Sync(), vfs.Sync(filepath.Dir(path))); err != nil {
		return "", errors.Join(err, os.Remove(kept))
	}
	return kept, cmp.Or(os.Truncate(path, bytes), vfs.Sync(path))
}
