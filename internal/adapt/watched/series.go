package watched

import (
	"context"
	"path/filepath"
	"slices"
	"strings"

	"halyard.example/kedge/internal/base/vfs"
)

// A pattern with a wildcard may name a series of files, such as one for each month. A finished file gets no later record.
// It needs none if no process has it open, and a file that begins where it ends has one. The first alone
// proves nothing, since a death closes files too, and a program may hold rows back while its file is closed.

// span has the keys of an output's first and last records, or is empty.
type span struct {
	First, Last string // Last is left out if the file has a later record than the set
	of          stamp
}

func (o output) isSeries() bool { return strings.ContainsAny(o.text, "*?") }

// spanOf reads a file that does not change only once.
func (w *watcher) spanOf(path string, c cut) span {
	now, known := span{of: stampOf(path)}, w.spans[path]
	real, _ := vfs.Real(path)
	switch {
	case !w.matcher.output[w.matcher.outputOf(path)].isSeries(), filepath.Base(real) != filepath.Base(path): // openOutputs would miss it
		return span{}
	case now.of == known.of && known.Last != "":
		return known
	case !c.Proven:
		now.Last = w.lastRecord(path, c.Bytes).key
	}
	// A file that cannot be read is in no series.
	_, _ = w.eachRecord(path, 0, func(r rowStart) bool {
		now.First = r.key
		return false
	})
	w.spans[path] = now
	return now
}

// openOutputs returns the names, without their directories, of what may be outputs that this node's processes can write to.
func (w *watcher) openOutputs() (names []string) {
	for _, process := range w.processes() {
		for _, path := range writable(process) {
			if slices.ContainsFunc(w.matcher.output, func(o output) bool { return o.elements[0].MatchString(filepath.Base(path)) }) {
				names = append(names, filepath.Base(path))
			}
		}
	}
	return sorted(names)
}

// series tells the finished files at one set.
type series struct {
	matcher
	open   map[string]bool // by name, on any node
	newest map[part]string // the highest first key among the files that have a later record
}

// beginSeries must come before the search, which then sees all that the closed files will get.
func (s *Session) beginSeries(ctx context.Context) (all series, err error) {
	all = series{s.matcher, map[string]bool{}, map[part]string{}}
	if !slices.ContainsFunc(s.output, output.isSeries) {
		return all, nil
	}
	reports, err := s.askAll(ctx, listOpen)
	for _, r := range reports {
		for _, name := range r.Open {
			all.open[name] = true
		}
	}
	return all, err
}

func (all series) partOf(file located) part {
	i := all.outputOf(file.path)
	n, _ := all.output[i].match(file.path)
	return part{i, n.rank, file.node}
}

func (all series) note(searched []report) {
	for node, r := range searched {
		for path, at := range r.Cuts {
			if p := all.partOf(located{node, path}); at.Proven {
				all.newest[p] = max(all.newest[p], at.Span.First)
			}
		}
	}
}

func (all series) isFinished(file located, rows span) bool {
	next := all.newest[all.partOf(file)]
	return rows.First != "" && rows.Last != "" && rows.First < next && rows.Last <= next && !all.open[filepath.Base(file.path)]
}
