package runs

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/node/holdings"
	"halyard.example/kedge/internal/node/memos"
	"halyard.example/kedge/internal/node/sched"
	"halyard.example/kedge/internal/node/snapshot"
	"halyard.example/kedge/internal/node/tier"
)

const (
	// maxOpenAttempts keeps a job that checkpoints faster than it can be saved from queueing without end.
	maxOpenAttempts = 8
)

type mode struct{ name, why string }

// rank is one connection of one rank. It implements snapshot.Rank.
type rank struct {
	host      *Host
	run       *run
	id        uint32
	publish   func(snapshot.Status)
	published snapshot.Status
	ticket    *snapshot.Ticket
	memos     *memos.Rank
	seat      *sched.Seat // it computes from a checkpoint call or the end of a wait, until it waits, restores or leaves

	connected, died bool
	leftAt          time.Time
	numaNode        int
	bytes           int64
	brought         brought // to its latest call
	regions, text   int64   // see need.Job
	mode            mode
	calls           uint64        // its highest seq
	restores        uint64        // and failed probes, since that call
	untold          bool          // see Untold
	behind          uint64        // how many more of those it made while it was not connected here
	waiting         uint64        // the seq for which it is waiting for room
	awaiting        time.Time     // since when it is in kedge_wait
	awaited         time.Duration // in its earlier calls of that
	durableSeq      uint64
	replaces        map[uint64]uint64 // by seq, for its open calls with KEDGE_REPLACE
	last            *attempt          // of that call
	restore         *recovery         // while it is in a round
	layout          snapshot.Relayout // of its run's last restore
	unrestored      error             // why its last restore failed, unless it has gone on to take a checkpoint
	questions       questions
	restoreNews     sched.Signal // for the rank's waits in a round
}

// Prepare implements snapshot.Rank.
func (k *rank) Prepare(ctx context.Context, bytes int64) ([]snapshot.Buffer, func()) {
	host := k.host
	host.Lock()
	k.resize(bytes)
	if k.calls == 0 && k.restores == 0 && host.Orders.Job != "" {
		// A restore is likely, and allocating pages would slow it down.
		k.awaitRestores(ctx)
	}
	state := k.run.stateBytes()
	host.Unlock()
	prepared, release := host.held.Pool.Prepare(k.id, bytes)
	host.held.Pool.StockRooms(state)
	host.Lock()
	k.reviewOffer() // now, since the rank may call as soon as it is answered
	host.Unlock()
	var buffers []snapshot.Buffer
	for _, b := range prepared {
		buffers = append(buffers, b)
	}
	return buffers, release
}

// GrowAhead implements snapshot.Grower.
func (k *rank) GrowAhead(ctx context.Context, bytes, growth int64) (grown bool) {
	host := k.host
	host.Lock()
	defer host.Unlock()
	_ = host.Await(ctx, func() (settled bool) {
		if k.bytes != bytes || k.restoring() {
			return true
		}
		var busy bool
		grown, busy = host.held.Pool.Growth.Ahead(k.id, bytes, growth)
		return !busy
	})
	return grown
}

// awaitRestores returns once no rank here is being restored. It polls, since all of the
// node's ranks would otherwise wake at each step of every other's restore.
func (k *rank) awaitRestores(ctx context.Context) {
	for busy := true; busy; {
		k.host.Unlock()
		awake := rpc.Sleep(ctx, probeGrace)
		k.host.Lock()
		busy = false
		for _, other := range k.run.ranks {
			busy = busy || awake && other.restore.isBusy()
		}
	}
}

func (k *rank) resize(bytes int64) {
	if k.bytes != bytes {
		k.bytes = bytes
		k.withdraw()
		k.host.claim()
		k.host.Notify()
	}
}

func (k *rank) compute() { k.seat.Compute() }

// advance notes that the rank has made every call before seq.
func (k *rank) advance(seq uint64) {
	for missed := max(k.calls+1, seq-min(seq, rememberedAttempts)); missed < seq; missed++ {
		k.calls, k.restores = missed, 0
		k.run.noteCall(missed)
		if k.last = k.run.attempt(missed); k.last != nil {
			k.last.Fail("stalled", "rank %d gave up waiting for the agent on node %s; check that node's load", k.id, k.host.Name)
		}
	}
}

// call notes a checkpoint call, and returns its attempt unless that is settled already.
func (k *rank) call(seq uint64) *attempt {
	r := k.run
	r.called(true)
	k.unrestored = nil
	k.leaveRound()
	k.advance(seq)
	k.calls, k.restores, k.behind = max(k.calls, seq), 0, 0
	r.noteCall(seq)
	if r.allCalled(seq) {
		k.host.held.Pool.AllCalled()
		k.host.sources.EndReadAhead()
	}
	k.last = r.attempt(seq)
	k.host.Notify()
	return k.last
}

// allCalled reports whether all of the run's ranks here are connected, and have come to that call.
func (r *run) allCalled(seq uint64) bool {
	for _, k := range r.ranks {
		if !k.connected || k.calls < seq {
			return false
		}
	}
	return true
}

// impostor reports whether the run has saved a call that this rank has yet to make,
// which means that an earlier launch had its ID. Orders always list the newest save.
func (k *rank) impostor() bool {
	return slices.ContainsFunc(k.run.orders.Outcomes, func(o *pb.Outcome) bool { return o.Id != 0 && o.Seq > k.calls })
}

// Skip implements snapshot.Rank.
func (k *rank) Skip(seq uint64, step int64, why *snapshot.Skipped) {
	k.host.Lock()
	defer k.host.Unlock()
	if why.Pin {
		k.run.notePin(seq, step)
	}
	if at := k.call(seq); at != nil {
		if at.stepFrom == nil { // kedge_skip has no step to compare
			at.join(k.id, step)
		}
		at.notePin(why.Pin, step)
		at.Fail(why.Cause, "rank %d on node %s: %s", k.id, k.host.Name, why.Detail)
	}
}

// Begin implements snapshot.Rank.
func (k *rank) Begin(ctx context.Context, request snapshot.Request) (snapshot.Capture, error) {
	if request.Taken == nil {
		k.awaitEmptying(ctx, request.Bytes)
	}
	brief, cancel := context.WithTimeout(ctx, allocationGrace)
	defer cancel()
	// A rank that copied into pages that do not exist yet would pause for many times as long as a copy takes.
	copies := request.Mode == "copy" && slices.ContainsFunc(request.Regions, func(r snapshot.Region) bool { return !r.File && r.Bytes >= snapshot.ChunkBytes })
	if copies && request.Taken == nil {
		k.awaitBuffer(brief, request.Bytes)
	}
	c, err := k.begin(ctx, request)
	if err != nil {
		return nil, err
	}
	if request.Required {
		brief = ctx
	} else if !copies || request.Grown {
		cancel()
	}
	var skipped *snapshot.Skipped
	if err := c.Buffer().Allocated(brief); err != nil {
		skipped = &snapshot.Skipped{Cause: "memory", Detail: err.Error() + "; " + holdings.MemoryAdvice(err)}
	} else if copies && !request.Grown && !c.Buffer().(*tier.Buffer).Ready() {
		skipped = &snapshot.Skipped{Cause: "stalled", Detail: "its buffer was not ready, since its last checkpoint was still being saved or its state had grown; the next call will have one"}
	} else {
		return c, nil
	}
	c.Void(skipped)
	c.Release()
	return nil, skipped
}

// awaitEmptying lets a call that comes just after a save wait for its buffer, for as long as the rank is willing to.
func (k *rank) awaitEmptying(ctx context.Context, bytes int64) {
	host := k.host
	host.Lock()
	defer host.Unlock()
	_ = host.Await(ctx, func() bool {
		ready, _ := host.held.Pool.Ready(k.id, bytes)
		return ready || !host.held.Emptying()
	})
}

// awaitBuffer is for a rank whose buffer is still in use. It waits for that, or soon for a new one too, whichever is ready first.
func (k *rank) awaitBuffer(ctx context.Context, bytes int64) {
	host, pool := k.host, k.host.held.Pool
	settled := func() bool {
		ready, busy := pool.Ready(k.id, bytes)
		return ready || !busy
	}
	host.Lock()
	defer host.Unlock()
	if _ = host.AwaitFor(ctx, roomGrace, settled); settled() {
		return
	}
	if spare, err := pool.Take(k.id, bytes); err == nil {
		spare.Release()
		_ = host.Await(ctx, settled)
	}
}

func (k *rank) begin(ctx context.Context, request snapshot.Request) (c snapshot.Capture, err error) {
	host, r := k.host, k.run
	host.Lock()
	defer host.Unlock()
	k.mode = mode{request.Mode, request.Why}
	k.resize(request.Bytes)
	k.compute()
	if request.Taken == nil {
		k.withdraw()
	}
	if request.Pin {
		r.notePin(request.Seq, request.Step)
	}
	k.brought = brought{request.Seq, request.Bytes}
	flag, never := r.checkLimits(r.shareIn(request.Seq))
	defer func() {
		// The call may have been skipped for a passing lack of room, before enough ranks had come to show more.
		if _, skipped := errors.AsType[*snapshot.Skipped](err); skipped && never != nil {
			err = never
		}
	}()
	at := k.call(request.Seq)
	if at == nil {
		if r.refused == nil && (r.outcome(request.Seq).Id != 0 || k.impostor()) {
			r.refused = reusedRun(r.id)
			r.wakeRestores()
		}
		return nil, k.skipped(request.Seq)
	}
	at.join(k.id, request.Step)
	at.notePin(request.Pin, request.Step)
	at.required = at.required || request.Required
	if request.HoldSeq > at.holdSeq {
		at.hold, at.holdSeq = request.Hold, request.HoldSeq
	}
	maps.DeleteFunc(k.replaces, func(seq, _ uint64) bool { return r.attempts[seq] == nil })
	if request.Replaces > 0 {
		k.replaces[request.Seq] = request.Replaces
	}
	// Only the flag can have changed since the leader refused the run.
	if r.unsafe != nil && request.Replaces != math.MaxUint64 && at.skip == nil {
		at.err = r.unsafe
		at.Fail("unrestored", "%v", r.unsafe)
	}
	if r.misdescribed != nil && at.skip == nil {
		// Under its first cause, the skip would have the other nodes refuse their next call in turn.
		at.err, r.misdescribed = r.misdescribed, nil
		at.Fail("rank", "%v", at.err)
	}
	if never != nil && at.skip == nil {
		at.err = never
		at.Fail(flag, "%v", never)
	}
	var full error
	admitted := func() bool {
		if at.skip != nil {
			return true
		}
		c, full = at.admit(k.id, request)
		return !errors.Is(full, tier.ErrFull)
	}
	k.waiting = request.Seq
	if request.Pin {
		at.awaitDebt(ctx)
	}
	if request.Required {
		for done := false; !done; {
			if host.AwaitFor(ctx, roomRetry, func() bool { done = admitted(); return done }) != nil {
				break
			}
		}
	} else {
		_ = host.AwaitFor(ctx, roomGrace, admitted)
		if c == nil && host.held.CanMakeRoom(full) {
			_ = host.AwaitFor(ctx, reliefGrace, admitted)
		}
	}
	k.waiting = 0
	if c != nil {
		return c, nil
	}
	at.refuse(full)
	return nil, k.skipped(request.Seq)
}

// result returns what became of the rank's call, or nil while that is open.
func (k *rank) result(seq uint64) *pb.Outcome {
	if at := k.last; at != nil && at.seq == seq && at.outcome != nil && at.outcome.Id == 0 {
		return at.outcome
	}
	return k.run.outcome(seq)
}

// skipped is the error for a call that will never be saved.
func (k *rank) skipped(seq uint64) error {
	if k.run.refused != nil {
		return k.run.refused
	}
	skip := k.result(seq).GetSkip()
	if skip.GetCause() == "layout" {
		// The program has now been told, and may mend its descriptions.
		k.run.misdescribed = nil
		return errcode.New(errcode.Invalid, "%s", skip.Detail)
	}
	if at := k.last; at != nil && at.seq == seq {
		if at.err != nil {
			return at.err
		}
		if skip == nil {
			skip = at.skip
		}
		skip = skip.Of(at.pin)
	}
	if skip.GetCause() == "unrestored" {
		return errcode.New(errcode.Unsafe, "%s", skip.Detail)
	}
	return &snapshot.Skipped{Cause: skip.GetCause(), Detail: skip.GetDetail()}
}

// Wait implements snapshot.Rank.
func (k *rank) Wait(ctx context.Context, seq uint64, durable bool) (snapshot.Info, error) {
	host, r := k.host, k.run
	host.Lock()
	defer host.Unlock()
	r.called(false)
	k.seat.Wait()
	defer k.compute()
	if seq > k.calls {
		r.called(true)
		k.leaveRound()
		k.advance(seq + 1)
	}
	if seq > 0 && r.attempts[seq] == nil {
		// The call was made to an earlier agent. Unless it was saved, it never will be.
		if at := r.attempt(seq); at != nil {
			at.GiveUp("stalled", fmt.Sprintf("the agent on node %s was restarted before the checkpoint was saved", host.Name))
		}
	}
	began := time.Now()
	k.awaiting = began
	defer func() { k.awaiting, k.awaited = time.Time{}, k.awaited+time.Since(began) }()
	var o *pb.Outcome
	err := host.Await(ctx, func() bool {
		o = k.result(seq)
		if durable = durable || o.GetAwaitsStore(); durable && k.durableSeq != seq {
			// It stays set if the wait times out, since the rank may poll.
			k.durableSeq = seq
			host.Notify()
		}
		return r.refused != nil || o != nil && (o.Id == 0 || !durable || o.Durable || o.Gone)
	})
	if err != nil {
		return snapshot.Info{}, err
	}
	r.called(false)
	if durable {
		k.durableSeq = 0
	}
	switch {
	case o.GetId() != 0 && (!durable || o.Durable):
		return snapshot.Info{ID: o.Id, Step: o.Step}, nil
	case o.GetGone():
		return snapshot.Info{}, errcode.New(errcode.Lost, "checkpoint %d was saved, but was lost or deleted before it reached the store: take another and wait for that", o.Id)
	}
	return snapshot.Info{}, k.skipped(seq)
}

// Memos implements snapshot.HasMemos.
func (k *rank) Memos() snapshot.Memoizer { return k.memos }

// Close implements snapshot.Rank.
func (k *rank) Close(clean bool) {
	host, r, now := k.host, k.run, time.Now()
	host.Lock()
	defer host.Unlock()
	k.connected, k.died, k.durableSeq, k.leftAt = false, !clean, 0, now
	k.seat.Leave()
	k.memos.Leave()
	k.withdraw()
	r.called(false)
	if k.died {
		for _, at := range r.attempts {
			if at.seq > k.calls {
				at.Fail("rank", "rank %d on node %s died before its checkpoint call", k.id, host.Name)
			}
		}
		if k.restore != nil && k.restore.round.choice.GetId() != 0 {
			k.restore.round.fail(errcode.New(errcode.System, "rank %d on node %s died during the restore", k.id, host.Name))
		}
		time.AfterFunc(deathNotice, func() {
			host.Lock()
			defer host.Unlock()
			r.retire()
		})
	}
	k.leaveRound()
	host.claim()
	r.review()
	r.retire()
	host.Notify()
}
