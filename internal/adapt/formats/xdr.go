package formats

import (
	"bufio"
	"encoding/binary"
	"io"
	"iter"
)

// xdr walks over values in the encoding of RFC 4506. After an error it stays where it is, and reads zeros.
type xdr struct {
	file
	offset int64
	ahead  *bufio.Reader
	err    error
}

func newXDR(f file) *xdr { return &xdr{file: f, ahead: bufio.NewReader(f.from(0))} }

func (x *xdr) fail(err error) {
	if x.err == nil {
		x.err = err
	}
}

// skip passes over as many bytes as the product of its arguments, without reading them.
func (x *xdr) skip(factors ...int64) {
	bytes, left := int64(1), x.Size()-x.offset
	for _, factor := range factors {
		if factor > 0 && bytes > left/factor {
			bytes = left + 1
		} else {
			bytes *= factor
		}
	}
	if bytes > left {
		x.fail(io.ErrUnexpectedEOF)
	}
	if x.err != nil {
		return
	}
	if x.offset += bytes; bytes <= int64(x.ahead.Buffered()) {
		_, _ = x.ahead.Discard(int(bytes)) // they are in the buffer
	} else {
		x.ahead.Reset(x.from(x.offset))
	}
}

func (x *xdr) word() int64 {
	next, err := x.ahead.Peek(4)
	if x.fail(err); x.err != nil {
		return 0
	}
	value := binary.BigEndian.Uint32(next)
	x.skip(4)
	return int64(value)
}

func (x *xdr) skipText() { x.skip((x.word()+3)/4, 4) }

// times ends early after an error, so that a wild count costs no time.
func (x *xdr) times(count int64) iter.Seq[int64] {
	return func(yield func(int64) bool) {
		for i := range count {
			if x.err != nil || !yield(i) {
				return
			}
		}
	}
}
