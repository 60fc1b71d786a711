package s3server

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/vfs"
	"halyard.example/kedge/internal/control/creds"
)

const (
	// unfinished starts the name of a draft. A directory store takes that for an unfinished write.
	unfinished = ".kedge-unfinished-draft-"
	// keyFile is where a directory store has the cluster's key, which no reader of the bucket may get.
	keyFile = creds.Key
)

func validKey(key string) bool {
	return key != "." && key != keyFile && fs.ValidPath(key) && !strings.ContainsRune(key, 0) && !strings.Contains(key, unfinished)
}

// files is one server's directory.
type files struct {
	root string
	room *capacity

	mu   sync.RWMutex           // held while a name changes
	meta map[string]http.Header // the objects' x-amz-meta- headers, until the server ends
}

func openFiles(dir string, limit int64) (f *files, err error) {
	if err := vfs.MakeDir(dir, 0o700); err != nil {
		return nil, errcode.New(errcode.Invalid, "%w: give --dir a directory that you can write", err)
	}
	if err := vfs.CheckOwn(dir, vfs.Shared); err != nil {
		return nil, err
	}
	f = &files{meta: map[string]http.Header{}}
	if dir, err = vfs.Abs(dir); err != nil {
		return nil, err
	}
	if f.root, err = filepath.EvalSymlinks(dir); err != nil {
		return nil, err
	}
	f.room, err = newCapacity(f.root, limit)
	return f, err
}

func (f *files) path(key string) string { return filepath.Join(f.root, key) }

// check fails if the directory has gone. That must not look like an empty bucket.
func (f *files) check() error {
	_, err := os.Stat(f.root)
	if isMissing(err) {
		return errNoBucket
	}
	return err
}

func isMissing(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR)
}

// unlessMissing passes on the result of a call for which a missing name is no error.
func (f *files) unlessMissing(err error) error {
	if isMissing(err) {
		return f.check()
	}
	return err
}

// draft has create make a file beside key's, and returns its path.
func (f *files) draft(key string, create func(path string) error) (string, error) {
	dir := filepath.Dir(f.path(key))
	path := filepath.Join(dir, unfinished+rand.Text())
	f.mu.RLock()
	defer f.mu.RUnlock()
	err := create(path)
	if errors.Is(err, fs.ErrNotExist) {
		// Unlike os.MkdirAll, this cannot make a new store where the old has gone.
		root, gone := os.OpenRoot(f.root)
		if gone != nil {
			return "", cmp.Or(f.check(), gone)
		}
		defer root.Close()
		err = cmp.Or(root.MkdirAll(filepath.Dir(key), 0o700), create(path))
	}
	return path, err
}

func (f *files) create(key string) (file *os.File, err error) {
	_, err = f.draft(key, func(path string) (err error) {
		file, err = os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
		return err
	})
	return file, err
}

// naming is what a write says of its object.
type naming struct {
	Key       string
	Exclusive bool
	Meta      http.Header
}

// publish gives a draft its name, durably. If that replaces a pointer, it returns it.
func (f *files) publish(ctx context.Context, draft string, as naming) (replaced pointer, err error) {
	path := f.path(as.Key)
	f.mu.Lock()
	// After a long sync, the client may have given up and written something newer.
	if err = ctx.Err(); err == nil && as.Exclusive {
		if err = os.Link(draft, path); errors.Is(err, fs.ErrExist) {
			err = errUnmet
		}
	} else if err == nil {
		replaced = readPointer(path)
		err = os.Rename(draft, path)
	}
	if err == nil {
		f.meta[as.Key] = as.Meta
	}
	f.mu.Unlock()
	// The loser of a race acts on the winner's file, so that must be durable too.
	if err != nil && !errors.Is(err, errUnmet) {
		return pointer{}, err
	}
	for dir := path; dir != f.root; {
		dir = filepath.Dir(dir)
		if err := f.unlessMissing(vfs.Sync(dir)); err != nil {
			return pointer{}, err
		}
	}
	return replaced, err
}

// open returns an object's file, and its x-amz-meta- headers.
func (f *files) open(key string) (*os.File, http.Header, error) {
	file, err := os.Open(f.path(key))
	if isMissing(err) {
		return nil, nil, cmp.Or(f.check(), error(errNoKey))
	}
	f.mu.RLock()
	defer f.mu.RUnlock()
	return file, f.meta[key], err
}

// remove deletes an object, and returns it if it was a pointer. A folder loses its drafts, and goes if that leaves it empty.
func (f *files) remove(key string) (removed pointer, err error) {
	path := f.path(key)
	// While the file is open, its blocks are not freed, which can take long.
	if file, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0); err == nil {
		defer file.Close()
	}
	f.mu.Lock()
	if strings.HasSuffix(key, "/") {
		err = removeFolder(path)
	} else if removed, err = readPointer(path), syscall.Unlink(path); err == nil {
		delete(f.meta, key)
	} else if errors.Is(err, syscall.EISDIR) {
		err = fs.ErrNotExist
	}
	f.mu.Unlock()
	if f.room.settle(path, 0); err != nil {
		return pointer{}, f.unlessMissing(err)
	}
	return removed, f.unlessMissing(vfs.Sync(filepath.Dir(path)))
}

func removeFolder(path string) error {
	entries, err := os.ReadDir(path)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), unfinished) {
			_ = os.Remove(filepath.Join(path, entry.Name())) // its writer may have been quicker
		}
	}
	// ErrExist matches both codes that POSIX allows for a directory that is not empty.
	if err := syscall.Rmdir(path); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

// etag changes whenever a file is replaced. Its dash tells clients that it is no MD5 sum.
func etag(info fs.FileInfo) string {
	return fmt.Sprintf(`"%016x%016x-1"`, info.Sys().(*syscall.Stat_t).Ino, info.ModTime().UnixNano())
}
