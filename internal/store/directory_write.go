package store

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"unsafe"

	"halyard.example/kedge/internal/base/idle"
	"halyard.example/kedge/internal/base/vfs"
)

const (
	blockBytes = 2 << 20
	alignBytes = 64 << 10 // O_DIRECT needs at most a page, and the largest pages are this size.
)

type block [blockBytes]byte

var blocks = idle.List[block]{New: func() *block { return (*block)(alignedBytes(blockBytes)) }}

func alignedBytes(size int) []byte {
	b := make([]byte, size+alignBytes)
	return b[-uintptr(unsafe.Pointer(&b[0]))%alignBytes:][:size]
}

// publisher gives a temporary file, which is synced, a durable name, unless ctx has ended.
type publisher func(ctx context.Context, temp *vfs.File, path string) error

// write has fill write a temporary file, syncs it, and has publish give it its name.
func (d *directory) write(ctx context.Context, key string, publish publisher, fill func(*vfs.File) error) error {
	return d.writeVia(ctx, "", key, publish, fill)
}

// create is write to a name that must be new. GlusterFS lets two links to one name succeed if their files
// are on different bricks. It puts a file called ".NAME.SUFFIX" on the brick of NAME.
func (d *directory) create(ctx context.Context, key string, fill func(*vfs.File) error) error {
	return d.writeVia(ctx, "."+filepath.Base(key), key, d.naming(claim), fill)
}

// writeVia begins the temporary file's name with stem.
func (d *directory) writeVia(ctx context.Context, stem, key string, publish publisher, fill func(*vfs.File) error) error {
	if err := checkKey(key); err != nil {
		return err
	}
	path := d.path(key)
	temp := filepath.Join(filepath.Dir(path), stem+unfinishedPrefix+rand.Text())
	file, err := d.open(ctx, func() (*vfs.File, error) { return d.createInTurn(ctx, key, temp) }, discard)
	if err != nil {
		return err
	}
	defer d.release(ctx, file, discard)
	if err := fill(file); err != nil {
		return err
	}
	return d.do(ctx, func() error {
		if err := file.Sync(); err != nil {
			return err
		}
		err := publish(ctx, file, path)
		if err == nil || errors.Is(err, fs.ErrExist) {
			d.saw(key)
		}
		return err
	})
}

// naming syncs every directory up to the root.
func (d *directory) naming(name func(ctx context.Context, from, to string) error) publisher {
	return func(ctx context.Context, temp *vfs.File, path string) error {
		// After a long sync, the caller may have given up and written something newer.
		if err := cmp.Or(temp.Close(), ctx.Err()); err != nil {
			return err
		}
		err := name(ctx, temp.Name(), path)
		// The loser of a Create acts on the winner's file, so that must be durable too.
		if err == nil || errors.Is(err, fs.ErrExist) {
			return cmp.Or(d.syncAbove(path, func() error { return vfs.SyncName(path, path) }), err)
		}
		return err
	}
}

// syncAbove syncs the directories that lead from the root to path, side by side with each other and with syncs.
func (d *directory) syncAbove(path string, syncs ...func() error) error {
	for root := filepath.Clean(d.root); path != root; path = filepath.Dir(path) {
		above := filepath.Dir(path)
		syncs = append(syncs, func() error { return vfs.Sync(above) })
	}
	return Each(d, len(syncs), func(i int) error { return syncs[i]() })
}

// openAmongMany opens the directory of path, which gets a file from each of many nodes. The directory's own name is
// made durable before the file has its name. So whoever finds such a file there need not do that again.
func (d *directory) openAmongMany(path string) (*vfs.File, error) {
	dir, err := vfs.Open(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	names, err := dir.Readdirnames(0)
	if !slices.ContainsFunc(names, func(name string) bool { return filepath.Ext(name) == filepath.Ext(path) }) {
		err = cmp.Or(err, d.syncAbove(dir.Name()))
	}
	if err != nil {
		dir.Close()
		return nil, err
	}
	return dir, nil
}

// nameAmongMany is a publisher, given the result of openAmongMany.
func (d *directory) nameAmongMany(ctx context.Context, temp *vfs.File, path string, opened func() (*vfs.File, error)) error {
	dir, err := opened()
	if err := cmp.Or(err, ctx.Err()); err != nil {
		return err
	}
	if err := d.rename(ctx, temp.Name(), path); err != nil {
		return err
	}
	// The first two are for Lustre, as in vfs.SyncName.
	return cmp.Or(temp.Chmod(0o600), temp.Sync(), dir.Sync(), temp.Close())
}

func discard(temp *vfs.File) {
	temp.Close()
	_ = vfs.Remove(temp.Name())
}

func (d *directory) createFile(path string) (file *vfs.File, err error) {
	if err := d.checkRoot(); err != nil {
		return nil, err
	}
	key := strings.TrimPrefix(path, filepath.Clean(d.root)+"/")
	if !d.seen.Load() {
		if err := vfs.MakeDir(d.root, 0o700); err != nil {
			return nil, err
		}
		d.seen.Store(true)
	}
	// A Delete may remove the empty directory between the two steps.
	for range 10 {
		if file, err = vfs.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600); !errors.Is(err, fs.ErrNotExist) {
			break
		}
		// The directory may be missing because the store has just gone, and making it would then begin a second store.
		if err := d.checkPlace(key); err != nil {
			return nil, err
		}
		d.noteMount(key)
		if err := ignoreMissing(d.makeBelowRoot(filepath.Dir(path))); err != nil {
			return nil, err
		}
	}
	if err != nil {
		return nil, err
	} else if strings.Contains(key, "/") { // its directory is closed
		vfs.Restrict(path, 0o600)
	} else if info, err := file.Stat(); err != nil || info.Mode()&0o077 != 0 {
		file.Close()
		return replaceUnseen(path)
	}
	return file, nil
}

// replaceUnseen replaces an empty file that an inherited ACL has opened to others, since a chmod would not close their descriptors.
func replaceUnseen(path string) (*vfs.File, error) {
	dir, inner := path+".d", path+".d/file"
	if err := os.Mkdir(dir, 0o700); err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	vfs.Restrict(dir, 0o700)
	file, err := os.OpenFile(inner, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	vfs.Restrict(inner, 0o600)
	if err := cmp.Or(file.Close(), os.Rename(inner, path)); err != nil {
		return nil, err
	}
	return vfs.OpenFile(path, os.O_WRONLY, 0)
}

// makeBelowRoot makes dir and its parents, but never the root.
func (d *directory) makeBelowRoot(dir string) error {
	if dir == filepath.Clean(d.root) {
		return nil
	}
	err := os.Mkdir(dir, 0o700)
	if errors.Is(err, fs.ErrNotExist) {
		if err = d.makeBelowRoot(filepath.Dir(dir)); err == nil {
			err = os.Mkdir(dir, 0o700)
		}
	}
	if errors.Is(err, fs.ErrExist) {
		return nil
	} else if err == nil {
		vfs.Restrict(dir, 0o700)
	}
	return err
}

// copy reads one block while it writes the last. Only the caller's goroutine reads body, so it is free once copy returns.
func (d *directory) copy(ctx context.Context, file *vfs.File, body io.Reader) error {
	var writing <-chan error
	for first, last := true, false; !last; first = false {
		buf := blocks.Get()
		n, err := fill(buf[:], body)
		if err != nil {
			return err
		}
		if !first {
			if err := d.wait(ctx, writing); err != nil {
				return err
			}
		}
		last = n < blockBytes
		// Whole blocks bypass the page cache, which a bundle would only flood.
		direct, changed := !last, first != last
		writing = d.start(ctx, func() error {
			defer blocks.Put(buf)
			if changed {
				file.SetDirect(direct)
			}
			_, err := file.Write(buf[:n])
			return err
		})
	}
	return d.wait(ctx, writing)
}

// fill differs from io.ReadFull in that it tells the end of r from an
// io.ErrUnexpectedEOF of r's own, which marks a truncated body.
func fill(buf []byte, r io.Reader) (n int, err error) {
	for n < len(buf) && err == nil {
		var more int
		more, err = r.Read(buf[n:])
		n += more
	}
	if err == io.EOF {
		err = nil
	}
	return n, err
}
