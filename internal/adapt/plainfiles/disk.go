package plainfiles

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/vfs"
	"halyard.example/kedge/internal/store"
)

// inside joins dir and a name from a checkpoint, which may be anything.
func inside(dir, name string) (string, error) {
	if !filepath.IsLocal(name) {
		return "", errcode.New(errcode.Unsafe, "the checkpoint's file %q would lie outside the directory", name)
	}
	return filepath.Join(dir, name), nil
}

// place is an *os.Root, or anywhere.
type place interface {
	MkdirAll(name string, mode fs.FileMode) error
	OpenFile(name string, flags int, mode fs.FileMode) (*os.File, error)
}

// anywhere is for paths that no checkpoint has a say in.
type anywhere struct{}

func (anywhere) MkdirAll(name string, mode fs.FileMode) error { return os.MkdirAll(name, mode) }

func (anywhere) OpenFile(name string, flags int, mode fs.FileMode) (*os.File, error) {
	return os.OpenFile(name, flags, mode)
}

// removeAll also removes what lies in read-only directories.
func removeAll(dir string) error {
	_ = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() {
			_ = os.Chmod(path, 0o700) // RemoveAll tells if it mattered
		}
		return nil
	})
	return os.RemoveAll(dir)
}

// create makes a new file, and its directories.
func create(in place, path string, fill func(*os.File) error) error {
	if err := in.MkdirAll(filepath.Dir(path), 0o777); err != nil {
		return err
	}
	f, err := in.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	if err != nil {
		return err
	}
	return errors.Join(fill(f), f.Close())
}

// copyFile copies src to the new file dst, which must come to size bytes.
func copyFile(to place, dst, src string, size int64) error {
	in, err := os.Open(src)
	if err != nil {
		return err
	}
	defer in.Close()
	return create(to, dst, func(out *os.File) error {
		// Between file systems the kernel does not copy, and io.Copy's buffer is small.
		n, err := io.CopyBuffer(struct{ io.Writer }{out}, struct{ io.Reader }{in}, make([]byte, min(size+1, 1<<20)))
		if err == nil && n != size {
			return changed(src)
		}
		return err
	})
}

func changed(path string) error {
	return errcode.New(errcode.Unsafe, "%s changed while it was read; run this only when the program has stopped writing", path)
}

// startWriteback lets the disk work while later chunks are read. The sync that
// follows reports any error.
func startWriteback(f *os.File, offset int64, length int) {
	_ = unix.SyncFileRange(int(f.Fd()), offset, int64(length), unix.SYNC_FILE_RANGE_WRITE)
}

// putJSON writes a file as a store does: whole or not at all, and synced. On Lustre
// that also syncs the names made before it.
func putJSON(ctx context.Context, dir, name string, value any) error {
	text, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	files, err := store.Open(dir)
	if err != nil {
		return err
	}
	defer files.Close()
	err = files.Put(ctx, name, bytes.NewReader(append(text, '\n')))
	if cause, ok := errors.AsType[*fs.PathError](err); ok { // without the advice for a store
		return &fs.PathError{Op: "write", Path: filepath.Join(dir, name), Err: cause.Err}
	}
	return err
}

func syncTree(dir string) error {
	var group errgroup.Group
	group.SetLimit(4 * parallel)
	err := filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type() != fs.ModeSymlink {
			group.Go(func() error { return vfs.Sync(path) })
		}
		return err
	})
	return errors.Join(err, group.Wait())
}
