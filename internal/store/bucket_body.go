package store

import (
	"io"
	"io/fs"
	"sync/atomic"
)

// body is a part's bytes, for one reader.
type body struct {
	part *part
	read atomic.Int64
	// checked is set if this server has been seen to refuse bytes that do not match a part's sum. Only then may the pages be lent.
	checked bool
}

// next gives use the bytes that follow, as far as they lie together. It fails for those that have been freed or
// recalled, since net/http may read a body after its call returns.
func (b *body) next(use func([]byte) (used int)) (int, error) {
	p := b.part
	p.reading.Lock()
	defer p.reading.Unlock()
	if b.left() == 0 {
		return 0, io.EOF
	}
	at := p.offset + b.read.Load()
	for _, piece := range p.pieces {
		if piece.offset <= at && at < piece.end() {
			n := use(piece.data[at-piece.offset:])
			b.read.Add(int64(n))
			return n, nil
		}
	}
	return 0, fs.ErrClosed
}

func (b *body) left() int64 { return b.part.length - b.read.Load() }

func (b *body) Read(buf []byte) (int, error) {
	return b.next(func(data []byte) int { return copy(buf, data) })
}

func (p *part) bytes() *body { return &body{part: p} }

// body is bytes for one try at sending them.
func (p *part) body() *body {
	b := p.bytes()
	p.latest.Store(b)
	return b
}
