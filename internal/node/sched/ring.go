package sched

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/node/tier"
)

const (
	// Beats are powers of two times leastBeat, so that those of a slow disk are among those of a fast one.
	leastBeat = 2 * time.Millisecond
	mostBeat  = 512 * time.Millisecond
	// beatShare is the most of a ring that the disk should empty between two beats.
	beatShare = 0.7
)

// Ring is the memory in which chunks wait for the disk. Were each handed out again as the disk is done with it,
// the work that fills them would trickle at the disk's pace. So on a full node they are handed out on beats.
type Ring struct {
	s    *Scheduler
	size func() int // in chunks; it is asked whenever all are back

	mu            sync.Mutex
	memory        []byte
	unmap         func()
	free, resting [][]byte // those resting wait for a beat
	opened        time.Time
	beat          time.Duration
	due           *time.Timer // while takers wait for a beat
	changed       Signal
}

// NewRing returns a ring that has no memory yet.
func (s *Scheduler) NewRing(size func() int) *Ring {
	return &Ring{s: s, size: size, unmap: func() {}, beat: 8 * leastBeat}
}

func (r *Ring) chunks() int { return len(r.memory) / bundle.ChunkBytes }
func (r *Ring) idle() bool  { return len(r.free)+len(r.resting) == r.chunks() }

// Take returns room for a chunk. The last to come back goes out first, so the others cost no memory until they are needed.
func (r *Ring) Take(ctx context.Context, length int) (b []byte, release func(), err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.idle() {
		if err := r.fit(); err != nil {
			return nil, nil, err
		}
	}
	if err := r.changed.Await(ctx, &r.mu, r.ready); err != nil {
		return nil, nil, err
	}
	whole := r.free[len(r.free)-1]
	r.free = r.free[:len(r.free)-1]
	return whole[:length], func() { r.put(whole) }, nil
}

func (r *Ring) fit() error {
	if want := r.size(); want > r.chunks() || want < r.chunks()*3/4 {
		memory, unmap, err := tier.Scratch(want * bundle.ChunkBytes)
		if err != nil {
			return err
		}
		r.unmap()
		r.memory, r.unmap = memory, unmap
		r.free, r.resting = slices.Collect(slices.Chunk(memory, bundle.ChunkBytes)), nil
	}
	r.free, r.resting, r.opened = append(r.free, r.resting...), nil, time.Now()
	return nil
}

func (r *Ring) ready() bool {
	if len(r.free) == 0 && r.due == nil {
		r.due = time.AfterFunc(r.s.untilBeat(r.beat), func() {
			r.mu.Lock()
			defer r.mu.Unlock()
			r.open()
		})
	}
	return len(r.free) > 0
}

func (r *Ring) put(chunk []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.s.Full() {
		r.free = append(r.free, chunk)
		r.changed.Fire()
		return
	}
	// The disk must not run dry for the sake of a beat.
	if r.resting = append(r.resting, chunk); r.due != nil && len(r.resting) >= r.chunks()*7/8 {
		r.due.Stop()
		r.open()
	}
}

// open hands out the chunks that are resting, and fits the beat to the pace at which they came back.
func (r *Ring) open() {
	fits := time.Duration(beatShare * float64(time.Since(r.opened)) * float64(r.chunks()) / float64(max(1, len(r.resting))))
	if fits < r.beat && r.beat > leastBeat {
		r.beat /= 2
	} else if fits > 2*r.beat && r.beat < mostBeat {
		r.beat *= 2
	}
	r.free, r.resting, r.opened, r.due = append(r.free, r.resting...), nil, time.Now(), nil
	r.changed.Fire()
}

// Rest lets the kernel take the ring's pages back if the ranks need them, unless a chunk is in use.
func (r *Ring) Rest() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.idle() && r.memory != nil {
		_ = unix.Madvise(r.memory, unix.MADV_FREE) // only a hint
	}
}
