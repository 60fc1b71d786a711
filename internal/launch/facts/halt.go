package facts

import (
	"cmp"
	"time"

	"halyard.example/kedge/internal/format/pb"
)

// IsStopping reports whether the job's `kedge run` has been told to stop it, or has advised it to.
func IsStopping(status *pb.Status) bool {
	return status.GetHaltUnixMs() != 0 || status.GetRun().GetStop()
}

// Halt says whether the user has halted the job since its first status. A halt from before that was meant for another `kedge run`.
// A status has the time of the last, which ends with the epoch, and their count, which the store may have missed. Either will do.
type Halt struct {
	begun        bool
	earlier      int64
	earlierCount uint64

	heard, advised bool
	unixMs         int64
}

// Hear takes in a status, or nil. Agents that are this run's own can have had no halt that was meant for another.
func (h *Halt) Hear(status *pb.Status, own bool) {
	if status == nil {
		return
	} else if !h.begun {
		h.begun, h.earlier, h.earlierCount = true, status.HaltUnixMs, status.Halts
	}
	if own {
		h.earlier = 0
	}
	if status.HaltUnixMs != 0 && status.HaltUnixMs != h.earlier {
		h.heard, h.unixMs = true, status.HaltUnixMs
	}
	h.advised = status.HeardHaltUnixMs > h.earlier
	h.HearCount(status.Halts)
}

// HearCount takes in the count of the store's log.
func (h *Halt) HearCount(count uint64) { h.heard = h.heard || h.begun && count > h.earlierCount }

// Before returns the count of those that were meant for others, and whether that is known.
func (h Halt) Before() (count uint64, known bool) { return h.earlierCount, h.begun }

// Heard reports whether there has been one.
func (h Halt) Heard() bool { return h.heard }

// Advised reports whether the last status says that one has reached a run.
func (h Halt) Advised() bool { return h.advised }

// At returns when it was given, or now if that is not known.
func (h Halt) At(now time.Time) time.Time { return time.UnixMilli(cmp.Or(h.unixMs, now.UnixMilli())) }
