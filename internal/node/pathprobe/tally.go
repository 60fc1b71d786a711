package pathprobe

import "math/bits"

// All nodes send and count on the same beat, so one beat may bring two bursts, and the next none.
const quietBeats = 2

// datagram is sent as it lies in memory.
type datagram struct {
	token   uint64
	spell   uint64 // random; the serials start again with each
	serial  uint64
	worried uint64 // 1 if its sender has lately missed some, on any path
}

// tally counts the gaps in one peer's datagrams.
type tally struct {
	spell, highest uint64
	heard, missing int64 // in this beat
	losses         uint8 // a bit for each recent beat
	silent         int   // beats in a row that brought none
	met            bool  // one has ever come
	worried        bool  // as the last one said
}

func (t *tally) hear(d datagram) {
	t.heard, t.met, t.worried = t.heard+1, true, d.worried != 0
	switch {
	case d.spell != t.spell:
		t.spell, t.highest = d.spell, d.serial
	case d.serial > t.highest:
		t.missing, t.highest = t.missing+int64(d.serial-t.highest-1), d.serial
	default: // it was overtaken
		t.missing--
	}
}

// endBeat counts a beat once however much it lost, so that a moment's cut is not taken for a lossy path.
// If this node's own socket has overflowed, the next gap says nothing of the path.
func (t *tally) endBeat(overflowed bool) {
	if t.losses <<= 1; overflowed {
		t.spell = 0
	} else if t.missing > 0 {
		t.losses |= 1
	}
	if t.silent++; t.heard > 0 {
		t.silent = 0
	}
	t.heard, t.missing = 0, 0
}

func (t *tally) lossy() uint32 { return uint32(bits.OnesCount8(t.losses)) }
