package storework

import (
	"cmp"
	"slices"
	"time"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/coordinator/tasks"
	"halyard.example/kedge/internal/format/pb"
)

// Proof is fresh evidence that the store has a checkpoint. The nodes' last copies of one that is kept go only on that, whatever
// the reason for which they go. It takes a look at the directory and, for a pin or one that the rule names by its step, a read
// of each file of which a node has a copy.
type Proof struct {
	work       *Work
	checkpoint *pb.Checkpoint
	asked      time.Time
	listed     bool // the reads
	closed     bool
	unread     []read
	reading    []*tasks.Task
	lastRead   time.Time
	failed     time.Time // when a read last did
}

// read is one file that has yet to verify.
type read struct{ position, failures int }

// NewProof starts to gather one. It must be closed.
func (w *Work) NewProof(k *pb.Checkpoint) *Proof {
	w.startLook(k) // even if the store is resting, since a call may wait for the room
	return &Proof{work: w, checkpoint: k, asked: w.term.Now()}
}

// Holds moves the proof on, and reports whether it is complete. What it finds wrong makes the checkpoint insecure, and so is written again.
func (p *Proof) Holds(readBack bool) bool {
	w, k := p.work, p.checkpoint
	if !w.LookedAt(k, p.asked) || !catalog.Secure(k) {
		return false
	} else if !readBack {
		return true
	}
	if !p.listed {
		p.listed = true
		for position, b := range k.Record.Bundles {
			if len(w.copies.Holders(b)) > 0 {
				p.unread = append(p.unread, read{position: position})
			}
		}
	}
	if len(p.unread) > 0 {
		w.tasks.Offer(tasks.ReadBack, func(room tasks.Room) {
			p.unread = slices.DeleteFunc(p.unread, func(r read) bool { return p.start(room, r) })
		})
	}
	// The reads may take an hour, in which the first files could go.
	return len(p.unread)+len(p.reading) == 0 && w.LookedAt(k, p.lastRead)
}

// Reading reports whether the first look has found the files that are to be read.
func (p *Proof) Reading() bool { return p.listed }

// Moved returns when the proof last made progress.
func (p *Proof) Moved() time.Time {
	moved := cmp.Or(p.lastRead, p.asked)
	for _, t := range p.reading {
		if t.Done() > 0 && t.Moved().After(moved) {
			moved = t.Moved()
		}
	}
	return moved
}

// Fails reports whether the proof has failed since it last made progress, or has long stood still.
func (p *Proof) Fails() bool {
	moved := p.Moved()
	return !p.work.lookOf(p.checkpoint).failed.Before(moved) || p.failed.After(p.lastRead) || p.work.term.Since(moved) > p.work.term.AttemptDeadline()
}

// start reports whether it could order a read. Each try has another node, since one may have lost its mount.
func (p *Proof) start(room tasks.Room, r read) bool {
	w, k, live := p.work, p.checkpoint, p.work.fleet.Live()
	if !room.Free() || p.closed || len(live) == 0 || w.term.StoreError() != "" {
		return false
	}
	n := live[(r.position+r.failures)%len(live)]
	if !w.tasks.Rested(n, pb.Task_CHECK_STORE, 1) {
		return false
	}
	t := &tasks.Task{Kind: pb.Task_CHECK_STORE, Node: n, Checkpoint: k, Position: r.position}
	t.Finish = func(report *pb.TaskReport) {
		p.reading = slices.DeleteFunc(p.reading, func(other *tasks.Task) bool { return other == t })
		if report != nil && report.Error == "" {
			p.lastRead = w.term.Now()
			return
		} else if t.Interrupted() {
			p.unread = append(p.unread, r)
			return
		}
		p.failed = w.term.Now()
		if p.unread = append(p.unread, read{r.position, r.failures + 1}); report.GetCorrupt() {
			w.copies.NoteFlaws(k, []uint32{uint32(r.position)}, false, report.Error)
		}
	}
	p.reading = append(p.reading, t)
	room.Start(t)
	return true
}

// Close ends the reads that are under way.
func (p *Proof) Close() {
	p.closed = true
	for _, t := range slices.Clone(p.reading) {
		p.work.tasks.End(t, nil)
	}
}
