package watched

import (
	"context"
	"maps"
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
	File        fileID
	of          stamp
}

// fileID tells a file on every node, wherever that has mounted its directory.
type fileID struct {
	Name  string
	Inode uint64
}

func (o output) isSeries() bool { return strings.ContainsAny(o.text, "*?") }

// idOf takes a path that leads through no link. It has none unless its name could be an output's.
func (m matcher) idOf(path string) (id fileID) {
	name := filepath.Base(path)
	if slices.ContainsFunc(m.output, func(o output) bool { return o.elements[0].MatchString(name) }) {
		id = fileID{name, stampOf(path).Inode}
	}
	return id
}

// spanOf reads a file that does not change only once. One that cannot be read is in no series.
func (w *watcher) spanOf(path string, c cut) span {
	if !w.matcher.output[w.matcher.outputOf(path)].isSeries() {
		return span{}
	} else if known := w.spans[path]; known.of == stampOf(path) && known.Last != "" {
		return known
	}
	real, _ := vfs.Real(path)
	now := span{File: w.matcher.idOf(real), of: stampOf(path)}
	if !c.Proven {
		now.Last = w.lastRecord(path, now.of.Bytes).key
	}
	_, _ = w.eachRecord(path, 0, func(r rowStart) bool {
		now.First = r.key
		return false
	})
	w.spans[path] = now
	return now
}

// openOutputs returns those that this node's processes can write to.
func (w *watcher) openOutputs() map[fileID]bool {
	open := map[fileID]bool{}
	for _, process := range w.processes() {
		for _, path := range writable(process) {
			open[w.matcher.idOf(path)] = true
		}
	}
	return open
}

// unfinishedOutputs returns those in this node's care that the program may add to, once it has been started.
func (w *watcher) unfinishedOutputs() ([]string, error) {
	paths, err := w.listOutputs()
	all := newSeries(w.matcher)
	for _, path := range paths {
		all.goesOnTo(located{path: path}, w.spanOf(path, cut{}))
	}
	return where(paths, func(path string) bool { return !all.isFinished(located{path: path}, w.spans[path]) }), err
}

// series tells the finished files at one set.
type series struct {
	matcher
	open   map[fileID]bool // on any node. A file with no ID may be.
	newest map[part]string // the highest first key among the files that the program has gone on to
}

func newSeries(m matcher) series { return series{m, map[fileID]bool{{}: true}, map[part]string{}} }

// search has the outputs searched for a set. It first asks which are open, so that it sees all that the others will get.
func (s *Session) search(ctx context.Context, key string) (reports []report, all series, err error) {
	if all = newSeries(s.matcher); slices.ContainsFunc(s.output, output.isSeries) {
		reports, err = s.askAll(ctx, listOpen)
	}
	for _, r := range reports {
		maps.Copy(all.open, r.Open)
	}
	if err == nil {
		reports, err = s.ask(ctx, func(int) order { return order{Verb: search, Key: key} })
	}
	for node, r := range reports {
		for path, at := range r.Cuts {
			if at.Proven {
				all.goesOnTo(located{node, path}, at.Span)
			}
		}
	}
	return reports, all, err
}

func (all series) partOf(file located) part {
	i := all.outputOf(file.path)
	n, _ := all.output[i].match(file.path)
	return part{i, n.rank, file.node}
}

func (all series) goesOnTo(file located, rows span) {
	all.newest[all.partOf(file)] = max(all.newest[all.partOf(file)], rows.First)
}

func (all series) isFinished(file located, rows span) bool {
	next := all.newest[all.partOf(file)]
	return rows.First != "" && rows.Last != "" && rows.First < next && rows.Last <= next && !all.open[rows.File]
}
