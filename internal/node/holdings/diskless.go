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
		return nil, ExplainFull(err, "memory", offer.Packed, set.Pool.Usage)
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
		set.background.Go(func() { set.repay(in, kept, lender) })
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
		if id != offer.Bundle && (offer.Hedge || c == call{offer.Run, offer.Seq} || slices.Contains(set.Orders.Lasting, id)) {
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
	_ = set.Await(o.ctx, o.leaving)
	o.loan.End()
	for o.moved == nil {
		kept := set.Pool.Keep(false)
		if !set.awaitMemory(o.id, func() bool { return o.moved != nil || o.GivenUp() }, func() error { return kept.Promise(o.packed, o.index.Bytes()) }) {
			return
		}
		in := set.intakeTo(kept, o.id, errDiskless)
		in.promised = true
		set.Unlock()
		if err := o.moveTo(in); err != nil {
			in.abort()
			rest(o.ctx, roomCheck)
		}
		set.Lock()
	}
}

// repay gets a partner's copy out of the buffers when their own bundle leaves. One that is not whole by then is given up, if its call is settled.
func (set *Set) repay(in *Intake, kept *tier.Kept, lender *Own) {
	set.Lock()
	defer set.Unlock()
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
	for set.awaitMemory(in.id, gone, func() (err error) {
		r, err = kept.Repay()
		return err
	}) {
		set.Unlock()
		err := set.Sched.Each(r.Chunks(), set.Sched.Width(lender.index.Bytes()), r.Move)
		if r.End(); err != nil {
			rest(set.Life, roomCheck)
		}
		set.Lock()
	}
}

// awaitMemory returns true once promise has found the memory for a copy that lies in the buffers, and false if that has
// gone. One with no room must not keep the ranks from their buffers once the store has it, so it is then dropped.
func (set *Set) awaitMemory(id uint64, gone func() bool, promise func() error) (promised bool) {
	for !promised && !gone() && set.Life.Err() == nil {
		_ = set.AwaitFor(set.Life, roomCheck, func() bool {
			if gone() {
				return true
			}
			if promised = promise() == nil; !promised && slices.Contains(set.Orders.Dispensable, id) {
				set.Drop(id)
			}
			return promised || gone()
		})
	}
	return promised
}

// lend offers what compression has freed in the bundle's buffers. The first bundle also shows how large the copies will be.
func (o *Own) lend() {
	for rank, buffer := range o.buffers {
		o.loan.Add(buffer, o.chunks[rank])
	}
	if set := o.set; set.stockedFor != o.index.Run && len(set.Orders.Partners) > 0 {
		set.stockedFor = o.index.Run
		set.Pool.Stock(int64(set.job.HeldCopies()) * o.packed)
	}
}
