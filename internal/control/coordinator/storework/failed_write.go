package storework

import (
	"time"

	"halyard.example/kedge/internal/control/coordinator/tasks"
	"halyard.example/kedge/internal/control/timing"
)

// failedWrite is the last drain of a bundle that failed. A bundle can take an hour, and the store should not count as failing for so long after
// it is back. Bytes that move do not show that, since they move at a full store too. A try that goes on far longer than those that failed does.
type failedWrite struct {
	text    string
	at      time.Time
	longest time.Duration // of the tries that have failed since a bundle was written
}

func (f *failedWrite) note(t *tasks.Task, text string, now time.Time) {
	*f = failedWrite{text: text, at: now, longest: max(f.longest, now.Sub(t.Started()))}
}

// refutedBy reports whether the error text is this write's, and t has outlasted it.
func (f *failedWrite) refutedBy(t *tasks.Task, text string) bool {
	return text == f.text && min(t.Moved().Sub(t.Started()), t.Moved().Sub(f.at)) > 2*f.longest+timing.StoreRead
}
