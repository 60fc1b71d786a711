package watched

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"slices"
)

// Sizes cannot tell a set that was given up just before its end from one that has shrunk. But many formats close a file
// with a fixed text. A file that ends as the last trusted one did, in bytes that it has nowhere else, was written to its end.

// ending is a file's last bytes, or 0 if they are not known.
type ending uint64

const endingBytes = 8

func endingOf(f io.ReaderAt, size int64) ending {
	var last [endingBytes]byte
	if _, err := f.ReadAt(last[:], size-endingBytes); err != nil {
		return 0
	}
	return ending(binary.LittleEndian.Uint64(last[:]))
}

// endsOnce reports whether a file's last bytes come nowhere else in it.
func endsOnce(f io.ReaderAt, size int64) bool {
	const stride = 1 << 20
	last, window := binary.LittleEndian.AppendUint64(nil, uint64(endingOf(f, size))), make([]byte, min(size, stride)+endingBytes)
	for offset := int64(0); offset < size; offset += stride {
		n, err := f.ReadAt(window, offset)
		if i := bytes.Index(window[:n], last); i >= 0 {
			return offset+int64(i) == size-endingBytes
		} else if err != nil {
			break
		}
	}
	return false
}

func (w *watcher) endsOnce(path string) bool {
	f, info, err := w.openOrHeld(path)
	if err != nil {
		return false
	}
	defer f.Close()
	return endsOnce(f, info.Size())
}

// findEnded notes the files of a set that look short, but were written to their ends.
func (s *Session) findEnded(ctx context.Context, c *set, files [][]slice) error {
	m, sizes := s.sets.model, s.sizes(c.key, files)
	c.endings, c.ended = map[place]ending{}, map[place]bool{}
	short, paths := m.usual.shortfall(c, sizes).passes > 1 || m.Doubt != "", make([][]string, len(s.Nodes))
	s.eachPart(c.key, files, func(at place, f slice) {
		if f.Ending == 0 {
			return
		}
		c.endings[at] = f.Ending
		if short && f.Ending == m.endings[at] && slices.ContainsFunc(slices.Concat(m.usual[at], m.trusted[at]), func(old int64) bool { return old > f.Bytes }) {
			paths[at.node] = append(paths[at.node], f.Path)
		}
	})
	if len(slices.Concat(paths...)) == 0 {
		return nil
	}
	reports, err := s.ask(ctx, func(i int) order { return order{Verb: search, Paths: sorted(paths[i])} })
	for i, r := range reports {
		for _, path := range r.Ended {
			n, _ := s.matcher.parse(path)
			c.ended[place{i, n.part}] = true
		}
	}
	return err
}
