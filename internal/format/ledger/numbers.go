package ledger

import "halyard.example/kedge/internal/format/pb"

// Each epoch gives out the IDs of a range of its own, and a later epoch's range is higher. An epoch's number is the time of its
// claim, and its range has a million IDs. Up to release 0.6.0, epochs were counted, and each had a billion. The number shows
// which kind an epoch is, so nothing that is stored has to change its meaning. An ID alone does not show it.
const (
	// FirstTimedEpoch is above the number of every counted epoch.
	FirstTimedEpoch = 1 << 23

	// lastEpoch is the highest that a name in the store can stand for. Its IDs are below 2^53, with room for many more epochs.
	lastEpoch = 1<<33 - 1

	timedSpan   = 1_000_000
	countedSpan = 1_000_000_000
)

// runSpan is how many run numbers an epoch of either kind has. Libraries find a run's epoch by dividing by it.
const runSpan = 1_000_000_000

func idSpan(epoch uint64) uint64 {
	if epoch < FirstTimedEpoch {
		return countedSpan
	}
	return timedSpan
}

// BaseID returns the number from which an epoch counts its IDs and its drains. Those of earlier epochs are lower.
func BaseID(epoch uint64) uint64 { return epoch * idSpan(epoch) }

// LastID returns the highest ID that an epoch can give.
func LastID(epoch uint64) uint64 { return BaseID(epoch) + idSpan(epoch) - 1 }

// EpochAbove returns the first timed epoch whose IDs are all above id.
func EpochAbove(id uint64) uint64 { return max(FirstTimedEpoch, id/timedSpan+1) }

// MaySpanEpochs reports whether an epoch may have begun after one ID and up to another. It errs, towards yes, only for
// a counted epoch that gave more than a million.
func MaySpanEpochs(from, to uint64) bool { return from/timedSpan < to/timedSpan }

// EpochOf returns the epoch that committed a record.
func EpochOf(record *pb.Record) uint64 {
	if record.Epoch == 0 {
		return CountedEpochOf(record.Id)
	}
	return record.Epoch
}

// CountedEpochOf returns the epoch of an ID that is known to be from release 0.6.0 or earlier.
func CountedEpochOf(id uint64) uint64 { return id / countedSpan }

// BaseRun returns the number from which an epoch counts its runs.
func BaseRun(epoch uint64) uint64 { return epoch * runSpan }

// EpochOfRun returns the epoch that numbered a run.
func EpochOfRun(number uint64) uint64 { return number / runSpan }
