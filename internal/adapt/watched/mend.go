package watched

import (
	"cmp"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"halyard.example/kedge/internal/base/errcode"
)

// restoreOutputs leaves the outputs in this node's care as they were at the marks. Their spares are then all of this launch.
func (w *watcher) restoreOutputs(all marks, key string, covered func(path string) bool) (notes []string, err error) {
	outputs, err := w.outputsWithPast(all)
	var left []leftSpares
	for i := 0; i < len(outputs) && err == nil; i++ {
		l, mended, unmended := w.mend(outputs[i], all[outputs[i]])
		left, notes, err = append(left, l), append(notes, mended...), unmended
	}
	if w.trials = (trials{w, map[string]restoredOutput{}}); w.saved != nil && err == nil {
		err = w.trials.note(all, key)
	}
	if err = cmp.Or(err, w.markOthers(all, key, covered)); err != nil {
		return notes, err
	}
	cut, err := w.rewind(all)
	notes = append(notes, cut...)
	for i := 0; i < len(left) && err == nil; i++ {
		cut, err = w.clear(left[i])
		notes = append(notes, cut...)
	}
	if err != nil {
		return notes, err
	}
	missing, err := w.trials.begin(key)
	return append(notes, missing...), err
}

// outputsWithPast returns the outputs that are there, that have a mark, or that have had a spare.
func (w *watcher) outputsWithPast(all marks) ([]string, error) {
	paths, err := w.listOutputs()
	for _, dir := range w.matcher.outputDirs(w.cares) {
		entries, _ := os.ReadDir(filepath.Join(dir, sparesName)) // there may be none
		for _, e := range entries {
			paths = append(paths, filepath.Join(dir, e.Name()))
		}
	}
	return where(sorted(slices.AppendSeq(paths, maps.Keys(all))), w.matcher.isOutput), err
}

// leftSpares is what earlier launches have left of one output.
type leftSpares struct {
	dir       string
	redundant map[string]bool // by path: the output had all of its bytes before it was cut
	present   bool            // the output was there
}

// mend puts a spare in the place of an output that lacks its saved rows.
func (w *watcher) mend(output string, m mark) (l leftSpares, notes []string, err error) {
	if l.dir, err = sparesDir(output); err != nil || inArchive(l.dir) {
		return leftSpares{}, nil, err
	} else if err := adoptOldSpares(output, l.dir); err != nil {
		return l, nil, err
	}
	if !exists(l.dir) {
		return leftSpares{}, nil, nil
	}
	paths, err := sparesIn(l.dir)
	if err != nil {
		return l, nil, err
	}
	if m.Bytes > 0 && !m.describes(output) {
		if i := slices.IndexFunc(paths, m.describes); i >= 0 {
			notes, err = w.putSpareBack(paths[i], output)
			paths = slices.Delete(paths, i, i+1)
		} else if !exists(output) {
			err = errcode.New(errcode.Mismatch, "%s is gone, and no spare has its saved rows, so the program might pack or rename it without them; "+
				"put back the file that had this name at the checkpoint, or remove %s to begin it anew", output, l.dir)
		}
	}
	l.redundant, l.present = map[string]bool{}, exists(output)
	for _, path := range paths {
		whole, _, unread := markOf(path, stampOf(path).Bytes)
		l.redundant[path] = unread == nil && (whole.Bytes == 0 || whole.describes(output))
	}
	return l, notes, err
}

func sparesIn(dir string) (paths []string, err error) {
	entries, err := os.ReadDir(dir)
	for _, e := range entries {
		paths = append(paths, filepath.Join(dir, e.Name()))
	}
	return paths, cmp.Or(checkOwn(filepath.Dir(dir)), err)
}

// hasSpare reports whether a restore could put an output's marked rows back.
func hasSpare(output string, m mark) bool {
	dir, _ := sparesDir(output)
	paths, _ := sparesIn(dir)
	return slices.ContainsFunc(paths, m.describes)
}

func (w *watcher) putSpareBack(path, output string) (notes []string, err error) {
	real := besideSpares(filepath.Dir(path), filepath.Base(filepath.Dir(path)))
	notes, err = w.moveAside(map[string][]string{"": where([]string{real}, exists)})
	if err = cmp.Or(err, w.checkCurrent()); err == nil {
		err = os.Rename(path, real)
	}
	if err != nil {
		return notes, err
	}
	w.movedAside = append(w.movedAside, output)
	return append(notes, "put back the saved rows of "+output+", which had been emptied, replaced or moved away"), nil
}

// clear follows the rewind, which has kept all that it cut. An output that was gone keeps its empty directory.
func (w *watcher) clear(l leftSpares) (notes []string, err error) {
	for path, redundant := range l.redundant {
		var note []string
		if err = w.checkCurrent(); err == nil && redundant {
			err = os.Remove(path)
		} else if err == nil {
			note, err = putSpareAside(path)
		}
		if notes = append(notes, note...); err != nil {
			return notes, err
		}
	}
	if l.present {
		removeIfEmpty(l.dir)
	}
	return notes, nil
}
