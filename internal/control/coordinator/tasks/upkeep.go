package tasks

import (
	"time"

	"halyard.example/kedge/internal/control/coordinator/term"
	"halyard.example/kedge/internal/format/pb"
)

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
