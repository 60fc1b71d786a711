package tier

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"halyard.example/kedge/internal/base/vfs"
	"halyard.example/kedge/internal/node/sched"
)

const (
	// The disk is given leastWrites chunks of a file at once, and one more for each writeBytes of the bundle, up to writesPerStream.
	leastWrites     = 8
	writeBytes      = 16 << 20
	writesPerStream = 4
	// oneCoreWrites keep a fast disk busy while the only core sends and receives.
	oneCoreWrites = 32
	// diskFiles is how many files' worth the disk is given in all, so one that hangs keeps little memory.
	diskFiles = 2
	// All senders together may be filling fillingRooms. Beyond those, firstRooms are for files that have none, so senders that have stopped starve nobody.
	fillingRooms = 32
	firstRooms   = 64
	// slowestDisk is the bytes a second below which a disk that keeps a call waiting is in trouble.
	slowestDisk = 16e6
)

// traffic is what a disk has been asked to do, and has not done yet.
type traffic struct {
	falsified error // see NoteReadBack

	mu       sync.Mutex
	calls    []*call // oldest first
	filling  int     // rooms that wait for a chunk's bytes
	written  int64
	latency  time.Duration // of the latest writes, up to the moment when they were seen to end
	pressed  time.Time     // when a file that does not yield last made a call
	trouble  error
	troubled time.Time
}

type call struct {
	file    *File
	began   time.Time
	written int64 // by the disk, then

	request *vfs.Request // of a write that goes on in the background
	bytes   int64
	ended   func(error)
}

// watch times a call that may block.
func (t *traffic) watch(f *File) (*call, func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	c := &call{file: f, began: time.Now(), written: t.written}
	if t.calls = append(t.calls, c); !f.Yields.Load() {
		t.pressed = c.began
	}
	return c, func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.calls = slices.DeleteFunc(t.calls, func(other *call) bool { return other == c && c.request == nil })
	}
}

// inDemand reports whether a file that does not yield is being written. The caller holds t.mu.
func (t *traffic) inDemand() bool { return time.Since(t.pressed) < 4*longestDiskBeat }

// behind reports whether the disk has work that f should give way to. The caller holds t.mu, and has reaped.
func (t *traffic) behind(f *File) bool {
	limit := sched.Patience(longestDiskBeat/2, f.began)
	return slices.ContainsFunc(t.calls, func(c *call) bool { return !c.file.Yields.Load() && time.Since(c.began) > limit })
}

// reap settles the writes that have ended. The caller holds t.mu.
func (t *traffic) reap() {
	vfs.Reap()
	var latency time.Duration
	t.calls = slices.DeleteFunc(t.calls, func(c *call) bool {
		if c.request == nil {
			return false
		}
		ended, err := c.request.Result()
		if ended {
			latency = max(latency, time.Since(c.began))
			t.written, t.latency = t.written+c.bytes, latency
			c.ended(err)
		}
		return ended
	})
}

// awaitDisk sleeps from beat to beat until done, which is called with the lock held. The beats
// are twice as frequent as the disk gets through its queue, so that it does not run dry.
// On a full node, a file that yields to others leaves that to them, and wakes as seldom as they do.
func (f *File) awaitDisk(ctx context.Context, done func() bool) error {
	d, t := f.disk, &f.disk.traffic
	if !f.Urgent {
		d.Sched.KeepStep()
	}
	for {
		t.mu.Lock()
		if t.reap(); done() {
			t.mu.Unlock()
			return nil
		}
		period := min(t.latency/2, longestDiskBeat)
		if f.Yields.Load() && t.inDemand() && d.Sched.Full() {
			period = longestDiskBeat
		} else if len(t.calls) > 0 {
			period = min(max(period, time.Since(t.calls[0].began)/2), longestDiskBeat)
		}
		t.mu.Unlock()
		if period = sched.Patience(period, f.began); !f.Urgent {
			period = max(period, d.Sched.March())
		}
		if !d.Sched.Sleep(ctx, period) {
			return context.Cause(ctx)
		}
	}
}

// Written returns the bytes that the disk has taken since the agent started.
func (d *Disk) Written() int64 {
	t := &d.traffic
	t.mu.Lock()
	defer t.mu.Unlock()
	t.reap()
	return t.written
}

// Stalled returns an error while the disk keeps a call waiting, and is hung or crawls.
func (d *Disk) Stalled() error {
	t := &d.traffic
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.reap(); len(t.calls) == 0 {
		return nil
	}
	waited := time.Since(t.calls[0].began)
	rate := float64(t.written-t.calls[0].written) / waited.Seconds()
	if waited < DiskPatience || rate > slowestDisk {
		return nil
	}
	t.trouble, t.troubled = fmt.Errorf("the disk under %s does not answer", d.root), time.Now()
	if rate > 0 {
		t.trouble = fmt.Errorf("the disk under %s writes under %d MB/s", d.root, int(slowestDisk/1e6))
	}
	return t.trouble
}

// Gauge is for a caller that keeps the disk busy. Its result reports whether that wrote too little in the last whole period.
func (d *Disk) Gauge() (crawls func() bool) {
	since, before, slow := time.Now(), d.Written(), false
	return func() bool {
		if took := time.Since(since); took >= DiskPatience {
			written := d.Written()
			since, before, slow = time.Now(), written, float64(written-before) < slowestDisk*took.Seconds() && !d.keepsUp()
		}
		return slow
	}
}

// keepsUp reports whether the disk ends its writes from one beat of a march to the next. It then gets too few small ones to show its rate.
func (d *Disk) keepsUp() bool {
	t, beat := &d.traffic, d.Sched.March()
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.latency < 2*beat && (len(t.calls) == 0 || time.Since(t.calls[0].began) < 2*beat)
}

// Trouble says why the disk is not to be relied on: it has stalled or failed, and has not synced a bundle in good time since.
func (d *Disk) Trouble() error {
	d.mu.Lock()
	jam := d.jam
	d.jam = nil
	d.mu.Unlock()
	if jam != nil {
		d.noteResult(time.Now(), jam)
	}
	_ = d.Stalled()
	t := &d.traffic
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.falsified != nil || time.Since(t.troubled) > troubleLife {
		return t.falsified
	}
	return t.trouble
}

// NoteReadBack takes in whether a file that was just written has verified. A disk that confirms
// wrong bytes syncs them in good time too, so only a later read-back can clear it.
func (d *Disk) NoteReadBack(good bool) {
	t := &d.traffic
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.falsified = nil; !good {
		t.falsified = fmt.Errorf("the disk under %s gives back other bytes than it was given", d.root)
	}
}

// noteResult takes in how a file, begun at that time, has ended.
func (d *Disk) noteResult(began time.Time, err error) {
	t := &d.traffic
	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case err == nil && t.troubled.Before(began):
		t.trouble = nil
	case err != nil && !errors.Is(err, ErrFull):
		t.trouble, t.troubled = fmt.Errorf("the disk under %s fails: %w", d.root, err), time.Now()
	}
}
