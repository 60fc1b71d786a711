package watched

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/base/fault"
	"halyard.example/kedge/internal/base/vfs"
)

// parallel bounds the files that a node copies at once.
const parallel = 8

// stamp changes when a file does. A missing file has the zero stamp.
type stamp struct {
	inode             uint64
	bytes, modifiedNs int64
}

func stampOf(path string) stamp {
	var stat unix.Stat_t
	if unix.Stat(path, &stat) != nil {
		return stamp{}
	}
	return stamp{stat.Ino, stat.Size, stat.Mtim.Nano()}
}

// hasHole reports whether some block of a file has never been written, if its file system tells.
func hasHole(path string) bool {
	f, err := os.Open(path)
	if err != nil {
		return false
	}
	defer f.Close()
	hole, err := f.Seek(0, unix.SEEK_HOLE)
	return err == nil && hole < stampOf(path).bytes
}

func listFiles(dir string) (paths []string, err error) {
	entries, err := os.ReadDir(dir)
	for _, e := range entries {
		if !e.IsDir() {
			paths = append(paths, filepath.Join(dir, e.Name()))
		}
	}
	return paths, err
}

func byPath(a, b slice) int { return cmp.Compare(a.Path, b.Path) }

// savedName is a slice's name in the checkpoint, and so in an export. Its offset sorts as text.
func (s slice) savedName() string {
	name := strings.ReplaceAll(strings.ReplaceAll(s.Path, "%", "%25"), "../", "%2E%2E/")
	if filepath.IsAbs(name) {
		name = "%2F" + name[1:]
	}
	if s.Length < s.Bytes {
		name += fmt.Sprintf("@%016d", s.Offset)
	}
	return name
}

// unfinished is where the slice's file is put together.
func (s slice) unfinished() string {
	return filepath.Join(filepath.Dir(s.Path), scratchPrefix+filepath.Base(s.Path))
}

// scratchPrefix starts the names of files that last only while a launch is prepared.
const scratchPrefix = ".kedge-scratch-"

func isScratch(path string) bool { return strings.HasPrefix(filepath.Base(path), scratchPrefix) }

// copyRange copies length bytes of a file from offset on, and fails if it has fewer.
func copyRange(to io.Writer, path string, offset, length int64) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	n, err := io.CopyBuffer(struct{ io.Writer }{to}, io.NewSectionReader(f, offset, length), make([]byte, min(length+1, 1<<20)))
	if err == nil && n < length {
		return fmt.Errorf("%s has become shorter", path)
	}
	return err
}

// cutBack shortens an output, and returns where it has kept the rest, if there was any.
// An output that did not exist then is moved there whole.
func cutBack(path string, bytes int64, existed bool) (kept string, err error) {
	info, err := os.Stat(path)
	switch {
	case err != nil:
		return "", err
	case info.Size() < bytes:
		return "", fault.New(fault.Mismatch, "the output %s has %d bytes, and had %d at the checkpoint; put it back, or move it away to begin a new one", path, info.Size(), bytes)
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
