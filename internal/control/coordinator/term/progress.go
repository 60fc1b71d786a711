package term

import (
	"slices"
	"time"

	"halyard.example/kedge/internal/format/pb"
)

// Motion follows a count of bytes, so that a deadline can run from the last that moved.
type Motion struct {
	bytes int64
	at    time.Time
}

// Bytes returns the count.
func (m Motion) Bytes() int64 { return m.bytes }

// At returns when it last rose.
func (m Motion) At() time.Time { return m.at }

// Add takes in more bytes.
func (m *Motion) Add(bytes int64, now time.Time) {
	if bytes > 0 {
		m.bytes, m.at = m.bytes+bytes, now
	}
}

// Reach takes in a total. Work that falls back and is done again is no progress.
func (m *Motion) Reach(total int64, now time.Time) { m.Add(total-m.bytes, now) }

// StillSince returns a count of 0 that has stood since the given time.
func StillSince(when time.Time) Motion { return Motion{at: when} }

// Still returns how long m has stood still, counting from began at the earliest.
func (tm *Term) Still(m Motion, began time.Time) time.Duration {
	return min(tm.Since(began), tm.Since(m.at))
}

// An attempt may take deadlineFactor times as long as a save does.
const deadlineFactor = 3

// AttemptDeadline is the longest wait for something that shows no progress.
func (tm *Term) AttemptDeadline() time.Duration {
	return max(tm.ConfiguredDeadline(), deadlineFactor*tm.SaveTime())
}

// ConfiguredDeadline is for a wait that counts towards the time of a save, and would otherwise grow with each.
func (tm *Term) ConfiguredDeadline() time.Duration {
	return time.Duration(tm.Settings().AttemptDeadlineMs) * time.Millisecond
}

// LastSave returns the newest "saved" event, or nil.
func (tm *Term) LastSave() *pb.Event {
	for _, e := range slices.Backward(tm.cat.Events) {
		if e.Kind == "saved" {
			return e
		}
	}
	return nil
}

// SaveTime is how long a save takes: the quicker of the last two, since one may have sat out an outage.
func (tm *Term) SaveTime() time.Duration {
	var took []int64
	for _, e := range slices.Backward(tm.cat.Events) {
		if e.Kind == "saved" {
			if took = append(took, e.TookMs); len(took) == 2 {
				break
			}
		}
	}
	if len(took) == 0 {
		return 0
	}
	return time.Duration(slices.Min(took)) * time.Millisecond
}
