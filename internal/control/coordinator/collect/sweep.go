package collect

import (
	"errors"
	"slices"
	"time"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/storejob"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
)

type sweepState struct {
	sweeping, sweepDue bool
	swept              time.Time
	undeleted          []string        // as of the last sweep
	unswept            int             // collected checkpoints whose files may still be in the store
	inHand             int             // those of them that the running sweep deletes
	hung               map[string]hang // by directory
}

// hang is a directory in which a sweep got no answer. Each try costs the sweep time, and may leave a thread behind, so the rests double.
type hang struct {
	last time.Time
	rest time.Duration
}

// StepSweep deletes from the store what its log has given up, if that is due.
func (co *Collector) StepSweep() {
	if co.sweeping || !co.sweepDue && co.term.Since(co.swept) <= timing.Sweep {
		return
	}
	if leave, ok := co.Dispensable(directories{}); ok {
		co.sweeping, co.sweepDue, co.swept = true, false, co.term.Now()
		sweep := leave.sweep()
		if co.cat.Flushed(co.cat.Version) {
			sweep.Tombstoned = co.unswept
		}
		for dir, h := range co.hung {
			if co.term.Since(h.last) < h.rest {
				sweep.InUse[dir] = true
			}
		}
		co.inHand = sweep.Tombstoned
		co.term.AskStore(sweep)
	}
}

// SweepSoon takes in that the store log has a new entry.
func (co *Collector) SweepSoon() { co.sweepDue = true }

// SweepsBehind reports whether several checkpoints were collected whose deletion has not even begun.
func (co *Collector) SweepsBehind() bool { return co.unswept-co.inHand > 1 }

// NoteSwept takes in the end of a sweep, and reports whether it has freed any room.
func (co *Collector) NoteSwept(job *storejob.Sweep, err error) bool {
	var undeleted []string
	if some, ok := errors.AsType[*ledger.Undeleted](err); ok {
		undeleted, err = some.Dirs, nil
		for _, dir := range some.Hung {
			co.hung[dir] = hang{co.term.Now(), max(timing.Sweep, 2*co.hung[dir].rest)}
		}
		if !slices.Equal(undeleted, co.undeleted) {
			co.term.Event(&pb.Event{Kind: "undeleted", Detail: some.Error()})
		}
	}
	// A sweep that fails is tried again, but holds up no drain.
	co.sweeping, co.sweepDue, co.unswept, co.undeleted = false, co.sweepDue || err != nil, co.unswept-job.Tombstoned, undeleted
	co.inHand = 0
	gone := slices.DeleteFunc(slices.Clone(job.Stored.Tombstones), func(dir string) bool {
		return !slices.Contains(co.cat.Next.Tombstones, dir) || slices.Contains(undeleted, dir) || job.InUse[dir] && co.hung[dir] != hang{}
	})
	if err != nil || len(gone) == 0 {
		return false
	}
	for _, dir := range gone {
		delete(co.hung, dir)
	}
	co.term.Log(catalog.Upkeep(&pb.Upkeep{Op: &pb.Upkeep_Swept_{Swept: &pb.Upkeep_Swept{Dirs: gone}}}))
	return true
}
