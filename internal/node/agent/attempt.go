package agent

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"halyard.example/kedge/internal/base/fault"
	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/ranks"
	"halyard.example/kedge/internal/node/snapshot"
	"halyard.example/kedge/internal/node/tier"
	"halyard.example/kedge/internal/node/transfer"
)

// returnGrace is how long an attempt waits for a rank that lost its connection.
const returnGrace = 2 * time.Second

// attempt is this node's part of the nth checkpoint call of a run.
type attempt struct {
	run           *run
	seq           uint64
	step          int64
	stepFrom      *uint32 // the first rank that gave a step
	pin, required bool
	started       time.Time
	drafts        []*draft // all but the last are sealed
	skip          *pb.Skip
	err           error       // what the ranks get in place of the skip, if trying again is no use
	outcome       *pb.Outcome // once the leader has given one
}

// draft is one bundle of an attempt.
type draft struct {
	attempt      *attempt
	intake       *intake
	captures     map[uint32]*capture
	bundle       *pb.Bundle // once sealed
	indexBytes   int64      // of the captures
	sent         int64      // the most that any push has, as of the last look
	pause, stall time.Duration

	mu    sync.Mutex
	ready []readyChunk  // hashed, in the order in which pushes send them
	index *bundle.Index // once sealed
	grown signal
	bytes atomic.Int64 // in ready
}

type readyChunk struct {
	transfer.Chunk
	data []byte
}

// capture is one rank's shard of a draft. It implements snapshot.Capture.
type capture struct {
	draft    *draft
	shard    bundle.Shard
	buffer   *tier.Buffer // the writers' pin
	sending  *tier.Buffer // the pushes' pin
	unhashed atomic.Int64
	sealed   bool
	resumed  func() // ends the wait for a rank that is paused in its copy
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

// saving reports whether any attempt here may yet be saved.
func (a *Agent) saving() bool {
	for _, r := range a.runs {
		for _, at := range r.attempts {
			if at.skip == nil {
				return true
			}
		}
	}
	return false
}

// join checks a rank's step against the others'.
func (at *attempt) join(rank uint32, step int64) {
	if at.stepFrom == nil {
		at.step, at.stepFrom = step, &rank
		at.run.lastCheckpoint = time.Now()
		at.run.publish()
	} else if step != at.step {
		at.fail("step", "rank %d is at step %d but rank %d is at step %d in checkpoint call %d: call kedge_checkpoint at the same steps on every rank",
			*at.stepFrom, at.step, rank, step, at.seq)
	}
}

// fail skips the attempt for want of a shard, so that the leader can only agree.
func (at *attempt) fail(cause, format string, args ...any) {
	if at.giveUp(cause, fmt.Sprintf(format, args...)) {
		at.run.learn(&pb.Outcome{Seq: at.seq, Step: at.step, Skip: at.skip})
		at.run.publish()
	}
}

// giveUp asks the leader to skip the attempt.
func (at *attempt) giveUp(cause, detail string) bool {
	if at.skip != nil || at.outcome != nil {
		return false
	}
	a := at.run.a
	a.log.Warn("skipping a checkpoint", "run", at.run.id, "seq", at.seq, "cause", cause, "detail", detail)
	at.skip = &pb.Skip{Cause: cause, Detail: strings.ToValidUTF8(detail, "?"), Node: a.config.Name, Shortage: a.shortage(cause)}
	at.end()
	return true
}

// end frees a draft that is not sealed. A sealed one is a holding, which only the leader drops.
func (at *attempt) end() {
	for _, d := range at.drafts {
		d.intake.Close()
	}
	at.run.a.favour()
	at.run.a.notify()
}

func (at *attempt) settle(o *pb.Outcome) {
	r := at.run
	delete(r.attempts, at.seq)
	unsealed := slices.ContainsFunc(at.drafts, func(d *draft) bool { return d.bundle == nil })
	if o.Id != 0 && (unsealed || len(at.drafts) > 0 && o.Step != at.step) {
		// That checkpoint cannot be this attempt.
		at.err = reusedRun(r.id)
		o = &pb.Outcome{Seq: at.seq, Skip: &pb.Skip{Cause: "replaced", Detail: at.err.Error()}}
	}
	at.outcome, at.skip = o, o.Skip
	r.learn(o)
	if o.Id != 0 && o.Id == r.status.Saved.ID {
		r.a.newest = nil
		for _, d := range at.drafts {
			r.a.newest = append(r.a.newest, d.intake.id)
		}
	}
	at.end()
}

var errBacklog = fmt.Errorf("%w for another attempt", tier.ErrFull)

// admit reserves the memory and the disk for a rank's shard.
func (at *attempt) admit(rank uint32, request snapshot.Request) (*capture, error) {
	d, err := at.openDraft()
	if err != nil {
		return nil, err
	}
	if d.indexBytes+request.IndexBytes > bundle.MaxShardsIndexBytes {
		at.err = fault.New(fault.NoRoom, "the names and descriptions of the regions and files on node %s take over 1 GiB; merge some", at.run.a.config.Name)
		at.fail("void", "%v", at.err)
		return nil, at.err
	}
	d.intake.mu.Lock()
	defer d.intake.mu.Unlock()
	taken, _ := request.Taken.(*tier.Buffer)
	p, err := d.intake.admitInto(taken, rank, request.Bytes)
	if err != nil {
		return nil, err
	}
	chunks := bundle.Chunks(request.Bytes)
	c := &capture{
		draft: d, buffer: p.buffer.Pin(), sending: p.buffer.Pin(),
		shard: bundle.Shard{Rank: rank, Bytes: request.Bytes, Regions: request.Regions, Hashes: make([]bundle.Hash, chunks)},
	}
	c.resumed = func() {}
	// With a spare core, the agent's work does not lengthen the pause.
	if request.Mode == "copy" && len(at.run.ranks) >= runtime.NumCPU()-1 {
		c.resumed = at.run.a.pauses.begin(request.Bytes)
	}
	c.unhashed.Store(int64(chunks))
	d.captures[rank] = c
	d.indexBytes += request.IndexBytes
	return c, nil
}

func (at *attempt) openDraft() (*draft, error) {
	if n := len(at.drafts); n > 0 && at.drafts[n-1].bundle == nil {
		return at.drafts[n-1], nil
	}
	earlier := 0
	for _, other := range at.run.attempts {
		if other.skip == nil && other.seq < at.seq {
			earlier++
		}
	}
	if earlier >= maxOpenAttempts {
		return nil, errBacklog
	}
	a := at.run.a
	a.hurryFlushes()
	d := &draft{attempt: at, intake: a.newIntake(max(1, rand.Uint64()), own), captures: map[uint32]*capture{}}
	at.drafts = append(at.drafts, d)
	a.favour()
	go (&replication{a: a, draft: d}).run()
	return d, nil
}

// review seals the open draft once it has every rank that can still come. It skips the
// attempt for a rank that has gone past it, which a restarted agent may meet only after the seal.
func (at *attempt) review() {
	if at.skip != nil || at.outcome != nil || len(at.drafts) == 0 {
		return
	}
	d := at.drafts[len(at.drafts)-1]
	if len(d.captures) == 0 {
		return
	}
	for _, c := range d.captures {
		if !c.sealed || c.unhashed.Load() > 0 {
			return
		}
	}
	var absent *rank
	for _, k := range at.run.ranks {
		switch {
		case slices.ContainsFunc(at.drafts, func(d *draft) bool { return d.captures[k.id] != nil }):
		case !k.connected:
			absent = k
		case k.calls < at.seq || k.waiting == at.seq:
			return
		default:
			at.fail("stalled", "rank %d made this call while it was cut off from the agent on node %s", k.id, at.run.a.config.Name)
			return
		}
	}
	if d.bundle != nil {
		return
	}
	d.seal()
	if absent != nil {
		time.AfterFunc(returnGrace, func() { at.miss(absent) })
	}
}

// miss skips the attempt if a rank that had left is not back.
func (at *attempt) miss(k *rank) {
	k.a.mu.Lock()
	defer k.a.mu.Unlock()
	if at.run.ranks[k.id] == k {
		at.giveUp("rank", fmt.Sprintf("rank %d on node %s ended before checkpoint call %d: every rank must make the same calls", k.id, k.a.config.Name, at.seq))
	}
}

func (d *draft) seal() {
	at := d.attempt
	x := &bundle.Index{ID: d.intake.id, Run: at.run.id, Seq: at.seq, Step: at.step}
	for _, rank := range slices.Sorted(maps.Keys(d.captures)) {
		x.Shards = append(x.Shards, d.captures[rank].shard)
	}
	if _, err := d.intake.seal(x); err != nil {
		at.fail("void", "node %s cannot seal its bundle: %v", at.run.a.config.Name, err)
		return
	}
	d.bundle = &pb.Bundle{Id: x.ID, Root: d.intake.root, Ranks: ranks.Spans(x.Ranks()), Bytes: x.Bytes()}
	d.mu.Lock()
	d.index = x
	d.mu.Unlock()
	d.grown.fire()
}

func (at *attempt) report() (reports []*pb.AttemptReport) {
	add := func() *pb.AttemptReport {
		r := &pb.AttemptReport{Seq: at.seq, Step: at.step, Pin: at.pin, Required: at.required, Skip: at.skip, AgeMs: time.Since(at.started).Milliseconds()}
		reports = append(reports, r)
		return r
	}
	if at.skip != nil || len(at.drafts) == 0 {
		add()
		return reports
	}
	for _, d := range at.drafts {
		r := add()
		r.Bundle, r.PauseUs, r.StallUs = d.bundle, d.pause.Microseconds(), d.stall.Microseconds()
		r.Progress = d.bytes.Load() + d.intake.written.Load() + d.sent
	}
	return reports
}

// Buffer implements snapshot.Capture.
func (c *capture) Buffer() snapshot.Buffer { return c.buffer }

// Ready implements snapshot.Capture.
func (c *capture) Ready(chunk int) {
	if in := c.draft.intake; in.enter() {
		in.a.hashing.add(func() { c.hash(uint32(chunk)) })
	}
}

func (c *capture) hash(chunk uint32) {
	d, in := c.draft, c.draft.intake
	defer in.busy.Done()
	if in.ctx.Err() != nil {
		return
	}
	data := bundle.Slice(c.buffer.Bytes()[:c.shard.Bytes], chunk)
	info := transfer.Chunk{Ref: bundle.Ref{Rank: c.shard.Rank, Chunk: chunk}, ShardBytes: c.shard.Bytes, Hash: bundle.Sum(data)}
	c.shard.Hashes[chunk] = info.Hash
	in.accept(info, data, func() {})
	d.mu.Lock()
	d.ready = append(d.ready, readyChunk{info, data})
	d.mu.Unlock()
	d.bytes.Add(int64(len(data)))
	d.grown.fire()
	if c.unhashed.Add(-1) == 0 {
		in.a.mu.Lock()
		defer in.a.mu.Unlock()
		d.attempt.review()
	}
}

// Seal implements snapshot.Capture.
func (c *capture) Seal(pause, stall time.Duration) {
	c.resumed()
	d := c.draft
	d.intake.a.mu.Lock()
	defer d.intake.a.mu.Unlock()
	c.sealed = true
	d.pause, d.stall = max(d.pause, pause), max(d.stall, stall)
	d.attempt.review()
}

// Void implements snapshot.Capture.
func (c *capture) Void(why *snapshot.Skipped) {
	c.resumed()
	a := c.draft.intake.a
	a.mu.Lock()
	defer a.mu.Unlock()
	c.draft.attempt.fail(why.Cause, "rank %d on node %s: %s", c.shard.Rank, a.config.Name, why.Detail)
}

// Release implements snapshot.Capture.
func (c *capture) Release() { c.buffer.Release() }
