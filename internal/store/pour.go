package store

import (
	"cmp"
	"context"
	"io"
	"slices"
	"sync"

	"halyard.example/kedge/internal/base/vfs"
)

// PieceAlignment divides the address and the offset of each piece of a Sink, and the length of all but the last.
const PieceAlignment = alignBytes

// Sink takes a large file in pieces, which go to the store in the background and are never copied whole. So a writer
// can hand over a second's bytes and sleep. It may be used from several goroutines.
type Sink interface {
	// Add hands over a piece. That must lie outside the Go heap, and have capacity up to the next PieceAlignment.
	Add(piece []byte, offset int64)
	// End gives the file's length, before or after its last pieces.
	End(size int64)
	// Progress never waits. A sink may put work off until the next call, so that all is done on the caller's beat.
	Progress() (Progress, error)
	// Recall comes last. The pieces' memory is then free, and a file that was not all freed is given up.
	Recall()
}

// Progress is how far a Sink has come.
type Progress struct {
	// Sent counts the bytes that have left for the store, each once. It shows the store's pace.
	Sent int64
	// Freed is how many bytes, from the file's start, the store has confirmed. It may need the others again.
	Freed int64
	// Awaited is the offset that the pieces must reach, unless the file ends first, for Freed to move again.
	Awaited int64
	// Stride is about the most that it sends from one call to the next, or 0 if only the pieces limit that.
	Stride int64
	// Idle is set if it takes more calls, or more pieces, before the store has anything to do. A sink that starts on each piece at once leaves it unset.
	Idle bool
}

func (d *directory) Pour(ctx context.Context, key string, limit int64, fill func(Sink) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var naming sync.Mutex // a name that was given is synced, even if the caller has left
	// The directory is made ready while the last pieces are written and synced.
	opened := sync.OnceValues(func() (*vfs.File, error) {
		dir, err := d.openAmongMany(d.path(key))
		if err == nil {
			context.AfterFunc(ctx, func() {
				naming.Lock()
				defer naming.Unlock()
				dir.Close()
			})
		}
		return dir, err
	})
	ending := func() { go func() { _, _ = opened() }() }
	publish := func(ctx context.Context, temp *vfs.File, path string) error {
		naming.Lock()
		defer naming.Unlock()
		return d.nameAmongMany(ctx, temp, path, opened)
	}
	return d.write(ctx, key, publish, func(file *vfs.File) error {
		return d.do(ctx, func() error { return (&fileSink{file: file, ending: ending}).pour(limit, fill) })
	})
}

type piece struct {
	data    []byte
	offset  int64
	request *vfs.Request // for a directory
	sum     crc          // for a bucket
}

// pending is the pieces that are not taken yet, in order.
type pending struct {
	mu     sync.Mutex
	pieces []piece
	taken  int64
	err    error
}

func (p *pending) insert(added piece) {
	p.mu.Lock()
	defer p.mu.Unlock()
	i, _ := slices.BinarySearchFunc(p.pieces, added, func(a, b piece) int { return cmp.Compare(a.offset, b.offset) })
	p.pieces = slices.Insert(p.pieces, i, added)
}

func (p *pending) Recall() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.pieces = nil
}

func (p *pending) progress() Progress {
	return Progress{Sent: p.taken, Freed: p.taken, Awaited: p.taken + PieceAlignment}
}

func (p *pending) hasNext() bool { return len(p.pieces) > 0 && p.pieces[0].offset == p.taken }

// fileSink writes past the page cache, which a bundle would only flood.
type fileSink struct {
	pending
	file   *vfs.File
	ending func()
}

func (s *fileSink) pour(limit int64, fill func(Sink) error) error {
	s.file.SetDirect(true)
	// Only writes inside a file go on in the background. The hole takes no room.
	if err := s.file.Truncate(limit + PieceAlignment); err != nil {
		return err
	}
	if err := fill(s); err != nil {
		return err
	}
	return s.file.Truncate(s.taken)
}

func (s *fileSink) Add(data []byte, offset int64) {
	padded := data[:(len(data)+PieceAlignment-1)/PieceAlignment*PieceAlignment]
	s.insert(piece{data: data, offset: offset, request: s.file.StartWrite(padded, offset)})
}

func (s *fileSink) End(int64) { s.ending() }

func (s *fileSink) Progress() (Progress, error) {
	vfs.Reap()
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.err == nil && s.hasNext() {
		ended, err := s.pieces[0].request.Result()
		if s.err = err; !ended || err != nil {
			break
		}
		s.taken, s.pieces = s.taken+int64(len(s.pieces[0].data)), s.pieces[1:]
	}
	return s.progress(), s.err
}

// PourByPut is Pour for a store that has no better way than its Put.
func PourByPut(ctx context.Context, s Store, key string, fill func(Sink) error) error {
	body := &readerSink{}
	body.changed.L = &body.mu
	put := make(chan error, 1)
	go func() {
		err := s.Put(ctx, key, body)
		body.end(cmp.Or(err, io.ErrClosedPipe))
		put <- err
	}()
	err := fill(body)
	body.end(cmp.Or(err, io.EOF))
	return cmp.Or(err, <-put)
}

// readerSink is the body of a Put.
type readerSink struct {
	pending
	changed sync.Cond
}

func (s *readerSink) Add(data []byte, offset int64) {
	s.insert(piece{data: data, offset: offset})
	s.changed.Broadcast()
}

func (s *readerSink) End(int64) {}

func (s *readerSink) Progress() (Progress, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.progress(), s.err
}

// end has Read fail with err.
func (s *readerSink) end(err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.err = cmp.Or(s.err, err)
	s.changed.Broadcast()
}

func (s *readerSink) Read(b []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.err == nil && !s.hasNext() {
		s.changed.Wait()
	}
	if s.err != nil {
		return 0, s.err
	}
	next := &s.pieces[0]
	n := copy(b, next.data)
	if s.taken, next.data, next.offset = s.taken+int64(n), next.data[n:], next.offset+int64(n); len(next.data) == 0 {
		s.pieces = s.pieces[1:]
	}
	return n, nil
}
