package watched

import (
	"context"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"halyard.example/kedge/internal/base/vfs"
)

// A pattern with a wildcard may name a series of files, such as one for each month. A finished file gets no later record.
// It needs none if no process has it open, and a file that begins where it ends has one. The first alone
// proves nothing, since a death closes files too, and a program may hold rows back while its file is closed.
// One pattern may also name unrelated files, so those of a series must have names that differ only in a number or a date.
// Even so, numbered probes that get their rows in batches look just the same, so a set counts on this only with --output-series.

var dateInName = regexp.MustCompile(`(?i)([0-9]+|jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?|` +
	`aug(ust)?|sep(tember)?|oct(ober)?|nov(ember)?|dec(ember)?)+`)

// seriesID is what the files of one series have in common.
type seriesID struct {
	part
	name string
}

// span has the keys of an output's first and last records, or is empty.
type span struct {
	First, Last string // Last is left out if the file has a later record than the set
	File        fileID
	Idle        bool // it has no record, and the launch has not changed it
	read        stamp
}

// fileID tells a file on every node, wherever that has mounted its directory.
type fileID struct {
	Name  string
	Inode uint64
}

func (o output) isSeries() bool { return strings.ContainsAny(o.text, "*?") }

// idOf takes a path that leads through no link. It has none unless its name could be an output's.
func (all outputs) idOf(path string) (id fileID) {
	name := filepath.Base(path)
	if slices.ContainsFunc(all, func(o output) bool { return o.elements[0].MatchString(name) }) {
		id = fileID{name, stampOf(path).Inode}
	}
	return id
}

// openBy returns the files that some of the processes can write to.
func (all outputs) openBy(processes []string) map[fileID]bool {
	open := map[fileID]bool{}
	for _, process := range processes {
		for _, path := range writable(process) {
			open[all.idOf(path)] = true
		}
	}
	return open
}

// spans keeps a file that does not change from being read twice.
type spans map[string]span

// of leaves a file that cannot be read out of its series.
func (known spans) of(m matcher, path string, hasLater bool) span {
	file, now := fileOf(m, path), span{read: stampOf(path)}
	if was := known[path]; !file.isSeries() || was.read == now.read && was.Last != "" {
		return was
	}
	real, _ := vfs.Real(path)
	if now.File = m.output.idOf(real); !hasLater {
		now.Last = file.lastRecord(now.read.Bytes).key
	}
	now.First = file.firstKey()
	known[path] = now
	return now
}

// unfinished returns the outputs that a program which is about to start may add to.
func (known spans) unfinished(m matcher, sizes map[string]int64) []string {
	all := newSeries(m)
	for path := range sizes {
		all.goesOnTo(located{path: path}, known.of(m, path, false))
	}
	return where(slices.Sorted(maps.Keys(sizes)), func(path string) bool { return !all.isFinished(located{path: path}, known[path]) })
}

// series tells the finished files at one set.
type series struct {
	matcher matcher
	open    map[fileID]bool     // on any node. A file with no ID may be.
	newest  map[seriesID]string // the highest first key among the files that the program has gone on to
}

func newSeries(m matcher) series { return series{m, map[fileID]bool{{}: true}, map[seriesID]string{}} }

// searchOutputs has the outputs searched for a set. It first asks which are open, so that it sees all that the others will get.
func searchOutputs(ctx context.Context, s *Session, key string) (reports []report, all series, err error) {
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

func (all series) idOf(file located) seriesID {
	i := all.matcher.outputOf(file.path)
	n, _ := all.matcher.output[i].match(file.path)
	return seriesID{part{i, n.rank, file.node}, dateInName.ReplaceAllString(filepath.Base(file.path), "/")}
}

func (all series) goesOnTo(file located, rows span) {
	all.newest[all.idOf(file)] = max(all.newest[all.idOf(file)], rows.First)
}

func (all series) isFinished(file located, rows span) bool {
	next := all.newest[all.idOf(file)]
	isBehind := rows.First != "" && rows.Last != "" && rows.First < next && rows.Last <= next
	return (isBehind || rows.Idle && next != "") && !all.open[rows.File]
}
