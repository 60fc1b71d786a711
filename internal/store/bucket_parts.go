package store

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/sizing"
)

const (
	// S3 takes up to maxParts parts, all but the last of 5 MiB or more.
	maxParts       = 10_000
	leastPartBytes = sizing.LeastPart
	// MostParts of a file are under way at once. Their sockets hold what the store takes between two beats.
	MostParts = 8
	// Parts that begin together end together. If all did, the store would idle until the next beat.
	partsInBeat = MostParts / 2
)

// partSink cuts a file into parts, and sends several at once from the writer's own memory.
// It keeps each piece until its part is confirmed, so that the part can be sent again.
type partSink struct {
	pending // taken is what is confirmed
	changed sync.Cond

	ctx       context.Context
	cancel    context.CancelFunc
	send      func(context.Context, *part) error
	sending   sync.WaitGroup
	partBytes int64
	tended    bool // by calls of Progress

	size     int64   // -1 until End
	gapless  int64   // the pieces reach so far
	begun    int     // parts
	fresh    int     // of those, since the last call of Progress
	stride   int64   // half of what the sockets held when there last were any
	underWay []*part // from the first that is not confirmed
}

// part is a range of the file. The sink's lock guards what changes.
type part struct {
	sink           *partSink
	number         int // from 1
	offset, length int64
	sum            crc
	only           bool                   // it is the whole file
	socket         atomic.Pointer[socket] // while one is tended for it
	latest         atomic.Pointer[body]
	sent           int64 // the most that any has got to the server
	confirmed      bool

	reading sync.Mutex // so that parts are copied side by side
	pieces  []piece    // none once their memory may be used again
}

func newPartSink(ctx context.Context, limit int64, send func(context.Context, *part) error) *partSink {
	s := &partSink{send: send, size: -1, partBytes: max(sizing.Part(limit), (limit/maxParts/blockBytes+1)*blockBytes)}
	s.changed.L = &s.mu
	s.ctx, s.cancel = context.WithCancel(ctx)
	return s
}

// Add sums the piece, since a drain calls it on all its cores at once, while a part has one goroutine.
func (s *partSink) Add(data []byte, offset int64) {
	for len(data) > 0 {
		n := min(int64(len(data)), s.partBytes-offset%s.partBytes)
		s.insert(piece{data: data[:n], offset: offset, sum: crcOf(data[:n])})
		data, offset = data[n:], offset+n
	}
	s.update(func() {
		for _, p := range s.pieces {
			if p.offset == s.gapless {
				s.gapless = p.end()
			}
		}
	})
}

func (p piece) end() int64 { return p.offset + int64(len(p.data)) }

func (s *partSink) End(size int64) { s.update(func() { s.size = size }) }

// update makes a change, frees what is confirmed, and begins the parts that can now be sent.
func (s *partSink) update(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	defer s.changed.Broadcast()
	change()
	for len(s.underWay) > 0 && s.underWay[0].confirmed {
		s.taken, s.underWay = s.taken+s.underWay[0].length, s.underWay[1:]
	}
	s.pieces = slices.DeleteFunc(s.pieces, func(p piece) bool { return p.end() <= s.taken })
	for s.err == nil && s.hasRoom() && (s.fresh < partsInBeat || !s.tended) {
		p := &part{sink: s, number: s.begun + 1, offset: int64(s.begun) * s.partBytes, length: s.partBytes}
		if s.size >= 0 {
			p.length = min(p.length, s.size-p.offset)
			p.only = p.length == s.size
		}
		if p.offset+p.length > s.gapless || p.length <= 0 && !p.only {
			return
		}
		if p.number > maxParts {
			s.err = errcode.New(errcode.Invalid, "a file for S3 is longer than the %d bytes that were planned for it", p.offset)
			return
		}
		for _, piece := range s.pieces {
			if p.offset <= piece.offset && piece.offset < p.offset+p.length {
				p.sum, p.pieces = p.sum.then(piece.sum, len(piece.data)), append(p.pieces, piece)
			}
		}
		p.latest.Store(p.bytes())
		s.begun, s.fresh, s.underWay = p.number, s.fresh+1, append(s.underWay, p)
		s.sending.Go(func() {
			err := s.send(s.ctx, p)
			p.recall()
			s.update(func() { p.confirmed, s.err = err == nil, cmp.Or(s.err, err) })
		})
	}
}

type partLimit struct{}

// WithParts returns a context in which a write to a bucket has at most limit parts under way, unless that is 0. It may change at any time.
func WithParts(ctx context.Context, limit *atomic.Uint32) context.Context {
	return context.WithValue(ctx, partLimit{}, limit)
}

// hasRoom reports whether another part may begin.
func (s *partSink) hasRoom() bool {
	left := uint32(MostParts)
	if limit, set := s.ctx.Value(partLimit{}).(*atomic.Uint32); set {
		left = cmp.Or(limit.Load(), left)
	}
	for _, p := range s.underWay {
		if !p.confirmed && left > 0 {
			left--
		}
	}
	return left > 0 && len(s.underWay) < MostParts
}

func (s *partSink) Progress() (Progress, error) {
	s.update(func() { s.fresh = 0 })
	s.mu.Lock()
	defer s.mu.Unlock()
	idle, room := true, 0
	for _, p := range s.underWay {
		read, queued, answered := p.latest.Load().read.Load(), 0, p.confirmed
		if socket := p.socket.Load(); socket != nil {
			queued, answered = socket.tend(p)
			room += min(socket.room(), int(s.partBytes))
		}
		p.sent, idle = max(p.sent, read-int64(queued)), idle && answered
	}
	s.stride = cmp.Or(int64(room/2), s.stride)
	progress := s.progress()
	progress.Idle = idle
	return progress, s.err
}

func (s *partSink) progress() Progress {
	progress := Progress{Sent: s.taken, Freed: s.taken, Awaited: s.taken + s.partBytes, Stride: s.stride}
	for _, p := range s.underWay {
		progress.Sent += p.sent
	}
	return progress
}

// await is for a condition that the parts under way will bring about.
func (s *partSink) await(reached func(Progress) bool) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.err == nil && !reached(s.progress()) {
		s.changed.Wait()
	}
	return s.err
}

var errGivenUp = errors.New("the file was given up before its end")

// finish ends all sending, and fails unless the whole file is confirmed.
func (s *partSink) finish(filled bool) error {
	defer s.cancel()
	s.update(func() {
		if !filled || s.taken != s.size {
			s.err = cmp.Or(s.err, errGivenUp)
			s.cancel()
		}
	})
	s.sending.Wait() // an empty file is all freed before it is sent
	s.Recall()
	_, err := s.Progress()
	return err
}

func (s *partSink) Recall() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pieces = nil
	for _, p := range s.underWay {
		p.recall()
	}
}

func (p *part) recall() {
	p.reading.Lock()
	defer p.reading.Unlock()
	p.pieces = nil
}
