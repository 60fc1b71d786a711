package watched

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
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

// walk visits what lies in dir, and goes into each entry for which visit returns true.
// Something that the program removes meanwhile is left out.
func walk(dir string, visit func(path string, e fs.DirEntry) (enter bool)) error {
	entries, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ENOTDIR) || errors.Is(err, unix.ESTALE) {
		return nil
	}
	for _, e := range entries {
		if path := filepath.Join(dir, e.Name()); err == nil && visit(path, e) {
			err = walk(path, visit)
		}
	}
	return err
}

// scratchPrefix starts the names of files that do not outlast a launch.
const scratchPrefix = ".kedge-scratch-"

// scratchFor names a file in dir that stands for path.
func scratchFor(dir, path string) string {
	return filepath.Join(dir, fmt.Sprintf("%s%x", scratchPrefix, xxh3.HashString128(path).Bytes()))
}

// copyRange copies length bytes of a file from offset on, and fails if it has fewer.
func copyRange(to io.Writer, path string, offset, length int64) error {
	f, err := os.OpenFile(path, os.O_RDONLY|unix.O_NONBLOCK, 0) // a pipe must not block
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

func where(paths []string, test func(string) bool) []string {
	return slices.DeleteFunc(slices.Clone(paths), func(path string) bool { return !test(path) })
}

func sorted(paths []string) []string { return slices.Compact(slices.Sorted(slices.Values(paths))) }
