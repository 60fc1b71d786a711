package vfs

import "sync/atomic"

// Request is a direct read or write that goes on while its caller does other things. The bytes must lie
// outside the Go heap. Those of a read belong to it until it has ended. Those of a write that is
// given up may be used again at once, as long as the file never is.
type Request struct {
	file   *File
	data   []byte
	offset int64
	write  bool

	ended atomic.Bool
	err   error
}

// StartWrite is WriteAt. It may block as long, since some file systems cannot write in the background.
func (f *File) StartWrite(data []byte, offset int64) *Request {
	return (&Request{file: f, data: data, offset: offset, write: true}).start(f.File.WriteAt)
}

// StartRead is ReadAt.
func (f *File) StartRead(data []byte, offset int64) *Request {
	return (&Request{file: f, data: data, offset: offset}).start(f.ReadAt)
}

// start makes the call at once if the kernel's queue is full.
func (r *Request) start(call func([]byte, int64) (int, error)) *Request {
	if !r.submit() {
		_, err := call(r.data, r.offset)
		r.end(err)
	}
	return r
}

func (r *Request) end(err error) {
	if r.err = err; r.write {
		_ = r.file.report(Wrote, err)
	}
	r.ended.Store(true)
}

// Reap learns which of this process's requests have ended. It never waits.
func Reap() { reap() }

// Result is as of the last Reap.
func (r *Request) Result() (ended bool, err error) {
	if !r.ended.Load() {
		return false, nil
	}
	return true, r.err
}
