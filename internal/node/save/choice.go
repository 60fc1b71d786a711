package save

import (
	"sync/atomic"
	"time"
)

const (
	// One chunk in sampleChunks is compressed whatever the choice, to show what that costs and gains.
	sampleChunks = 32
	// Compression must save a fifth of the bytes.
	worstRatio = 0.8
)

// trial is what compression did for one bundle.
type trial struct {
	raw, packed, took atomic.Int64 // of the chunks that were compressed
}

// choice decides whether a snapshot is compressed at once. That costs the codec at every checkpoint, and not only at those
// that go to the store. It pays where the link or the disk is slow, or memory is short. See journal/compress-first.md.
type choice struct {
	ratio float64 // of the last trial; 0 before the first
	fast  bool    // compressing the last copy would have taken longer than it saved on the way to the partner
}

func (c *choice) packs(shortOfMemory bool) bool {
	return c.ratio < worstRatio && (!c.fast || shortOfMemory)
}

// note takes in a bundle of raw bytes that workers made into stored bytes, and whose copy was whole so long after that.
func (c *choice) note(t *trial, raw, stored int64, workers int, tail time.Duration) {
	tried := float64(t.raw.Load())
	if tried == 0 {
		return
	}
	packing := float64(t.took.Load()) * float64(raw) / tried / float64(workers)
	c.ratio = float64(t.packed.Load()) / tried
	c.fast = float64(tail)*float64(raw)/float64(stored)*(1-c.ratio) < packing
}
