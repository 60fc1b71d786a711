package watched

import (
	"cmp"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/vfs"
)

// A missing output proves nothing, since its node may be lost, or the program may have packed its directory.
// So it begins anew only if its user says so between two runs, or moves it away once the job has finished.
// A sign beside the spares carries that word over to later launches, until one of them saves.

// anewSuffix makes the name of the file by which a user says so.
const anewSuffix = ".kedge-anew"

// beginsAnew takes an output that the checkpoint counts, and reports whether its user has said so, now or before an earlier launch.
func (m *mender) beginsAnew(output string, saved mark) bool {
	isAsked := m.node.UsersTurn && exists(output+anewSuffix) && checkOwn(output+anewSuffix) == nil
	return (isAsked || exists(m.node.spares.sign(output, "anew", saved))) && !saved.describes(output)
}

// noteAnew leaves the sign.
func (m *mender) noteAnew(output string, saved mark) error {
	w, sign := m.node, m.node.spares.sign(output, "anew", saved)
	w.anewSigns, m.present = append(w.anewSigns, sign), append(m.present, w.spares.dirs(output)...)
	m.notes = append(m.notes, fmt.Sprintf("found the output %s moved away, so it begins anew without the %d bytes that the checkpoint counts", output, saved.Bytes))
	if err := w.checkCurrent(); err != nil {
		return err
	}
	return cmp.Or(makeSparesDir(sign), vfs.Sync(filepath.Dir(sign)))
}

// checkAllBack follows the rewind, which may have found an output's rows in its cuts.
func (m *mender) checkAllBack() error {
	w := m.node
	gone := where(slices.Sorted(maps.Keys(w.trials.restored)), func(output string) bool {
		saved := w.trials.restored[output]
		return saved.Bytes > 0 && !saved.describes(output)
	})
	// A finished job leaves a directory of spares only for an output that the program itself has moved.
	lost := where(gone, func(output string) bool {
		return !w.UsersTurn || !w.AfterFinish || slices.ContainsFunc(w.spares.dirs(output), exists)
	})
	if len(lost) > 0 {
		return m.errGone(lost)
	}
	for _, output := range gone {
		if err := m.noteAnew(output, w.trials.restored[output].mark); err != nil {
			return err
		}
		delete(w.trials.restored, output)
	}
	return nil
}

// useUpWords deletes the users' files, so that none counts for a later loss.
func (m *mender) useUpWords() (err error) {
	w := m.node
	for _, dir := range where(w.matcher.output.dirs(), w.cares) {
		unlisted := walk(dir, func(path string, _ fs.DirEntry) bool {
			if output, is := strings.CutSuffix(path, anewSuffix); is && w.matcher.isOutput(output) && checkOwn(path) == nil {
				if err = cmp.Or(err, w.checkCurrent()); err == nil {
					err = os.Remove(path)
				}
			}
			return false
		})
		err = cmp.Or(err, unlisted)
	}
	return err
}

func (m *mender) errGone(outputs []string) error {
	w, output, from, more := m.node, outputs[0], "", ""
	if len(outputs) > 1 {
		more = fmt.Sprintf(". The same goes for %d more, up to %s", len(outputs)-1, outputs[len(outputs)-1])
	}
	if w.saved != nil && w.saved.Host != w.Host && !slices.Contains(w.shared, filepath.Dir(output)) {
		from = " from the storage of " + cmp.Or(w.saved.Host, "the node that wrote it")
	}
	return errcode.New(errcode.Mismatch, "%s is gone, and no spare has its saved rows; put back the file that had this name at the checkpoint%s, "+
		"or to begin it anew, make the file %s and run the job again%s", output, from, output+anewSuffix, more)
}
