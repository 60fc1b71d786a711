package watched

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"halyard.example/kedge/internal/base/errcode"
)

// A program that resumes may empty an output as it opens it, or go on with another record than the restore cut first.
// So each restored output is on trial until it has a new record.

// trials has the outputs in one node's care that are still on trial.
type trials struct {
	node     *watcher
	restored map[string]restoredOutput
}

// restoredOutput is such an output.
type restoredOutput struct {
	mark
	first    rowStart // the first record that was cut
	further  []string // the keys of those after it
	finished bool     // the checkpoint took it for a finished file of a series, which has no rows in any buffer
	bare     bool     // it was emptied after the set, or its saved bytes have no record, so the program may make it again
}

// note comes before the rewind, and notes the records that are about to be cut.
func (t *trials) note(all marks, key string) (err error) {
	const remembered = 1 << 12
	for path, m := range all {
		if m.Bytes < 0 || !t.node.matcher.isOutput(path) {
			continue
		}
		o := restoredOutput{mark: m}
		if saved, is := t.repeated(path, m.Bytes, key); is && t.node.Again == cutAgain && m.describes(path) {
			if o.mark, _, err = markOf(path, saved.offset); err != nil {
				return err
			}
			all[path] = o.mark
		}
		if _, wasFinished := t.node.saved.Finished[path]; wasFinished && !t.node.Flushed {
			o.mark, o.finished = t.withLateRows(path, m, key)
			m, all[path] = o.mark, o.mark
		}
		// The rewind reports a file that cannot be read.
		firstRecord, _ := fileOf(t.node.matcher, path).eachRecord(0, func(rowStart) bool { return false })
		_, wasEmptied := t.node.saved.Emptied[path]
		o.bare = m.Bytes > 0 && (firstRecord >= m.Bytes || wasEmptied)
		_, _ = fileOf(t.node.matcher, path).eachRecord(m.Bytes, func(r rowStart) bool {
			if r.key > key && o.first.key == "" {
				o.first = r
			} else if r.key > max(key, o.first.key) && !slices.Contains(o.further[max(len(o.further)-1, 0):], r.key) {
				o.further = append(o.further, r.key)
			}
			return len(o.further) < remembered
		})
		t.restored[path] = o
	}
	return nil
}

// withLateRows extends the mark of a file that passed for finished, if the rows that its program held back have come since.
func (t *trials) withLateRows(path string, m mark, key string) (whole mark, isFinished bool) {
	var hasLate, hasLater bool
	end, _ := fileOf(t.node.matcher, path).eachRecord(m.Bytes, func(r rowStart) bool {
		hasLater = r.key > key
		hasLate = hasLate || !hasLater
		return !hasLater
	})
	if whole, _, err := markOf(path, end); hasLate && hasLater && err == nil && m.describes(path) {
		whole.Summed, whole.Chain = m.Summed, m.Chain
		return whole, false
	}
	return m, true
}

// The answers to --output-again.
const (
	cutAgain  = "cut"
	keepAgain = "keep"
)

// repeated reports whether an output has a record of the set's time on each side of its mark, and where the saved one begins.
// That is either a later step's, whose time was rounded, or the set's own, followed by a note that the program logs as it resumes.
func (t *trials) repeated(path string, end int64, key string) (saved rowStart, is bool) {
	if t.node.matcher.naming != byTime || t.node.Again == keepAgain {
		return saved, false
	}
	// The callers report a file that cannot be read.
	_, _ = fileOf(t.node.matcher, path).scanFile(end, func(r rowStart) bool {
		is = r.key == key
		return !is && (r.unclear || r.key < key)
	})
	if is {
		saved = fileOf(t.node.matcher, path).lastRecord(end)
	}
	return saved, saved.key == key
}

func (t *trials) errRepeated(path string, saved rowStart) error {
	if t.node.Again == cutAgain {
		return fmt.Errorf("the program has written the time %s to %s again, so the next launch cuts the saved record of that time", saved.label, path)
	}
	return errcode.New(errcode.Unsafe, "the program has resumed from the time %s, and written a second record of that time to %s; "+
		"give --output-again cut if the new record replaces the saved one, or --output-again keep if both belong in the file", saved.label, path)
}

// begin follows the rewind. From then on, the launch's marks go on from the checkpoint's.
func (t *trials) begin(key string) error {
	t.node.marks, t.node.marked = map[string]mark{}, map[string]stamp{}
	for _, path := range slices.Sorted(maps.Keys(t.restored)) {
		o := t.restored[path]
		if o.Bytes == 0 {
			continue
		}
		t.node.marks[path], t.node.marked[path] = o.mark, stampOf(path)
		if err := t.node.spares.keep(path, key, o.mark); err != nil {
			return err
		}
	}
	return nil
}

// judge ends the trial of the outputs that pass it. One that has no new record yet may still be opened, so its trial goes on.
func (t *trials) judge() error {
	for _, path := range slices.Sorted(maps.Keys(t.restored)) {
		o := t.restored[path]
		was, isSameFile := t.node.marked[path]
		if refresh(path); isSameFile && stampOf(path) == was {
			continue
		} else if o.Bytes > 0 && !o.describes(path) {
			if !o.bare && isSameFile && stampOf(path).Inode == was.Inode {
				return errcode.New(errcode.Unsafe, "the program did not keep the saved rows of %s when it resumed, and the next launch puts them back; "+
					"have it append to that file, or leave it out of --output", path)
			}
			if c := t.node.spares.current(path); c != nil {
				c.lasting = true // the program may have deleted the file as it opened it
			}
			delete(t.node.marks, path)
			delete(t.restored, path)
			continue
		}
		if saved, is := t.repeated(path, o.Bytes, t.node.lister.start); is {
			return t.errRepeated(path, saved)
		}
		var next rowStart
		_, err := fileOf(t.node.matcher, path).eachRecord(o.Bytes, func(r rowStart) bool {
			next = r
			return r.key <= t.node.lister.start
		})
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		} else if o.finished && next.key > t.node.lister.start {
			return errcode.New(errcode.Unsafe, "the checkpoint took %s for a finished file of a series, but the program has added to it, so it may lack rows that were held back. "+
				"If the program writes each row at once, give --output-flushed. Otherwise leave --output-series out, and roll back to a step that it has a record of", path)
		} else if slices.Contains(o.further, next.key) {
			return errDisorder(t.node.LostNodes, "the restore cut %s at its record of %s, but the program went on with that of %s, and the rows between are now only in a cut; "+
				"have the mark match a label in the sets' units, or run again if you have made it write less often", path, o.first.label, next.label)
		} else if next.key > t.node.lister.start {
			delete(t.restored, path)
		}
	}
	return nil
}
