package codec

import "math"

const (
	pieceUnits = 2
	// stridePieces judge the strides for a chunk, and modelPieces the models for a block.
	stridePieces, modelPieces = 4, 2
	// modelLife is how many blocks a model serves.
	modelLife = 8
)

// chooser picks the model for each block of a chunk, by coding small pieces of it.
type chooser struct {
	trial   block
	lengths [pieceUnits * unitWords / groupWords]byte
	pieces  []piece
	search  strideSearch
	strides [2]int // zero if there is none
	age     int    // of the model, in blocks
}

// piece is a few units of words, of which the first is live.
type piece struct {
	from int
	base uint64 // of its block
}

// draw picks up to n pieces of words[from:to].
func (c *chooser) draw(words []byte, from, to, n int) {
	l, last := c.trial.layout, to-pieceUnits*unitWords
	c.pieces = c.pieces[:0]
	for i := 0; i < n && from <= last; i++ {
		start := from + (last-from)*(2*i+1)/(2*n)
		if at := l.nextLive(words, start, min(last, start+blockWords)); l.magnitude(words, at) != l.fill {
			c.pieces = append(c.pieces, piece{at, l.magnitude(words, l.nextLive(words, at-at%blockWords, at))})
		}
	}
}

// try finds the best order, up to highest, for a guess. The cost is the share of their bits that the pieces' live words keep.
func (c *chooser) try(words []byte, m model, highest int) (_ model, cost float64) {
	t := &c.trial
	t.model, t.units = m, pieceUnits
	var sizes [maxOrder + 1]int // in bytes
	count := 0
	for _, p := range c.pieces {
		t.from, t.base = p.from, p.base
		t.gather(words)
		count += t.count
		for order := 0; order <= highest && !t.exact(); order++ {
			if order > 0 {
				t.kernels().difference(t)
			}
			if sizes[order] += t.measure(c.lengths[:]); t.groups() > 1 {
				// The first group lacks the residuals before it, so it counts as the second.
				sizes[order] += int(c.lengths[1]) - int(c.lengths[0])
			}
		}
	}
	for order, size := range sizes[:highest+1] {
		if size < sizes[m.order] {
			m.order = order
		}
	}
	return m, float64(sizes[m.order]) / float64(max(1, count)*t.width)
}

// start picks a chunk's two best strides: usually a row and a level, or the size of a structure.
// It returns the share of their bits that the live words are likely to keep.
func (c *chooser) start(words []byte, l layout) float64 {
	c.trial.layout, c.strides, c.age = l, [2]int{}, modelLife
	n := len(words) / l.width
	limit := min(strideLimit, n/2)
	if c.draw(words, limit, n, stridePieces); len(c.pieces) == 0 {
		return 0
	}
	costs := [2]float64{math.Inf(1), math.Inf(1)}
	for _, stride := range c.search.candidates(words, l, c.pieces[len(c.pieces)/2].from, limit) {
		if _, cost := c.try(words, model{reach: 1, stride: stride}, 1); cost < costs[0] {
			costs, c.strides = [2]float64{cost, costs[0]}, [2]int{stride, c.strides[0]}
		} else if cost < costs[1] {
			costs[1], c.strides[1] = cost, stride
		}
	}
	_, plain := c.try(words, model{}, 2)
	return min(plain, costs[0])
}

// reachBytes is how far back the chunk's guesses may look.
func (c *chooser) reachBytes() int {
	return maxReach * max(c.strides[0], c.strides[1]) * c.trial.width
}

// choose sets the model of a block, which holds that of the one before.
func (c *chooser) choose(b *block, words []byte) {
	// A stride comes into reach only some way into the chunk.
	if c.age++; c.age < modelLife && b.from > c.strides[0]+blockWords {
		return
	}
	if c.draw(words, b.from, b.from+b.units*unitWords, modelPieces); len(c.pieces) == 0 {
		return
	}
	chosen, least := c.try(words, model{}, maxOrder)
	for _, stride := range c.strides {
		for reach := 1; reach <= maxReach && stride > 0 && reach*stride <= b.from; reach++ {
			if m, cost := c.try(words, model{reach: reach, stride: stride}, maxOrder-1); cost < least {
				chosen, least = m, cost
			}
		}
	}
	b.model, c.age = chosen, 0
}
