package watched

import (
	"cmp"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"

	"github.com/zeebo/xxh3"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/vfs"
)

// A month may leave its name just after a set, and the next one take that name. A program that resumes from the set may take
// the month to be gone, or may pack it again. So the set keeps the month's spare, and the first launch goes without the month.
// If the program then moves a file with no record away, where it once moved one with records, it has missed the month.
// A sign says so, and the next launch puts the month back, which the program packs over the empty one.

// endings has the months that ended at the restored set, by output, until the program has shown whether it misses them.
type endings struct {
	months map[string]*spare
	before tree  // with any such month
	missed error // ends the launch, once the other months have had their turn
}

// sign is a directory, since the spares' directory has no files.
func (s *spares) sign(output, kind string, m mark) string {
	dir := s.dirs(output)[0]
	return filepath.Join(dir, "..", fmt.Sprintf(".%s-%016x", kind, xxh3.HashString(fmt.Sprint(filepath.Base(dir), m.Bytes, m.Sum))))
}

// endedAt returns the marks of the months that ended at a set which does not count them.
func endedAt(w *watcher, key string) marks {
	ended, allowance := marks{}, int64(math.MaxInt64)
	for output, copies := range w.spares.of {
		for _, c := range copies {
			_, isCounted := c.lengths[key]
			if isCounted || !slices.Contains(c.endsAt, key) || c.holds.Bytes == 0 {
				continue
			}
			if hasEarlierRows := fileOf(w.matcher, output).lastRecord(w.spares.marks[output].Bytes).key != ""; !hasEarlierRows {
				ended[output] = c.holds.further(c.path, &allowance)
			}
		}
	}
	return ended
}

// choose settles the marks that a restore goes back to.
func (e *endings) choose(w *watcher, saved marks, key string) error {
	e.months = map[string]*spare{}
	for output, month := range w.saved.Ended {
		paths, _ := w.spares.paths(output) // the mending reports what cannot be read
		at, gone := slices.IndexFunc(paths, month.describes), w.spares.sign(output, "gone", mark{})
		switch {
		case !w.matcher.isOutput(output):
		case exists(w.spares.sign(output, "missed", month)), at < 0 && month.describes(output):
			saved[output] = month
		case at >= 0:
			if len(e.months) == 0 && w.Rank == 0 { // thousands of nodes would swamp a shared directory
				e.before = listTree()
			}
			e.months[output] = &spare{path: paths[at], holds: month, until: key, lengths: map[string]int64{}}
			w.spares.of[output] = append(w.spares.of[output], e.months[output])
		case exists(output) && !exists(gone):
			return errcode.New(errcode.Mismatch, "the program moved %s away just after this set, and no spare has that file any more. If it does so again "+
				"when it resumes, put the file back under that name first, or it would pack an empty one. If it does not, make the directory %s", output, gone)
		}
	}
	for output, begins := range w.saved.Emptied {
		if w.matcher.isOutput(output) {
			if err := chooseEmptied(w, saved, key, output, begins); err != nil {
				return err
			}
		}
	}
	return nil
}

// keeps reports whether a spare must outlast the restore.
func (e *endings) keeps(output, path string) bool {
	return e.months[output] != nil && e.months[output].path == path
}

// left takes the first file that leaves an output's name in this launch.
func (e *endings) left(w *watcher, output string, hasRecords bool) error {
	month := e.months[output]
	if delete(e.months, output); month == nil || hasRecords {
		return nil
	}
	sign, gone := w.spares.sign(output, "missed", month.holds), w.spares.sign(output, "gone", mark{})
	// Without --output-flushed, the set was saved only once the next month had a record.
	next, isMarked := w.trials.restored[output]
	if hadRecords := isMarked && (!w.Flushed || next.first.key != ""); !hadRecords {
		month.lasting = true // the next month may really have no rows
		if !isMarked || exists(gone) || hasOutlivedSet(w, output) {
			return nil
		}
		e.missed = errcode.New(errcode.Unsafe, "the program has moved %s away with no row as it resumed, and may have meant the month that ended at its last set. "+
			"If so, make the directory %s, and that month is put back. If this month really had no rows, make the directory %s. Then run the job again", output, sign, gone)
		return nil
	}
	if added, earlier := e.before.packedBeside(w.matcher, month.path); added != "" {
		e.missed = errcode.New(errcode.Unsafe, "the program has packed %s again as it resumed, as the new file %s, and would keep the month twice, since %s has it already. "+
			"Delete those two, and any later month, and run the job again, which puts the month back. To need no help, name each packed month by its date", output, added, earlier)
	}
	e.missed = cmp.Or(e.missed, fmt.Errorf("the program has moved %s away again, as it did just after its last set, so the next launch puts that month back", output))
	return cmp.Or(makeSparesDir(sign), vfs.Sync(filepath.Dir(sign)))
}

// hasOutlivedSet reports whether the launch began a set before a file left this name. One that packs its last month again does that first.
func hasOutlivedSet(w *watcher, output string) bool {
	for key, outputs := range w.rotations.outlived {
		if key > w.lister.start && slices.Contains(outputs, output) {
			return true
		}
	}
	return false
}

// settled fails once the launch has nothing more to show.
func (e *endings) settled() error {
	if len(e.months) > 0 {
		return nil
	}
	return e.missed
}

// release follows the save of a later set.
func (e *endings) release(w *watcher) {
	e.months = nil
	if restored := w.saved; restored != nil {
		for _, months := range []marks{restored.Ended, restored.Emptied} {
			for output, month := range months {
				os.Remove(w.spares.sign(output, "missed", month))
			}
		}
	}
}
