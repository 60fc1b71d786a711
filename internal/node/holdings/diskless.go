package holdings

import (
	"context"
	"errors"
	"slices"
	"time"

	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/node/tier"
	"halyard.example/kedge/internal/node/transfer"
)

// A node with no disk has one buffer for each rank, and keeps packed copies beside them. While a checkpoint is being
// saved, both of its copies lie in the buffers: the node's own, and its partner's in the room that compression has freed.
// The save pushes out an older checkpoint, and both then move to the pages of that. See journal/diskless-memory.md.

var errDiskless = errors.New("the node is diskless")

// roomCheck is how often a copy with no room to move to looks whether the job has freed some.
const roomCheck = time.Second

// call is a run's checkpoint call.
type call struct {
	run bundle.Hash
	seq uint64
}

func callOf(x *bundle.Index) call { return call{transfer.RunOf(x.Run), x.Seq} }

// receiveInMemory takes a whole copy or none of it, so that two halves never wait for each other's room.
// It first waits for the node's own snapshot to be packed, which waits for no peer.
func (set *Set) receiveInMemory(ctx context.Context, offer transfer.Offer) (*Intake, error) {
	set.Lock()
	defer set.Unlock()
	if err := set.Await(ctx, func() bool { return !set.Packing(offer.Run, offer.Seq) }); err != nil {
		return nil, err
	}
	lender, kept := set.ownOf(call{offer.Run, offer.Seq}), set.Pool.Keep(false)
	var loan *tier.Loan
	if lender != nil && !offer.Hedge {
		loan = &lender.loan
	}
	err := set.Pool.Fits(set.beside(offer, lender)+offer.Packed, offer.State)
	if err == nil {
		err = kept.Borrow(loan, offer.Packed, offer.State)
	}
	if err != nil {
		if !offer.Hedge {
			set.noteRefusal(&set.refusals, err)
		}
		return nil, set.memoryFull(err, offer.Packed)
	}
	in := set.intakeTo(kept, offer.Bundle, errDiskless)
	in.promised = offer.Packed > 0
	set.arriving[in] = offer.Packed
	context.AfterFunc(in.ctx, func() {
		set.Lock()
		defer set.Unlock()
		delete(set.arriving, in)
	})
	if kept.Borrows() {
		l := set.lodge(offer.Bundle, lender)
		set.background.Go(func() { set.repay(in, kept, l) })
	}
	return in, nil
}

// ownOf returns the bundle of a call that still lies in the buffers with the most to lend, or nil.
func (set *Set) ownOf(c call) (best *Own) {
	for _, h := range set.all {
		if h.Own != nil && callOf(h.Index) == c && (best == nil || h.Own.loan.Bytes() > best.loan.Bytes()) {
			best = h.Own
		}
	}
	return best
}

// beside returns the bytes of the copies with which an offered one must fit outside the buffers, once it is saved.
// A hedge pushes nothing out, and leaves room for the copy that the node's own partner may yet send.
func (set *Set) beside(offer transfer.Offer, own *Own) (bytes int64) {
	for id, h := range set.all {
		c := callOf(h.Index)
		if id != offer.Bundle && (offer.Hedge || c == call{offer.Run, offer.Seq} || set.lasts(id)) {
			bytes += h.packed
		}
	}
	for in, packed := range set.arriving {
		if in.id != offer.Bundle && !set.Has(in.id) {
			bytes += packed
		}
	}
	if offer.Hedge && own != nil {
		bytes += own.packed
	}
	return bytes
}

// lasts reports whether a copy may have to stay beside a restore. In an outage, one that the store has stays if it becomes the last.
func (set *Set) lasts(id uint64) bool {
	return slices.Contains(set.Orders.Lasting, id) || set.Orders.StoreFails && slices.Contains(set.Orders.Dispensable, id)
}

// lodger is a user of the buffers of one of the node's bundles: that bundle itself, its pushes, or a partner's copy.
type lodger struct {
	id     uint64
	lender *Own
	stuck  bool // it should leave, and has found no room
}

func (set *Set) lodge(id uint64, lender *Own) *lodger {
	l := &lodger{id: id, lender: lender}
	set.lodgers[l] = true
	return l
}

// Sending notes that pushes pin the bundle's buffers, until end. With no disk, they stop as soon as it is saved.
func (o *Own) Sending() (end func()) {
	set := o.set
	if set.Disk != nil {
		return func() {}
	}
	l := set.lodge(o.id, o)
	return func() { set.dislodge(l) }
}

func (set *Set) dislodge(l *lodger) {
	delete(set.lodgers, l)
	set.Wake.Fire()
}

// Emptying reports whether the buffers of a saved checkpoint will be free as soon as its copies have moved, which takes
// about as long as a snapshot. That is sooner than new ones would have their pages. The caller holds the board's lock.
func (set *Set) Emptying() (moving bool) {
	for l := range set.lodgers {
		if l.stuck {
			return false
		}
		moving = moving || l.lender.attempt.Saved() && set.Has(l.id)
	}
	return moving
}

// leaving reports whether the copies of the bundle's call should leave the buffers. Those of a call
// that is open or skipped take no memory of their own, unless the buffers are wanted first.
func (o *Own) leaving() bool { return o.attempt.Saved() || o.set.wanted > o.wanted }

// wantBuffers has the copies that lie in the buffers now leave them. The caller holds the board's lock.
func (set *Set) wantBuffers() {
	set.wanted++
	set.Wake.Fire()
}

// moveToMemory is Own.run's part on a node with no disk.
func (o *Own) moveToMemory() {
	set := o.set
	l := o.lodger
	defer set.dislodge(l)
	_ = set.Await(o.ctx, o.leaving)
	o.loan.End()
	for o.moved == nil {
		kept := set.Pool.Keep(false)
		if !set.awaitMemory(l, func() bool { return o.moved != nil || o.GivenUp() }, func() error { return kept.Promise(o.packed, o.index.Bytes()) }) {
			return
		}
		in := set.intakeTo(kept, o.id, errDiskless)
		in.promised = true
		set.move(o.ctx, l, func() error {
			defer in.abort()
			return o.moveTo(in)
		})
	}
}

// repay gets a partner's copy out of the buffers when their own bundle leaves. One that is not whole by then is given up, if its call is settled.
func (set *Set) repay(in *Intake, kept *tier.Kept, l *lodger) {
	set.Lock()
	defer set.Unlock()
	defer set.dislodge(l)
	lender := l.lender
	gone := func() bool { return !kept.Borrows() }
	_ = set.Await(set.Life, func() bool {
		if lender.settled() {
			in.Close()
		}
		return gone() || in.listed && lender.leaving()
	})
	if gone() { // its sender may try again
		lender.loan.TakeBack(kept)
	}
	var r *tier.Repayment
	for set.awaitMemory(l, gone, func() (err error) {
		r, err = kept.Repay()
		return err
	}) {
		set.move(set.Life, l, func() error {
			defer r.End()
			return set.Sched.Each(r.Chunks(), set.Sched.Width(lender.index.Bytes()), r.Move)
		})
	}
}

// move lets the board's lock go while a copy moves. Unless ctx ends, that fails only if the system refuses a mapping.
func (set *Set) move(ctx context.Context, l *lodger, work func() error) {
	set.Unlock()
	defer set.Lock()
	if work() != nil && ctx.Err() == nil {
		set.Lock()
		l.stuck = true
		set.Unlock()
		set.Wake.Fire()
		rest(ctx, roomCheck)
	}
}

// awaitMemory returns true once promise has found the memory for a copy that lies in the buffers, and false if that has
// gone. One with no room must not keep the ranks from their buffers once the store has it, so it is then dropped.
func (set *Set) awaitMemory(l *lodger, gone func() bool, promise func() error) (promised bool) {
	for !promised && !gone() && set.Life.Err() == nil {
		_ = set.AwaitFor(set.Life, roomCheck, func() bool {
			if gone() {
				return true
			}
			if promised = promise() == nil; !promised && slices.Contains(set.Orders.Dispensable, l.id) {
				set.Drop(l.id)
			}
			if stuck := !promised && !set.Orders.RoomComes; l.stuck != stuck {
				l.stuck = stuck
				set.Wake.Fire()
			}
			return promised || gone()
		})
	}
	return promised
}

// lend offers what compression has freed in the bundle's buffers. The first bundle also shows how large the copies will be.
func (o *Own) lend() {
	o.lodger = o.set.lodge(o.id, o)
	for rank, buffer := range o.buffers {
		o.loan.Add(buffer, o.chunks[rank])
	}
	if set := o.set; set.stockedFor != o.index.Run && len(set.Orders.Partners) > 0 {
		set.stockedFor = o.index.Run
		set.Pool.Stock(int64(set.job.HeldCopies()) * o.packed)
	}
}
