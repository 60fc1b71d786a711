package handover

import (
	"cmp"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/control/storejob"
	"halyard.example/kedge/internal/format/pb"
)

// Cede starts a HAND_OVER, and returns the function that moves it on. All that can fail comes before the
// one entry that decides it, so after an error the old launcher may start its model again.
func (h *Handover) Cede(command *pb.Command) func() (done bool, err error) {
	asked := h.term.Now()
	var ended time.Time // the run
	var version uint64  // of the catalog then
	return func() (bool, error) {
		switch holder := cmp.Or(h.cat.Cession.GetTo(), h.cat.Stored.Allocation); {
		case holder == command.To:
			return true, nil
		case holder != command.From:
			return true, errcode.New(errcode.Replaced, "allocation %q has the job", holder)
		case command.Id != h.cat.Epoch():
			return true, notHandedOver("the cluster has started again")
		case h.halted && h.bids[command.To] == nil: // keepers launch nothing
			return true, notHandedOver("it was halted")
		}
		if wait, err := h.awaitsQuiet(command.To, asked); wait || err != nil {
			return !wait, err
		}
		if ended.IsZero() || h.cat.Running() != nil {
			h.runs.EndCurrent()
			ended, version = h.term.Now(), h.cat.Version
		}
		if flushed := h.cat.Flushed(version); h.term.StoreError() != "" || !flushed && h.term.Since(ended) > h.term.RestoreWait() {
			return true, notHandedOver("the store does not answer")
		} else if !flushed {
			return false, nil
		}
		cession := &pb.Cession{To: command.To, Kept: h.cat.History().OnNodesOnly(), Saved: h.cat.HasSaved}
		if h.bids[command.To] != nil {
			cession.Keeping = &pb.Keeping{Zoning: fleet.Zoning(h.fleet.Live())}
		}
		if candidates := h.cat.Candidates(); len(candidates) > 0 {
			cession.Newest = candidates[0].Record.Id
		}
		h.term.Log(&pb.Entry{Op: &pb.Entry_Cede{Cede: cession}})
		h.tell("the job goes to allocation " + command.To)
		h.term.StepAgain()
		return true, nil
	}
}

func notHandedOver(why string) error {
	return errcode.New(errcode.Unreachable, "the job was not handed over, since %s", why)
}

// awaitsQuiet reports whether the old run has yet to finish its last save, or the successor to find this leader.
func (h *Handover) awaitsQuiet(to string, asked time.Time) (wait bool, err error) {
	ready := h.ready(to) || h.mayReturn(to)
	switch running, saving := h.runs.ConnectedRanks() > 0, h.attempts.Finishing(h.term.Now()); {
	case !ready && h.term.Since(h.term.Started()) > offerLasts:
		return false, notHandedOver("allocation " + to + " is no longer ready")
	case running && h.term.Since(asked) > h.term.RestoreWait():
		return false, notHandedOver("its ranks are still running")
	case h.cat.RollingBack():
		return false, notHandedOver("a rollback is under way")
	case saving && h.term.Still(h.attempts.Progress(), asked) > h.term.AttemptDeadline():
		return false, notHandedOver("its last checkpoint is not being saved")
	default:
		return running || saving || !ready, nil
	}
}

// stepCession has the store log say what the epoch has decided. Each of its leaders tries, until one is fenced.
func (h *Handover) stepCession() {
	if h.cat.Cession != nil && !h.ceding && h.term.StoreUsable() {
		h.ceding = true
		h.term.AskStore(&storejob.Cede{Own: h.cat.Epoch(), Cession: h.cat.Cession})
	}
}

// FinishCession takes in the end of such a try.
func (h *Handover) FinishCession() { h.ceding = false }
