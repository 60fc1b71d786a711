package arrays

import "halyard.example/kedge/internal/format/part"

// Window is memory for evenly spaced cells of an array.
type Window struct {
	Offset  int64 // of its first byte
	Box     Box   // starts at its first cell, and ends before the one after its last would be
	Step    [MaxDims]int64
	Fortran bool
}

// Window returns the block's own memory.
func (b *Block) Window() *Window {
	return &Window{Offset: b.Offset, Box: b.Extent, Step: [MaxDims]int64{1, 1, 1, 1, 1, 1, 1, 1}, Fortran: b.Fortran}
}

// Count returns the window's extent in one dimension.
func (w *Window) Count(d int) int64 { return divideUp(w.Box.Hi[d]-w.Box.Lo[d], w.Step[d]) }

func divideUp(n, by int64) int64 { return (n + by - 1) / by }

// fastest returns the dimension whose index varies nth fastest.
func fastest(n, dims int, fortran bool) int {
	if fortran {
		return n
	}
	return dims - 1 - n
}

// MoveTo returns the copy of the block's interior into a window, or nil if they share no cell.
func (b *Block) MoveTo(w *Window) *part.Move { return b.move(&b.Interior, w) }

// move is MoveTo for any cells that the block holds.
func (b *Block) move(cells *Box, w *Window) *part.Move {
	dims := w.Box.Dims
	var spacing [MaxDims]int64 // in the window
	for n, bytes := 0, b.Element; n < dims; n++ {
		d := fastest(n, dims, w.Fortran)
		spacing[d], bytes = bytes, bytes*w.Count(d)
	}
	m := part.Move{From: b.Offset, To: w.Offset, Run: b.Element}
	var levels [MaxDims]part.Level // filled from the end
	first := MaxDims
	for n, bytes := 0, b.Element; n < dims; n++ {
		d := fastest(n, dims, b.Fortran)
		skipped := divideUp(max(0, cells.Lo[d]-w.Box.Lo[d]), w.Step[d])
		start := w.Box.Lo[d] + skipped*w.Step[d]
		l := part.Level{Count: divideUp(min(cells.Hi[d], w.Box.Hi[d])-start, w.Step[d]), From: bytes * w.Step[d], To: spacing[d]}
		m.From += (start - b.Extent.Lo[d]) * bytes
		m.To += skipped * spacing[d]
		bytes *= b.Extent.Hi[d] - b.Extent.Lo[d]
		switch {
		case l.Count <= 0:
			return nil
		case first == MaxDims && l.From == m.Run && l.To == m.Run:
			m.Run *= l.Count
		case l.Count > 1:
			first--
			levels[first] = l
		}
	}
	if m.Run == 0 {
		return nil
	}
	m.Levels = append(m.Levels, levels[first:]...)
	return &m
}
