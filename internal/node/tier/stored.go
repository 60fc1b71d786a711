package tier

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/base/vfs"
	"halyard.example/kedge/internal/format/bundle"
)

// Stored is a whole, synced bundle file. It is opened by name for each read,
// so a file that was removed or replaced is seen as such.
type Stored struct {
	*bundle.Layout
	disk  *Disk
	path  string
	bytes int64
	// Damaged keeps the file's blocks from being used for another bundle.
	Damaged atomic.Bool
	twins   []*Stored // other damaged files of the bundle, which go when this one does

	marking         sync.Mutex
	marked, removed bool
}

func readLayout(path string) (*bundle.Layout, int64, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, 0, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return nil, 0, err
	}
	layout, err := bundle.Open(bundle.At(f, info.Size()))
	return layout, info.Size(), err
}

// CheckIndex reads the file's index again.
func (s *Stored) CheckIndex() error {
	layout, _, err := readLayout(s.path)
	if err == nil && !bytes.Equal(layout.Index.Root(), s.Index.Root()) {
		err = fmt.Errorf("%w: %s holds another bundle", bundle.ErrCorrupt, s.path)
	}
	return err
}

// Reading is a chunk on its way from the disk.
type Reading struct {
	path    string
	form    bundle.Form
	room    []byte
	request *vfs.Request
	err     error
}

// Read reads a chunk into room, unverified.
func (s *Stored) Read(ref bundle.Ref, room []byte) (bundle.Packed, error) {
	r := s.read(ref, room, func(f *vfs.File, dst []byte, offset int64) (*vfs.Request, error) {
		_, err := f.ReadAt(dst, offset)
		return nil, err
	})
	p, _, err := r.Result()
	return p, err
}

// ReadAhead is Read in the background. The room is the Reading's until that has ended.
func (s *Stored) ReadAhead(ref bundle.Ref, room []byte) *Reading {
	return s.read(ref, room, func(f *vfs.File, dst []byte, offset int64) (*vfs.Request, error) {
		return f.StartRead(dst, offset), nil
	})
}

func (s *Stored) read(ref bundle.Ref, room []byte, start func(*vfs.File, []byte, int64) (*vfs.Request, error)) *Reading {
	place := s.Places[ref]
	r := &Reading{path: s.path, form: place.Form, room: room}
	if int(place.Length) > len(room) {
		r.err = unix.EINVAL
		return r
	}
	f, err := openDirect(s.path, os.O_RDONLY)
	if r.err = err; err == nil {
		defer f.Close()
		r.request, r.err = start(f, room[:Round(int64(place.Length))], place.Offset)
	}
	return r
}

// Result is as of the last vfs.Reap.
func (r *Reading) Result() (p bundle.Packed, ended bool, err error) {
	if ended, err = true, r.err; r.request != nil {
		ended, err = r.request.Result()
	}
	switch {
	// A direct read that starts off a block fails with EINVAL: the file ended
	// within one, or it was not laid out by Commit.
	case errors.Is(err, io.EOF), errors.Is(err, unix.EINVAL):
		err = fmt.Errorf("%w: %s is too short", bundle.ErrCorrupt, r.path)
	case ended && err == nil:
		p = bundle.Packed{Form: r.form, Data: r.room[:r.form.Length]}
	}
	return p, ended, err
}

// Remove makes a reusable file of the file, or deletes it, and frees its room. If it fails, the disk tries again later.
func (s *Stored) Remove() error {
	return s.leave(".part", func(path string) { s.disk.keep(path, s.Index.Ranks()) })
}

// leave gives the file another suffix and hands it to keep, or else deletes it, and frees its room.
func (s *Stored) leave(suffix string, keep func(path string)) (err error) {
	defer s.disk.watchRemoval(s)()
	s.marking.Lock()
	defer s.marking.Unlock()
	s.removed = true
	d, renamed := s.disk, strings.TrimSuffix(s.path, ".bundle")+suffix
	if !s.Damaged.Load() && vfs.Rename(s.path, renamed) == nil && vfs.Sync(d.dir) == nil {
		keep(renamed)
	} else {
		err = errors.Join(d.discard(renamed), d.discard(s.path), vfs.Sync(d.dir))
	}
	if err == nil { // or else the file may come back, and the mark is left for Mount
		err = d.discard(s.path + markSuffix)
	}
	for _, twin := range s.twins {
		err = errors.Join(err, twin.Remove())
	}
	d.count(-1)
	d.free(s.bytes)
	return err
}
