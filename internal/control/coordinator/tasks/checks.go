package tasks

import (
	"cmp"
	"slices"
	"time"

	"halyard.example/kedge/internal/control/coordinator/term"
	"halyard.example/kedge/internal/format/pb"
)

// Drain says how the drain in hand bears on the checks that read the store's files back.
type Drain int

const (
	NoDrain     Drain = iota // checks may have all slots
	UsualDrain               // they get half, so that both they and the drain end
	UrgentDrain              // they get none
)

// FollowDrain sets the checks' share of the slots, and takes back those beyond it that the drain lacks.
func (ts *Tasks) FollowDrain(drain Drain) {
	if ts.drain = drain; drain == UrgentDrain || drain == UsualDrain && ts.slots.busy >= ts.slots.limit() && !ts.drainHasItsShare() {
		ts.interruptChecks(ts.CheckShare())
	}
}

func (ts *Tasks) drainHasItsShare() bool {
	return ts.slots.busy-ts.slots.checks >= ts.slots.limit()-ts.CheckShare()
}

// CheckShare returns how many slots the tasks that yield may have in all.
func (ts *Tasks) CheckShare() int {
	return [...]int{NoDrain: ts.slots.limit(), UsualDrain: (ts.slots.limit() + 1) / 2, UrgentDrain: 0}[ts.drain]
}

// SlotFreeForCheck reports whether another task that yields may use the store.
func (ts *Tasks) SlotFreeForCheck() bool { return ts.SlotFree() && ts.slots.checks < ts.CheckShare() }

// interruptChecks ends the tasks that yield, but for so many that have got furthest. Their owners order them again.
func (ts *Tasks) interruptChecks(keep int) {
	if ts.slots.checks <= keep {
		return
	}
	checks := slices.DeleteFunc(slices.Clone(ts.tasks), func(t *Task) bool { return !t.Yields || t.ended })
	slices.SortStableFunc(checks, func(a, b *Task) int { return cmp.Compare(b.done, a.done) })
	for _, t := range checks[keep:] {
		t.interrupted = true
		ts.End(t, nil)
	}
}

// upkeep counts the bytes that are read back from the store, or written there again. Neither shows in a drain's progress.
type upkeep struct {
	term.Motion
	failed map[uint64]int64 // by bundle: how far its tries have got, since one last ended well
}

func isUpkeep(t *Task) bool {
	return t.Kind == pb.Task_CHECK_STORE || t.Kind == pb.Task_DRAIN && t.Checkpoint.InStore()
}

// advance takes in a task's next count. What an earlier try did in vain is no progress.
func (u *upkeep) advance(t *Task, done int64, now time.Time) {
	if isUpkeep(t) && !t.ended {
		u.Add(done-max(t.done, u.failed[t.Bundle().Id]), now)
	}
}

func (u *upkeep) end(t *Task, report *pb.TaskReport) {
	switch id := t.Bundle().Id; {
	case !isUpkeep(t) || report == nil:
	case report.Error == "":
		delete(u.failed, id)
	default:
		u.failed[id] = max(u.failed[id], t.done)
	}
}

// Upkeep returns that count.
func (ts *Tasks) Upkeep() term.Motion { return ts.upkeep.Motion }
