package runs

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/format/arrays"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/node/save"
	"halyard.example/kedge/internal/node/snapshot"
	"halyard.example/kedge/internal/node/tier"
)

// attempt is this node's part of the nth checkpoint call of a run.
type attempt struct {
	run           *run
	seq           uint64
	step          int64
	stepFrom      *uint32 // the first rank that gave a step
	pin, required bool
	recorded      bool   // the store log knows of the pin
	hold          string // as in pb.AttemptReport
	holdSeq       uint64
	started       time.Time
	drafts        []*save.Draft // all but the last are sealed
	atlases       []*pb.Atlas   // of the sealed drafts
	skip          *pb.Skip
	err           error       // what the ranks get in place of the skip, if trying again is no use
	outcome       *pb.Outcome // once the leader has given one
}

// attempt returns the open attempt with seq, starting it if need be, or nil if it is settled.
func (r *run) attempt(seq uint64) *attempt {
	if at := r.attempts[seq]; at != nil {
		return at
	}
	if r.refused != nil || r.outcome(seq) != nil {
		return nil
	}
	at := &attempt{run: r, seq: seq, started: time.Now()}
	r.attempts[seq] = at
	// With no leader, skips pile up. RunReport.low_seq stands for the old ones.
	if len(r.attempts) > rememberedAttempts {
		maps.DeleteFunc(r.attempts, func(old uint64, at *attempt) bool {
			return at.skip != nil && old+rememberedAttempts/2 < seq
		})
		r.forget()
	}
	return at
}

// join checks a rank's step against the others'.
func (at *attempt) join(rank uint32, step int64) {
	if at.stepFrom == nil {
		at.step, at.stepFrom = step, &rank
		at.run.lastCheckpoint = time.Now()
		at.run.publish()
	} else if step != at.step {
		at.Fail("step", "rank %d is at step %d but rank %d is at step %d in checkpoint call %d: checkpoint at the same steps on every rank",
			*at.stepFrom, at.step, rank, step, at.seq)
	}
}

// Fail skips the attempt for want of a shard, so that the leader can only agree.
func (at *attempt) Fail(cause, format string, args ...any) {
	if at.GiveUp(cause, fmt.Sprintf(format, args...)) {
		at.run.learn(&pb.Outcome{Seq: at.seq, Step: at.step, Skip: at.skip})
		at.run.publish()
	}
}

// GiveUp asks the leader to skip the attempt.
func (at *attempt) GiveUp(cause, detail string) bool {
	if at.skip != nil || at.outcome != nil {
		return false
	}
	host := at.run.host
	host.Log.Warn("skipping a checkpoint", "run", at.run.id, "seq", at.seq, "cause", cause, "detail", detail)
	at.skip = &pb.Skip{Cause: cause, Detail: strings.ToValidUTF8(detail, "?"), Node: host.Name}
	if _, hopeless := at.run.checkLimits(at.run.share()); hopeless == nil && errcode.CodeOf(at.err) != errcode.NoRoom { // which no deletion can mend
		at.skip.Shortage = host.shortage(cause)
	}
	at.end()
	return true
}

// end lets go of the drafts.
func (at *attempt) end() {
	for _, d := range at.drafts {
		d.Close()
	}
	at.run.host.Notify()
}

func (at *attempt) settle(o *pb.Outcome) {
	r := at.run
	delete(r.attempts, at.seq)
	unsealed := slices.ContainsFunc(at.drafts, func(d *save.Draft) bool { return !d.Sealed() })
	if o.Id != 0 && (unsealed || len(at.drafts) > 0 && o.Step != at.step) {
		// That checkpoint cannot be this attempt.
		at.err = reusedRun(r.id)
		o = &pb.Outcome{Seq: at.seq, Skip: &pb.Skip{Cause: "replaced", Detail: at.err.Error()}}
	}
	if at.outcome, at.skip = o, o.Skip; at.Saved() {
		r.savedSeq = max(r.savedSeq, at.seq)
	}
	r.learn(o)
	at.end()
}

var errTooManyOpen = fmt.Errorf("%w for another attempt", tier.ErrFull)

// admit reserves the memory and the disk for a rank's shard.
func (at *attempt) admit(rank uint32, request snapshot.Request) (snapshot.Capture, error) {
	if err := at.leaveRoom(request); err != nil {
		return nil, err
	}
	d, err := at.openDraft()
	if err != nil {
		return nil, err
	}
	if !d.Fits(request) {
		at.err = errcode.New(errcode.NoRoom, "the names and descriptions of the regions and files on node %s take over 1 GiB; merge some", at.run.host.Name)
		at.Fail("void", "%v", at.err)
		return nil, at.err
	}
	return d.Admit(rank, at.run.ranks[rank].seat, request)
}

func (at *attempt) openDraft() (*save.Draft, error) {
	if n := len(at.drafts); n > 0 && !at.drafts[n-1].Sealed() {
		return at.drafts[n-1], nil
	}
	if at.openBefore() >= maxOpenAttempts {
		return nil, errTooManyOpen
	}
	host := at.run.host
	d := host.saver.Open(at, at.run.stateBytes())
	if at.drafts = append(at.drafts, d); at.skip != nil {
		d.Close() // before it takes a buffer
	}
	return d, nil
}

// Review seals the open draft once it has every rank that can still come. It skips the
// attempt for a rank that has gone past it, which a restarted agent may meet only after the seal.
func (at *attempt) Review() {
	if at.skip != nil || at.outcome != nil || len(at.drafts) == 0 {
		return
	}
	d := at.drafts[len(at.drafts)-1]
	if !d.Hashed() {
		return
	}
	var absent *rank
	for _, k := range at.run.ranks {
		switch {
		case slices.ContainsFunc(at.drafts, func(d *save.Draft) bool { return d.Has(k.id) }):
		case !k.connected:
			absent = k
		case k.calls < at.seq || k.waiting == at.seq:
			return
		default:
			at.Fail("stalled", "rank %d made this call while it was cut off from the agent on node %s", k.id, at.run.host.Name)
			return
		}
	}
	if d.Sealed() {
		return
	}
	arrays, err := arrays.Of(d.Shards())
	if err != nil {
		at.Fail("layout", "%v", err)
		return
	}
	at.atlases = append(at.atlases, arrays)
	if err := d.Seal(at.run.id, at.seq, at.step); err != nil {
		at.Fail("void", "node %s cannot seal its bundle: %v", at.run.host.Name, err)
	}
	if absent != nil {
		time.AfterFunc(returnGrace, func() { at.miss(absent) })
	}
}

// miss skips the attempt if a rank that had left is not back.
func (at *attempt) miss(k *rank) {
	k.host.Lock()
	defer k.host.Unlock()
	if at.run.ranks[k.id] == k {
		at.GiveUp("rank", fmt.Sprintf("rank %d on node %s ended before checkpoint call %d: every rank must make the same calls", k.id, k.host.Name, at.seq))
	}
}

func (at *attempt) report() (reports []*pb.AttemptReport) {
	add := func() *pb.AttemptReport {
		r := &pb.AttemptReport{Seq: at.seq, Step: at.step, Pin: at.pin, Required: at.required, Skip: at.skip, AgeMs: time.Since(at.started).Milliseconds()}
		r.Hold, r.HoldSeq = at.hold, at.holdSeq
		reports = append(reports, r)
		return r
	}
	if at.skip != nil || len(at.drafts) == 0 {
		add()
		return reports
	}
	for i, d := range at.drafts {
		r := add()
		if d.Report(r); d.Sealed() {
			r.Atlas = at.atlases[i]
		}
	}
	return reports
}

// Queued implements save.Attempt.
func (at *attempt) Queued() bool { return !at.required && !at.pin && at.openBefore() > 0 }

func (at *attempt) openBefore() (n int) {
	for _, other := range at.run.attempts {
		if other.skip == nil && other.seq < at.seq {
			n++
		}
	}
	return n
}

// Saved, Skipped and Required implement save.Attempt.
func (at *attempt) Saved() bool    { return at.outcome != nil && at.skip == nil }
func (at *attempt) Skipped() bool  { return at.skip != nil }
func (at *attempt) Required() bool { return at.required }
