package codec

// layout says how a chunk's bytes form words.
type layout struct {
	width     int // 4 or 8
	bigEndian bool
	skip      int // bytes before the first word
	// fill is twice the magnitude of the words that hold no data, such as land. They are dead, and the others live.
	fill uint64
}

func (l layout) append(out []byte) []byte {
	if l.bigEndian {
		return append(out, byte(l.width), 1, byte(l.skip))
	}
	return append(out, byte(l.width), 0, byte(l.skip))
}

// parseLayout reads the start of the encoding of a chunk of that size.
func parseLayout(in []byte, size int) (l layout, ok bool) {
	if len(in) < layoutBytes {
		return l, false
	}
	l = layout{width: int(in[0]), bigEndian: in[1] == 1, skip: int(in[2])}
	return l, (l.width == 4 || l.width == 8) && l.skip <= size
}

func (l layout) kernels() *kernels {
	if l.width == 4 {
		return &best.narrow
	}
	return &best.wide
}

// split returns the chunk's whole units of words, and the bytes after them.
func (l layout) split(chunk []byte) (words, tail []byte) {
	end := len(chunk) - l.tailBytes(len(chunk))
	return chunk[l.skip:end], chunk[end:]
}

func (l layout) tailBytes(size int) int { return (size - l.skip) % (unitWords * l.width) }

// magnitude returns twice that of a word.
func (l layout) magnitude(words []byte, i int) uint64 {
	if l.width == 4 {
		return uint64(ordered(wordsOf[uint32](words)[i], l.bigEndian) << 1)
	}
	return ordered(wordsOf[uint64](words)[i], l.bigEndian) << 1
}

// nextLive returns the first live word from i on, or else last.
func (l layout) nextLive(words []byte, i, last int) int {
	if l.width == 4 {
		return i + countDead(wordsOf[uint32](words)[i:last], l)
	}
	return i + countDead(wordsOf[uint64](words)[i:last], l)
}

func countDead[W word](words []W, l layout) (n int) {
	magnitude, fill := ordered(^W(0)>>1, l.bigEndian), ordered(W(l.fill)>>1, l.bigEndian)
	for ; n+4 <= len(words); n += 4 {
		if w := (*[4]W)(words[n:]); ((w[0]^fill)|(w[1]^fill)|(w[2]^fill)|(w[3]^fill))&magnitude != 0 {
			break
		}
	}
	for n < len(words) && words[n]&magnitude == fill {
		n++
	}
	return n
}
