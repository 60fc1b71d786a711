package epoch

import (
	"time"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/format/pb"
)

// A backup does not show which epochs came after it. Only the clock can keep their numbers, and so their IDs, from coming again.

// lastClockEpoch comes in 2041. It leaves 388,000 of the 2^23 epochs for a job whose clock was wrong.
const lastClockEpoch = 8_000_000

// minutesPerEpoch is the least pace of a store's epochs.
const minutesPerEpoch = 10

// epochAt returns the minutes since 2026, or 0 for a clock that cannot be right. A job begins epochs far more seldom, so none has used this one yet.
func epochAt(now time.Time) uint64 {
	if minutes := now.Sub(time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)) / time.Minute; minutes > 0 && minutes <= lastClockEpoch {
		return uint64(minutes)
	}
	return 0
}

// keepPace skips the numbers that the time so far had room for, in case this is a backup and nobody has run `kedge recover`.
func keepPace(claim *pb.Ledger, now time.Time) {
	switch minute := epochAt(now); {
	case claim.PacedFromMinute == 0:
		claim.PacedFromEpoch, claim.PacedFromMinute = claim.Epoch, minute
	case minute > claim.PacedFromMinute:
		claim.Epoch = max(claim.Epoch, claim.PacedFromEpoch+(minute-claim.PacedFromMinute)/minutesPerEpoch)
	}
}

// unspent reports whether entry's epoch has no agents, and has given out no ID. A command's claim then takes its number again, with a
// nonce of its own, or a few hundred unpins would put the job hours ahead of the clock.
func unspent(entry *pb.Ledger) bool {
	last := max(entry.Floor, entry.ResetAt)
	for _, d := range entry.Durable {
		last = max(last, d.Id)
	}
	for _, u := range entry.Unfinished {
		last = max(last, u.Id)
	}
	for _, g := range entry.Gaps {
		last = max(last, g.Before)
	}
	return entry.Vacant && entry.Handover == nil && catalog.EpochOf(last) < entry.Epoch
}

// numbering says how a claim's number may differ from the next one.
type numbering struct {
	after uint64    // it is above this epoch
	now   time.Time // if set, it keeps pace with the clock, and its epoch is dated
	noIDs bool      // its epoch will give out none
}
