package codec

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
)

// Observer is shown a chunk and its encoding while they are in the cache, piece by piece and in order.
// Either starts again at offset 0 if another format wins.
type Observer struct {
	Original, Encoded func(offset int, piece []byte)
}

var errDiffers = errors.New("a compressed chunk does not match its original")

// Pack is Encode, into room from its start, and proves the result: it decodes that as Decode would, and compares.
// With an error the format is Raw, and the fault is in the codec or in the machine.
func Pack(room, src []byte, effort Effort, observer Observer) ([]byte, ID, error) {
	w := takeWorkspace()
	defer w.release()
	room = slices.Grow(room[:0], len(src))[:len(src)]
	c, passed := check{w: w, src: src}, false
	size, id := w.encode(room, src, effort, func(lanes []byte) { c.follow(lanes, blockRoom, observer) }, func(offset int, tile []byte) {
		observer.Original(offset, tile)
		passed = true
	})
	if id != Raw && c.err == nil {
		if c.finish(room[:size], id, observer); c.err == nil {
			return room[:size], id, nil
		}
	}
	if !passed {
		observer.Original(0, src)
	}
	if errors.Is(c.err, errDamaged) {
		return nil, Raw, fmt.Errorf("a compressed chunk does not decode: %w", c.err)
	}
	return nil, Raw, c.err
}

// check decodes Lanes close behind the encoder. Its guesses come from the words that it has decoded itself, and
// those are what it shows the observer. So a bit that flips in the chunk meanwhile cannot part a hash from its encoding.
type check struct {
	w       *workspace
	src     []byte
	started bool
	seen    int // of src, by the observer
	proven  int // of the encoding
	err     error
}

// follow decodes while margin bytes of the encoding are left, which keeps the decoder from bytes that are yet to be written.
func (c *check) follow(lanes []byte, margin int, observer Observer) {
	d := &c.w.lanes
	if !c.started && len(lanes) >= margin {
		c.started, c.err = true, d.start(lanes, len(c.src))
		d.keep(c.w.chooser.reachBytes())
	}
	for c.started && c.err == nil {
		var tile []byte
		if tile, c.err = d.next(lanes, margin, nil); tile == nil {
			return
		}
		if c.seen == 0 {
			c.compare(d.head, nil, observer)
		}
		c.compare(tile, lanes[c.proven:d.used], observer)
	}
}

// compare takes the next bytes that were decoded, and those that they came from.
func (c *check) compare(decoded, encoded []byte, observer Observer) {
	if c.err == nil && !bytes.Equal(decoded, c.src[c.seen:][:len(decoded)]) {
		c.err = errDiffers
	}
	if c.err == nil {
		observer.Original(c.seen, decoded)
		observer.Encoded(c.proven, encoded)
		c.seen, c.proven = c.seen+len(decoded), c.proven+len(encoded)
	}
}

// finish checks what is left of the encoding that has won.
func (c *check) finish(encoded []byte, id ID, observer Observer) {
	w := c.w
	if id != Lanes {
		w.temp = resize(w.temp, len(c.src))
		c.seen, c.proven, c.err = 0, 0, w.decodeWhole(w.temp, encoded, id)
		c.compare(w.temp, encoded, observer)
	} else if c.follow(encoded, 0, observer); c.err == nil {
		c.err = w.lanes.end(encoded)
		c.compare(w.lanes.tail, encoded[c.proven:], observer)
	}
}
