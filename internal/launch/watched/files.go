package watched

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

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

func isAbsent(path string) bool { return errors.Is(unix.Stat(path, new(unix.Stat_t)), unix.ENOENT) }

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
	return copyOpened(to, f, offset, length)
}

func copyOpened(to io.Writer, f *os.File, offset, length int64) error {
	n, err := io.CopyBuffer(struct{ io.Writer }{to}, io.NewSectionReader(f, offset, length), make([]byte, min(length+1, 1<<20)))
	if err == nil && n < length {
		return fmt.Errorf("%s has become shorter", f.Name())
	}
	return err
}
