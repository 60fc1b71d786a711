// Package part copies evenly spaced runs of bytes out of a shard's chunks, as a
// box of an array's cells needs, and cuts them out for sending to another node.
package part

// Move is a copy of evenly spaced runs of bytes. Its runs are in order in the source, and apart.
type Move struct {
	From, To int64   // the offsets of the first run
	Run      int64   // the bytes in each
	Levels   []Level // the source's slowest first
}

// Level repeats the levels after it Count times, which is twice or more, From and To bytes apart.
type Level struct{ Count, From, To int64 }

// End returns the offset in the source at which the last run ends.
func (m *Move) End() int64 {
	end := m.From + m.Run
	for _, l := range m.Levels {
		end += (l.Count - 1) * l.From
	}
	return end
}

// Within returns how many of the bytes lie in the source from start up to end.
func (m *Move) Within(start, end int64) int64 { return m.before(end) - m.before(start) }

func (m *Move) before(offset int64) int64 {
	rest := max(0, offset-m.From)
	var runs int64
	for _, l := range m.Levels {
		whole := min(rest/l.From, l.Count-1)
		runs, rest = runs*l.Count+whole, rest-whole*l.From
	}
	return runs*m.Run + min(rest, m.Run)
}

// Copy puts in dst the bytes that lie in piece, which is the source from start on.
func (m *Move) Copy(dst, piece []byte, start int64) {
	m.each(m.Levels, m.From-start, m.To, int64(len(piece)), func(from, to, n int64) { copy(dst[to:to+n], piece[from:]) })
}

// each visits the runs, or their parts, that lie in the source from 0 up to end.
func (m *Move) each(levels []Level, from, to, end int64, visit func(from, to, n int64)) {
	if len(levels) == 0 {
		if lo, hi := max(from, 0), min(from+m.Run, end); lo < hi {
			visit(lo, to+lo-from, hi-lo)
		}
		return
	}
	l := levels[0]
	for i := max(0, -from/l.From); i < l.Count && from+i*l.From < end; i++ {
		m.each(levels[1:], from+i*l.From, to+i*l.To, end, visit)
	}
}
