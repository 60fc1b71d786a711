package store

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"syscall"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/idle"
	"halyard.example/kedge/internal/base/vfs"
)

// Read bypasses the page cache. That is faster from cold, and it checks the store's copy rather than this node's.
func (d *directory) Read(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	if err := checkKey(key); err != nil {
		return nil, err
	}
	if length < 0 {
		return nil, errcode.New(errcode.Invalid, "read %s: the length is negative", key)
	}
	var size int64
	file, err := d.open(ctx, func() (*vfs.File, error) {
		file, err := d.openToRead(ctx, key)
		if err := d.found(key, err); err != nil {
			return nil, err
		}
		if size, err = file.Seek(0, io.SeekEnd); err != nil {
			file.Close()
			return nil, err
		}
		file.SetDirect(true)
		return file, nil
	}, closeFile)
	if err != nil {
		return nil, err
	}
	if offset < 0 {
		offset = max(0, size+offset)
	}
	return &fileReader{ctx: ctx, dir: d, file: file, offset: offset, left: min(length, size-offset)}, nil
}

type unnoticed struct{}

// Unnoticed returns a context whose reads ask to leave access times alone. Some sites purge by those, and forbid keeping files young.
func Unnoticed(ctx context.Context) context.Context { return context.WithValue(ctx, unnoticed{}, true) }

func (d *directory) openToRead(ctx context.Context, key string) (*vfs.File, error) {
	if ctx.Value(unnoticed{}) != nil {
		// Only a file's owner may ask that.
		if file, err := vfs.OpenFile(d.path(key), os.O_RDONLY|vfs.NoAccessTime, 0); !errors.Is(err, syscall.EPERM) {
			return file, err
		}
	}
	return vfs.Open(d.path(key))
}

func closeFile(file *vfs.File) { file.Close() }

// smallBlock holds any read of up to alignBytes. A leader looks at the ends of callsAtOnce files at a time.
type smallBlock [2 * alignBytes]byte

var smallBlocks = idle.List[smallBlock]{New: func() *smallBlock { return (*smallBlock)(alignedBytes(len(smallBlock{}))) }}

func takeBlock(toRead int64) []byte {
	if toRead <= alignBytes {
		return smallBlocks.Get()[:]
	}
	return blocks.Get()[:]
}

func returnBlock(buf []byte) {
	if len(buf) == blockBytes {
		blocks.Put((*block)(buf))
	} else {
		smallBlocks.Put((*smallBlock)(buf))
	}
}

// fileReader reads through a block of its own, so that a read abandoned in a
// hung file system cannot write to the caller's memory later.
type fileReader struct {
	ctx          context.Context
	dir          *directory
	file         *vfs.File
	offset, left int64
	buf          []byte
	unread       []byte
	err          error
}

func (r *fileReader) Read(p []byte) (int, error) {
	if len(r.unread) == 0 && r.err == nil {
		r.err = r.next()
	}
	if r.err != nil {
		return 0, r.err
	}
	n := copy(p, r.unread)
	r.unread = r.unread[n:]
	return n, nil
}

func (r *fileReader) next() error {
	if r.left <= 0 {
		return io.EOF
	}
	if r.buf == nil {
		r.buf = takeBlock(r.left)
	}
	// O_DIRECT needs both ends aligned, so this reads a little more than it needs.
	from := r.offset % alignBytes
	to := from + min(r.left, blockBytes-from)
	aligned, part := r.buf[:(to+alignBytes-1)/alignBytes*alignBytes], r.buf[from:to]
	if err := r.dir.do(r.ctx, func() error {
		n, err := r.file.ReadAt(aligned, r.offset-from)
		switch {
		case int64(n) >= to:
			return nil
		case errors.Is(err, io.EOF):
			return io.ErrUnexpectedEOF
		}
		return err
	}); err != nil {
		r.buf = nil
		return err
	}
	r.unread = part
	r.offset += int64(len(part))
	r.left -= int64(len(part))
	return nil
}

func (r *fileReader) Close() error {
	if r.buf != nil {
		returnBlock(r.buf)
	}
	r.buf, r.unread, r.err = nil, nil, fs.ErrClosed
	r.dir.release(r.ctx, r.file, closeFile)
	return nil
}
