package watched

import (
	"cmp"
	"maps"
	"math"
	"path/filepath"
	"slices"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/vfs"
)

// A program may pack a month just after a set, and then empty the file in place. Holding the file open keeps none of those rows.
// So the watcher only notes how each output begins when it first sees a set. If an output no longer begins so
// when that set is saved, the restore asks whether the program packs it again. It also asks if packers.go has heard it read.

// glimpse has the marks of the outputs with records of a set, from when the set was seen to have so many files.
type glimpse struct {
	files int
	marks marks
}

// glimpseSets follows a listing.
func (r *rotations) glimpseSets() {
	sets := r.node.lister.sets
	maps.DeleteFunc(r.glimpses, func(key string, g glimpse) bool { return g.files != len(sets[key].paths)+len(sets[key].markers) })
	for key, c := range sets {
		if _, isKnown := r.glimpses[key]; isKnown {
			continue
		}
		g := glimpse{len(c.paths) + len(c.markers), marks{}}
		for path := range r.held {
			// A file that is emptied between these two calls has no early record, or gives no mark.
			m, _, err := markOf(path, stampOf(path).Bytes)
			if first := fileOf(r.node.matcher, path).firstKey(); err == nil && m.Bytes > 0 && first != "" && first <= key {
				g.marks[path] = m
			}
		}
		r.glimpses[key] = g
	}
}

// noteEmptied looks at the outputs that have no record of a set. It notes how those began that have been emptied since.
func (r *rotations) noteEmptied(key string) {
	w, s, beganNs := r.node, &r.node.spares, r.beganNs(key)
	s.emptied, s.rowless = marks{}, nil
	for output, saved := range s.marks {
		if _, hasLeft := s.ended[output]; hasLeft || fileOf(w.matcher, output).lastRecord(saved.Bytes).key != "" {
			continue
		} else if m, wasSeen := r.glimpses[key].marks[output]; wasSeen && !m.describes(output) {
			s.emptied[output] = m
		} else if stampOf(output).ModifiedNs < beganNs && beganNs < math.MaxInt64 {
			continue
		} else if w.packers == nil && w.observing && bornNs(output) <= beganNs { // a node that cannot listen must doubt every older file
			s.emptied[output] = mark{}
		} else {
			s.rowless = append(s.rowless, output)
		}
	}
}

// withPacked adds those that some node has heard to be read. How they began is not known.
func (s *spares) withPacked(read []string) marks {
	for _, output := range s.rowless {
		if slices.Contains(read, output) {
			s.emptied[output] = mark{}
		}
	}
	return s.emptied
}

// chooseEmptied settles the mark of such an output for a restore. A month that its user has put back once is put back at every launch.
func chooseEmptied(w *watcher, saved marks, key, output string, begins mark) error {
	spares, _ := w.spares.paths(output) // the mending reports what cannot be read
	missed, gone, sources := w.spares.sign(output, "missed", begins), w.spares.sign(output, "gone", mark{}), []string{output}
	if exists(missed) {
		sources = append(sources, spares...)
	}
	at := slices.IndexFunc(sources, func(path string) bool {
		first := outputFile{fileOf(w.matcher, output).output, path}.firstKey()
		return begins.describes(path) && first != "" && first <= key
	})
	if at < 0 && (exists(gone) || !exists(output)) {
		return nil
	} else if at < 0 {
		return errcode.New(errcode.Mismatch, "the program seems to have packed and emptied %s just after this set. If it packs that file again when it resumes, put the file back "+
			"under that name first, or it would pack an empty one. If it does not, make the directory %s. "+
			"A program that removes the file once it is packed needs neither", output, gone)
	}
	f, _, err := open(sources[at])
	if err != nil {
		return err
	}
	defer f.Close()
	end, unread := fileOf(w.matcher, output).scan(f, 0, func(r rowStart) bool { return r.unclear || r.key <= key })
	month, _, unmarked := markOf(sources[at], end)
	allowance := int64(math.MaxInt64)
	saved[output] = month.further(sources[at], &allowance)
	return cmp.Or(unread, unmarked, makeSparesDir(missed), vfs.Sync(filepath.Dir(missed)))
}
