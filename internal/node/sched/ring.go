package sched

import (
	"context"
	"sync"
	"time"
)

const (
	// Beats are powers of two times leastBeat, so that those of a slow disk are among those of a fast one.
	leastBeat = 2 * time.Millisecond
	mostBeat  = 512 * time.Millisecond
	// beatShare is the most of a ring that the disk should empty between two beats.
	beatShare = 0.7
)

// Ring bounds the chunks that wait for the disk. Were the room of each handed out again as the disk is done with
// it, the work that fills them would trickle at the disk's pace. So on a full node room is handed out on beats.
type Ring struct {
	s    *Scheduler
	Size func() int // in chunks; it is asked whenever all are back

	mu                    sync.Mutex
	chunks, free, resting int // those resting wait for a beat
	opened                time.Time
	beat                  time.Duration
	due                   *time.Timer // while takers wait for a beat
	changed               Signal
}

// NewRing returns an empty ring.
func (s *Scheduler) NewRing(size func() int) *Ring {
	return &Ring{s: s, Size: size, beat: 8 * leastBeat}
}

// Take returns room for a chunk.
func (r *Ring) Take(ctx context.Context, length int) (b []byte, release func(), err error) {
	if err := r.reserve(ctx); err != nil {
		return nil, nil, err
	}
	room, free, err := r.s.Scratch.Take()
	if err != nil {
		r.put()
		return nil, nil, err
	}
	return room[:length], func() {
		free()
		r.put()
	}, nil
}

func (r *Ring) reserve(ctx context.Context) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.free+r.resting == r.chunks {
		r.chunks = r.Size()
		r.free, r.resting, r.opened = r.chunks, 0, time.Now()
	}
	err := r.changed.Await(ctx, &r.mu, r.ready)
	if err == nil {
		r.free--
	}
	return err
}

func (r *Ring) ready() bool {
	if r.free == 0 && r.due == nil {
		r.due = time.AfterFunc(r.s.untilBeat(r.beat), func() {
			r.mu.Lock()
			defer r.mu.Unlock()
			r.open()
		})
	}
	return r.free > 0
}

func (r *Ring) put() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.s.Full() {
		r.free++
		r.changed.Fire()
		return
	}
	// The disk must not run dry for the sake of a beat.
	if r.resting++; r.due != nil && r.resting >= r.chunks*7/8 {
		r.due.Stop()
		r.open()
	}
}

// open hands out the chunks that are resting, and fits the beat to the pace at which they came back.
func (r *Ring) open() {
	fits := time.Duration(beatShare * float64(time.Since(r.opened)) * float64(r.chunks) / float64(max(1, r.resting)))
	if fits < r.beat && r.beat > leastBeat {
		r.beat /= 2
	} else if fits > 2*r.beat && r.beat < mostBeat {
		r.beat *= 2
	}
	r.free, r.resting, r.opened, r.due = r.free+r.resting, 0, time.Now(), nil
	r.changed.Fire()
}
