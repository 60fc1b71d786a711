// Package storework drains checkpoints to the store, and writes again what the store has lost of them.
package storework

import (
	"cmp"
	"slices"
	"time"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/coordinator/confirm"
	"halyard.example/kedge/internal/control/coordinator/copies"
	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/control/coordinator/inspect"
	"halyard.example/kedge/internal/control/coordinator/roles"
	"halyard.example/kedge/internal/control/coordinator/runs"
	"halyard.example/kedge/internal/control/coordinator/tasks"
	"halyard.example/kedge/internal/control/coordinator/term"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/pb"
)

const (
	drainsPerNode = 2
	// A run that is told to stop may have one checkpoint waiting, one under way, and one to come. If it makes more, it has not listened.
	LastCalls = 3
)

// Wish is an operator's request for the drain of a checkpoint.
type Wish struct {
	ID   uint64
	Wait bool
}

// Work is the writing of checkpoints to the store, for the first time or again.
type Work struct {
	cat       catalog.Catalog
	term      *term.Term
	fleet     *fleet.Fleet
	roles     *roles.Roles
	copies    *copies.Copies
	confirmer *confirm.Confirmer
	runs      *runs.Runs
	tasks     *tasks.Tasks
	inspector *inspect.Inspector

	drainMoved  time.Time
	drainWrote  time.Time // likewise, but zero until its first byte
	drainError  string
	failedWrite failedWrite
	stoodStill  time.Duration // how long, in all, drains that were writing stood still before they were left, since one last ended
	lastDrain   time.Duration
	lastStall   time.Duration // a part of that
	stalls      stallMeter
	headStart   bool // the last drain found bundles in the store, as a rollback's does, so lastDrain is no measure of a drain
	streams     tasks.Streams
	manifesting []uint64 // the checkpoints whose manifests are being written
	ordered     uint64   // the checkpoint that order is for
	order       []int
	left        bool   // the last drain was given up for its room
	servedWait  bool   // somebody waited for the last drain that began
	lastServed  uint64 // the newest checkpoint whose drain somebody waited for
	wishes      []Wish // as of this step
	overtaken   int    // final drains that were left for later checkpoints of the same run

	flawState
	earlyState
	restState
}

// New returns the Work of a new leader.
func New(tm *term.Term, fl *fleet.Fleet, ro *roles.Roles, cp *copies.Copies, wi *confirm.Confirmer, ru *runs.Runs, ts *tasks.Tasks, in *inspect.Inspector) *Work {
	w := &Work{
		cat: tm.Catalog(), term: tm, fleet: fl, roles: ro, copies: cp,
		confirmer: wi, runs: ru, tasks: ts, inspector: in,
	}
	w.looks, w.writers = map[uint64]*look{}, map[uint64]*fleet.Node{}
	w.drainMoved = w.term.Now() // a drain in hand may have moved until the last leader's end
	w.term.Watch(w.wakeAtTrouble)
	w.term.ForEachRun(func() { w.overtaken = 0 })
	return w
}

// DrainMoved returns when the drain in hand last made progress.
func (w *Work) DrainMoved() time.Time { return w.drainMoved }

// Moved returns when the store last got on with anything that frees room on the nodes: a drain, a read-back or a file that is written again.
func (w *Work) Moved() time.Time {
	if upkeep := w.tasks.Upkeep().At(); upkeep.After(w.drainMoved) {
		return upkeep
	}
	return w.drainMoved
}

// DrainGetsOn reports whether the store is taking its bytes.
func (w *Work) DrainGetsOn() bool {
	return w.drainError == "" && w.term.Since(w.drainWrote) < timing.TaskStall
}

// DrainError says why it fails, or is empty.
func (w *Work) DrainError() string { return w.drainError }

// LastDrain returns how long the last drain took.
func (w *Work) LastDrain() time.Duration { return w.lastDrain }

// StepDrain keeps the store busy with the checkpoint that matters most.
func (w *Work) StepDrain(wishes []Wish, sweepsBehind bool) {
	w.wishes, w.resting = wishes, false
	if !w.cat.Recalled || !w.cat.JobStored() {
		return
	}
	w.stepRollbacks()
	w.finishUnlogged()
	k := w.cat.Find(w.cat.Drain.Id)
	urgent := w.urgentDrain()
	if urgent != nil && urgent == k && !w.cat.Drain.Final {
		w.setDrain(k, true)
		w.servedWait = true
	}
	if k != nil && w.cat.Drain.Final && w.endsTheJob(k, urgent) {
		w.overtaken++
		w.setDrain(k, false)
	}
	if k == nil && w.cat.Drain.Id != 0 || k != nil && w.giveUp(k, urgent) {
		w.setDrain(nil, false)
		k = nil
	}
	if k == nil {
		if k = w.cat.Policy().NextDrain(w.copies.Whole); urgent != nil && !w.takesItsTurn(k, urgent) {
			k = urgent
		}
		if k = cmp.Or(k, w.keepsDonors()); k == nil {
			w.drainError = ""
		}
		// Small checkpoints drain faster than they are deleted, and would fill the store. But a deadline allows for no wait.
		if k == nil || sweepsBehind && !w.hurried(urgent) {
			return
		}
		// Another would be left too, after it had slowed the read-back that is going to free the room.
		if w.left && w.tasks.ReadBackGetsOn() && k.Saved() && urgent == nil && !w.hurried(nil) && !w.MustDrain(k.Record.Id) && !w.cat.HasDonors() {
			return
		}
		if w.resting = urgent == nil && w.mayRest(k); w.resting {
			return
		}
		w.setDrain(k, urgent != nil)
		w.servedWait, w.left = k == urgent, false
		w.term.Event(&pb.Event{Kind: "drain", Id: k.Record.Id, Step: k.Record.Step})
	}
	done, _ := w.DrainedBytes(k)
	w.stalls.reach(done, w.term.Now())
	switch {
	case k.Health.Unsearched:
	case slices.Contains(k.Written, false):
		w.drainBundles(k)
	case catalog.Filled(k) && w.cat.Announced(k):
		w.writeManifest(k)
	}
}

// DrainedBytes returns how much of k the store has taken, and its size.
func (w *Work) DrainedBytes(k *pb.Checkpoint) (done, all int64) {
	partial := map[int]int64{}
	for _, t := range w.tasks.All() {
		if t.Kind == pb.Task_DRAIN && t.Checkpoint == k && !k.Written[t.Position] {
			partial[t.Position] = max(partial[t.Position], t.Done())
		}
	}
	for _, bytes := range partial {
		done += bytes
	}
	for position, b := range k.Record.Bundles {
		if all += b.Bytes; k.Written[position] {
			done += b.Bytes
		}
	}
	return done, all
}

// finishUnlogged ends the drains of earlier epochs that have all their bundles. They do not wait their turn, since a newer one's may take an hour.
func (w *Work) finishUnlogged() {
	for _, k := range w.cat.Checkpoints {
		if w.cat.Unlogged(k) && w.mayFinish(k) && w.cat.Announced(k) && w.copies.Whole(k) {
			w.writeManifest(k)
		}
	}
}

// takesItsTurn reports whether next, being pinned or owed, goes before what ranks wait for. A job that
// asks after every checkpoint would otherwise never give it a turn. An operator, or a run that is stopping, is not held up.
func (w *Work) takesItsTurn(next, urgent *pb.Checkpoint) bool {
	if next == nil || !w.servedWait || w.cannotWait(urgent) {
		return false
	}
	return w.cat.Drain.PinTurn && !w.cat.Policy().DrainOf(next, w.copies.Whole).PinTurn
}

// keepsItsTurn reports whether the drain of k, being pinned or owed, goes on although ranks wait for another. Their waits
// overtake it only once, or one that takes longer than the time between two would never end. A drain that fails holds nobody up.
func (w *Work) keepsItsTurn(k, urgent *pb.Checkpoint) bool {
	return k.Record.Id < w.lastServed && w.drainError == "" && !w.cannotWait(urgent) && w.MustDrain(k.Record.Id)
}

// cannotWait reports whether urgent is for an operator, or for a run that is stopping.
func (w *Work) cannotWait(urgent *pb.Checkpoint) bool {
	return w.cat.Run.GetStop() || urgent == w.cat.RollbackSource() || slices.ContainsFunc(w.wishes, func(wish Wish) bool { return wish.ID == urgent.Record.Id })
}

// hurried reports whether the job may be at its end: its ranks are gone or stopping, or an operator waits. Its pins are then in a hurry too.
func (w *Work) hurried(urgent *pb.Checkpoint) bool {
	return w.cat.Run.GetStop() || w.runs.ConnectedRanks() == 0 || urgent != nil && w.cannotWait(urgent)
}

// drainHurries reports whether the drain in hand is one that the job's end or an operator waits for. Ranks that go on may ask after every checkpoint.
func (w *Work) drainHurries() bool {
	return w.cat.Drain.Final && w.hurried(w.cat.Find(w.cat.Drain.Id))
}

// Haste says how much of the store the drain in hand leaves to the checks. One that is in a hurry takes all of it, for as long as it gets on.
func (w *Work) Haste() tasks.Haste {
	switch k := w.cat.Find(w.cat.Drain.Id); {
	case k == nil:
		return tasks.NoDrain
	case w.hurried(k) && w.drainError == "" && w.term.Since(w.drainMoved) < timing.TaskStall:
		return tasks.UrgentDrain
	}
	return tasks.UsualDrain
}

// MustDrain reports whether a checkpoint is pinned or owed, so that a newer one is no substitute.
func (w *Work) MustDrain(id uint64) bool {
	return w.cat.Pinned(id) || slices.Contains(w.cat.Policy().Owed(w.copies.Whole), id)
}

// urgentDrain returns the source of a rollback, or else the newest checkpoint that a rank or an operator waits for.
func (w *Work) urgentDrain() *pb.Checkpoint {
	if k := w.cat.RollbackSource(); w.cat.Drainable(k) && w.copies.Whole(k) {
		return k
	}
	var id uint64
	for _, p := range w.runs.Parts() {
		if p.DurableSeq != 0 {
			id = max(id, w.cat.Outcome(p.DurableSeq).GetId())
		}
	}
	for _, wish := range w.wishes {
		id = max(id, wish.ID)
	}
	if k := w.cat.Find(id); w.mayFinish(k) && w.copies.Whole(k) {
		return k
	}
	return nil
}

// endsTheJob reports whether urgent may be the job's last checkpoint, and makes the drain of k needless. A deadline allows for one drain, not two.
func (w *Work) endsTheJob(k, urgent *pb.Checkpoint) bool {
	id := k.Record.Id
	if urgent.GetRecord().GetId() <= id || !k.Saved() || catalog.Filled(k) || w.MustDrain(id) {
		return false
	}
	if w.runs.ConnectedRanks() > 0 {
		return w.cat.Run.Stop && w.MayOvertake()
	}
	return slices.ContainsFunc(w.wishes, func(wish Wish) bool { return wish.ID == urgent.Record.Id && wish.Wait })
}

// giveUp reports whether to leave the drain in hand. A final drain is not left
// for another, or a job that asks after every checkpoint would never get one.
func (w *Work) giveUp(k, urgent *pb.Checkpoint) bool {
	switch {
	case slices.Contains(w.manifesting, k.Record.Id):
		return false
	case !w.mayFinish(k):
		return true
	case urgent != nil && urgent != k && !w.cat.Drain.Final && !w.keepsItsTurn(k, urgent):
		return true
	case !w.copies.Whole(k):
		return w.fleet.Gathered()
	}
	next := w.cat.Policy().NextDrain(w.copies.Whole)
	still, patience := w.term.Since(w.drainMoved), w.term.AttemptDeadline()+w.stoodStill
	// If the whole store has paused, the next would get no further. So the wait may cost as much as is at stake.
	if worked := w.drainWrote.Sub(time.UnixMilli(w.cat.Drain.StartedUnixMs)); worked > 0 && !w.hurried(urgent) {
		patience += min(worked, cmp.Or(w.lastDrain, worked))
	}
	if next == nil || next == k || still <= patience {
		return false
	}
	// The store may need that long for one write or one sync, so the next drain gets twice the time.
	if slices.ContainsFunc(w.tasks.All(), func(t *tasks.Task) bool { return t.Checkpoint == k && t.Writing() }) {
		w.stoodStill += still
	}
	return true
}

func (w *Work) setDrain(k *pb.Checkpoint, final bool) {
	before := w.cat.Drain
	drain := w.cat.Policy().DrainOf(k, w.copies.Whole)
	drain.Final, drain.StartedUnixMs = final, before.StartedUnixMs
	if final && k == w.urgentDrain() {
		w.lastServed = max(w.lastServed, drain.Id)
	}
	if drain.Id != before.Id {
		for _, t := range w.tasks.All() {
			if t.Kind == pb.Task_DRAIN && !t.Checkpoint.InStore() {
				w.tasks.End(t, nil)
			}
		}
		if k != nil {
			drain.StartedUnixMs, w.restState = w.term.Now().UnixMilli(), restState{}
		}
		w.drainMoved, w.drainWrote = w.term.Now(), time.Time{}
		w.stalls.begin(w.term.Now())
		clear(w.writers)
	}
	w.term.Log(&pb.Entry{Op: &pb.Entry_Drain{Drain: drain}})
}

// MayOvertake reports whether a final drain may still be left for a later checkpoint of a run that is stopping.
func (w *Work) MayOvertake() bool { return w.overtaken < LastCalls }

// NoteOvertaken counts one that was.
func (w *Work) NoteOvertaken() { w.overtaken++ }

// makeRoomInStore takes in that the store is full. Earlier epochs' unfinished drains stay until the job has saved, unless k cannot be saved without their room.
func (w *Work) makeRoomInStore(k *pb.Checkpoint) {
	unpinned := func(u *pb.Unfinished) bool { return !w.cat.Pinned(u.Id) }
	if k.ViaStore() && !k.Saved() && !catalog.IsRollback(k) && slices.ContainsFunc(w.cat.Next.Unfinished, unpinned) {
		w.term.Log(catalog.Upkeep(&pb.Upkeep{Op: &pb.Upkeep_GiveUpUnfinished{GiveUpUnfinished: true}}))
		w.term.Event(&pb.Event{Kind: "lost", Detail: "the job has no room in the store to save, so what an earlier allocation had begun to drain is deleted, unless it is pinned"})
	}
}

// GiveUpSingleCopy frees the memory of a thinned checkpoint. The drain starts again with the newest.
func (w *Work) GiveUpSingleCopy() {
	if k := w.cat.Find(w.cat.Drain.Id); k.SingleCopy() && slices.Contains(k.Written, false) && w.cat.Policy().NextDrain(w.copies.Whole) != k {
		w.setDrain(nil, false)
		w.term.StepAgain()
	}
}

// LeaveDrain gives up the drain in hand, and reports whether it could. It cannot if that is in a hurry and the store works, or if only its manifest is left.
func (w *Work) LeaveDrain() bool {
	awaited := w.drainHurries() && w.term.StoreError() == ""
	if k := w.cat.Find(w.cat.Drain.Id); !k.Saved() || k.ViaStore() || awaited || slices.Contains(w.manifesting, k.Record.Id) {
		return false
	}
	w.left = true
	w.setDrain(nil, false)
	w.term.StepAgain()
	return true
}
