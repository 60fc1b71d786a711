package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/vfs"
)

// maxCalls bounds the threads that a hung file system can hold.
const maxCalls = 512

// directory is a store in a file system.
type directory struct {
	root   string
	calls  chan struct{}
	settle *time.Duration // if the user has given one
	// Once the root has been seen, its absence is an outage. Treating it as an
	// empty store would hide checkpoints and reuse the numbers of log entries.
	seen atomic.Bool
	used atomic.Bool // likewise for its landmarks

	isOnGluster func() bool
}

func newDirectory(root string) *directory {
	return &directory{root: root, calls: make(chan struct{}, maxCalls), isOnGluster: sync.OnceValue(func() bool { return isOnGluster(root) })}
}

func (d *directory) Properties() Properties {
	return Properties{
		Owners: d, Volume: d, ExpectUsed: func() { d.saw("log") }, AtOnce: callsAtOnce,
		Exclusive: "make a hard link, or another exclusive name", Otherwise: useAnother,
	}
}

const (
	useAnother = "put the store on another file system"
	makeRoom   = "free space or raise the quota, unpin checkpoints, or shorten the rule with `kedge keep`"
)

// start runs call in the background, unless ctx has ended.
func (d *directory) start(ctx context.Context, call func() error) <-chan error {
	done := make(chan error, 1)
	select {
	case d.calls <- struct{}{}:
		go func() {
			defer func() { <-d.calls }()
			if err := ctx.Err(); err != nil {
				done <- err
				return
			}
			done <- explain(call())
		}()
	case <-ctx.Done():
		done <- ctx.Err()
	}
	return done
}

func (d *directory) wait(ctx context.Context, done <-chan error) error {
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return fmt.Errorf("store %s: %w", d.root, ctx.Err())
	}
}

// do runs call, and abandons it if ctx ends first. After an error the caller
// must leave alone whatever call writes to.
func (d *directory) do(ctx context.Context, call func() error) error {
	defer noteMoved(ctx)
	return d.wait(ctx, d.start(ctx, call))
}

// open is do for a call that opens a file. If the call is abandoned, undo gets the file.
func (d *directory) open(ctx context.Context, call func() (*vfs.File, error), undo func(*vfs.File)) (*vfs.File, error) {
	var file *vfs.File
	done := d.start(ctx, func() (err error) {
		file, err = call()
		return err
	})
	select {
	case err := <-done:
		return file, err
	case <-ctx.Done():
		go func() {
			if <-done == nil {
				undo(file)
			}
		}()
		return nil, fmt.Errorf("store %s: %w", d.root, ctx.Err())
	}
}

// release runs undo even if ctx has ended, but waits for it only until then.
func (d *directory) release(ctx context.Context, file *vfs.File, undo func(*vfs.File)) {
	done := make(chan error)
	go func() {
		undo(file)
		close(done)
	}()
	_ = d.wait(ctx, done)
}

// explain adds the next step to an error from the file system.
func explain(err error) error {
	switch {
	case err == nil:
		return nil
	case vfs.Classify(err) == vfs.Full:
		return errcode.New(errcode.NoRoom, "the store is full (%w): %s", err, makeRoom)
	case isUnsupported(err):
		return errcode.New(errcode.Invalid, "the file system does not support a call that Kedge needs (%w): %s", err, useAnother)
	case errors.Is(err, fs.ErrPermission), errors.Is(err, syscall.EROFS):
		return errcode.New(errcode.Denied, "no access to the store (%w): run as its owner, or give --store a directory that you can write", err)
	case errors.Is(err, syscall.ENOTDIR):
		return errcode.New(errcode.Invalid, "%w: check that --store names a directory", err)
	}
	return err
}

// isUnsupported knows the codes that link(2), chmod(2) and fsync(2) document for a file system that lacks them.
// Kedge makes those calls only on what it has just written, so EPERM does not mean a lack of access.
func isUnsupported(err error) bool {
	call := ""
	if e, ok := errors.AsType[*fs.PathError](err); ok {
		call = e.Op
	} else if e, ok := errors.AsType[*os.LinkError](err); ok {
		call = e.Op
	}
	return errors.Is(err, errors.ErrUnsupported) || (call == "link" || call == "chmod") && errors.Is(err, syscall.EPERM) || call == "sync" && errors.Is(err, syscall.EINVAL)
}

func (d *directory) path(key string) string { return filepath.Join(d.root, key) }

func (d *directory) Location(ctx context.Context) (string, error) {
	var location string
	if err := d.do(ctx, func() (err error) {
		location, err = vfs.Real(d.root)
		return err
	}); err != nil {
		return "", err
	}
	return location, nil
}

func (d *directory) Put(ctx context.Context, key string, body io.Reader) error {
	return d.write(ctx, key, d.naming(d.rename), func(file *vfs.File) error { return d.copy(ctx, file, body) })
}

func (d *directory) Create(ctx context.Context, key string, data []byte) error {
	return d.create(ctx, key, func(file *vfs.File) error { return d.copy(ctx, file, bytes.NewReader(data)) })
}

func (d *directory) Get(ctx context.Context, key string) ([]byte, error) {
	if err := checkKey(key); err != nil {
		return nil, err
	}
	var data []byte
	if err := d.do(ctx, func() error {
		var err error
		for range staleTries {
			if data, err = d.readWhole(ctx, key); !errors.Is(err, syscall.ESTALE) {
				break
			}
		}
		return d.found(key, err)
	}); err != nil {
		return nil, err
	}
	return data, nil
}

// An NFS client loses a file that it has open when another node replaces it. The name then leads to the new one.
const staleTries = 4

func (d *directory) readWhole(ctx context.Context, key string) ([]byte, error) {
	file, err := d.openToRead(ctx, key)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err == nil {
		err = cmp.Or(d.checkAuthor(key, info), checkSmall(file.Name(), info.Size()))
	}
	if err != nil {
		return nil, err
	}
	return io.ReadAll(file)
}

func (d *directory) List(ctx context.Context, dir string) ([]string, error) {
	if err := checkDir(dir); err != nil {
		return nil, err
	}
	var names []string
	if err := d.do(ctx, func() error {
		entries, err := os.ReadDir(d.path(dir))
		for _, entry := range entries {
			if leadsToDir(d.path(dir), entry) {
				names = append(names, entry.Name()+"/")
			} else if !IsUnfinished(entry.Name()) && !deletedOnNFS.MatchString(entry.Name()) {
				names = append(names, entry.Name())
			}
		}
		if err == nil && len(entries) == 0 {
			err = d.checkMount(dir)
		}
		return ignoreMissing(d.found(dir, err))
	}); err != nil {
		return nil, err
	}
	slices.Sort(names)
	return names, nil
}

// deletedOnNFS is the name that an NFS client gives a deleted file, until it is closed.
var deletedOnNFS = regexp.MustCompile(`^\.nfs[0-9a-f]{24}$`)

// leadsToDir follows a link, as every read does.
func leadsToDir(parent string, entry fs.DirEntry) bool {
	if entry.Type() != fs.ModeSymlink {
		return entry.IsDir()
	}
	info, err := os.Stat(filepath.Join(parent, entry.Name()))
	return err == nil && info.IsDir()
}

func (d *directory) Delete(ctx context.Context, key string) error {
	name, isDir := strings.CutSuffix(key, "/")
	if err := checkKey(name); err != nil {
		return err
	}
	remove := syscall.Unlink
	if isDir {
		remove = removeDir
	}
	return d.do(ctx, func() error {
		path := d.path(name)
		if err := remove(path); err != nil {
			return d.undeleted(name, err)
		}
		// Lustre makes this durable only with the next new name. A deleted file that
		// comes back with nothing that followed it is a deletion still to be done.
		return ignoreMissing(vfs.Sync(filepath.Dir(path)))
	})
}

// Discard takes the files in turn, since the kernel locks their directory for each.
func (d *directory) Discard(ctx context.Context, keys []string) error {
	if err := checkKeys(keys); err != nil {
		return err
	}
	for _, key := range keys {
		if err := d.do(ctx, func() error {
			if err := syscall.Unlink(d.path(key)); err != nil {
				return d.undeleted(key, err)
			}
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}

// undeleted passes on why a deletion has failed, unless the store is there and lacks the key.
func (d *directory) undeleted(key string, err error) error {
	return ignoreMissing(d.found(key, &fs.PathError{Op: "delete", Path: d.path(key), Err: err}))
}

func removeDir(path string) error {
	entries, err := os.ReadDir(path)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if deletedOnNFS.MatchString(entry.Name()) {
			_ = vfs.Remove(filepath.Join(path, entry.Name())) // its node may have died; one that is still open goes by itself
		} else if IsUnfinished(entry.Name()) {
			if err := ignoreMissing(vfs.Remove(filepath.Join(path, entry.Name()))); err != nil {
				return err
			}
		}
	}
	// ErrExist matches both codes that POSIX allows for a directory that is not empty. A link to one is the user's, and stays.
	if err := syscall.Rmdir(path); !errors.Is(err, fs.ErrExist) && !errors.Is(err, syscall.ENOTDIR) {
		return err
	}
	return nil
}

func ignoreMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (d *directory) Touch(ctx context.Context, key string) error {
	return d.do(ctx, func() error {
		now := time.Now()
		return os.Chtimes(d.path(key), now, now)
	})
}

func (d *directory) Close() error { return nil }
