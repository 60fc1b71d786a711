package watched

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/base/rights"
)

// parallel bounds the files that a node copies at once.
const parallel = 8

// stamp changes when a file does. A missing file has the zero stamp.
type stamp struct {
	Inode             uint64
	Bytes, ModifiedNs int64
}

func stampOf(path string) stamp {
	var stat unix.Stat_t
	if unix.Stat(path, &stat) != nil {
		return stamp{}
	}
	return stamp{stat.Ino, stat.Size, stat.Mtim.Nano()}
}

// clockAt returns the time beside a sign, since a file server has a clock of its own.
func clockAt(sign string) (nowNs int64, err error) {
	path := sign + ".clock"
	defer os.Remove(path) // the next launch clears what is left
	err = os.WriteFile(path, nil, rights.PrivateFile)
	return stampOf(path).ModifiedNs, err
}

func exists(path string) bool { return stampOf(path) != stamp{} }

// mountOf tells where a path lies, or would lie if it were made. Before Linux 5.8 it tells only the device.
func mountOf(path string) [3]uint64 {
	var x unix.Statx_t
	for unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_MNT_ID, &x) != nil && path != filepath.Dir(path) {
		path = filepath.Dir(path)
	}
	return [3]uint64{uint64(x.Dev_major), uint64(x.Dev_minor), x.Mnt_id}
}

// walk visits what lies in dir, and goes into each entry for which visit returns true.
// Something that the program removes meanwhile is left out.
func walk(dir string, visit func(path string, e fs.DirEntry) (enter bool)) error {
	entries, err := os.ReadDir(dir)
	if errors.Is(err, unix.ESTALE) {
		entries, err = os.ReadDir(dir) // a new look at the name tells whether another node has removed it
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ENOTDIR) {
		return nil
	}
	for _, e := range entries {
		if path := filepath.Join(dir, e.Name()); err == nil && visit(path, e) {
			err = walk(path, visit)
		}
	}
	return err
}

// refresh has a network file system ask its server about a file, where the kernel can.
func refresh(path string) {
	_ = unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_FORCE_SYNC, unix.STATX_BASIC_STATS, new(unix.Statx_t))
}

// open also describes the file. NFS answers stat from its cache, but asks its server at each open.
func open(path string) (*os.File, fs.FileInfo, error) {
	f, err := os.OpenFile(path, os.O_RDONLY|unix.O_NONBLOCK, 0) // a pipe must not block
	if err != nil {
		return nil, nil, err
	}
	info, err := f.Stat()
	if err != nil {
		return nil, nil, errors.Join(err, f.Close())
	}
	return f, info, nil
}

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

func where(paths []string, test func(string) bool) []string {
	return slices.DeleteFunc(slices.Clone(paths), func(path string) bool { return !test(path) })
}

func sorted(paths []string) []string { return slices.Compact(slices.Sorted(slices.Values(paths))) }
