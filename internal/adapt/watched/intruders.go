package watched

import (
	"errors"
	"fmt"
	"slices"

	"halyard.example/kedge/internal/base/errcode"
)

// A rank on a node that was given up may wake, and add rows to an output by its name. The live rank writes the same labels, so those then fall or come
// once too often. The launch is ended before it saves such a row, and the next cuts it.

// rhythms says how many records each output has for a label, if that is always the same.
type rhythms map[string]rhythm

type rhythm struct {
	records int
	newest  string // the key of the last record, from which a stray rank would go on
}

// note comes before the outputs are cut.
// What has ended one launch is seen here by the next, so a program that has only changed its own rhythm goes on.
func (r rhythms) note(w *watcher, all marks) {
	const lookBack = 1 << 20
	outputs, _ := w.ownOutputs() // the rewind reports what cannot be read
	for path := range outputs {
		var counts []int
		last, from := "", max(all[path].Bytes-lookBack, 0)
		_, _ = w.eachRecord(path, from, func(r rowStart) bool {
			key := r.key
			if key != last {
				last, counts = key, append(counts, 0)
			}
			counts[len(counts)-1]++
			return true
		})
		if from > 0 && len(counts) > 0 {
			counts = counts[min(2, len(counts)-1):] // a broken line, and a label that began earlier
		}
		if n := len(counts); n == 1 || n > 1 && slices.Min(counts[:n-1]) == slices.Max(counts) {
			r[path] = rhythm{slices.Max(counts), last}
		}
	}
}

var errIntruder = errors.New("a rank of a lost node may have written to an output, which the next launch cuts back")

// errDisorder is for records that are out of order. It ends the job, unless they may be a stray rank's.
func errDisorder(lostNodes bool, format string, args ...any) error {
	if lostNodes {
		return fmt.Errorf("%w: %s", errIntruder, fmt.Sprintf(format, args...))
	}
	return errcode.New(errcode.Unsafe, format, args...)
}
