package watched

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"

	"halyard.example/kedge/internal/base/errcode"
)

// An output is cut before its first record with a later label than the set's. That
// record also proves that the earlier ones have left the program's buffer.

// cut is where an output's records up to a label end.
type cut struct {
	Offset int64
	Proven bool  // a later record begins there
	Bytes  int64 // of the whole file
	Bare   bool  // the launch has added lines, and none is a record
	Beside beside
	Span   span

	// Unless the cut is proven, the bytes after it may be the beginning of a later record, or the end of an earlier one.
	ModifiedNs int64
	WholeLines bool // they end with one
}

// cursor is how far an output has been searched for a record later than some key.
type cursor struct {
	mark               // of the bytes before it
	key, newest string // of the search, and of the last record passed
	beside      beside
}

// searches spares an output from being read twice.
type searches struct {
	launched int64 // its size when the launch began
	found    stamp // and its stamp, if it had this name
	cursors  map[string]cursor
}

// from returns the furthest cursor that a search for key can go on from. The program may have begun the file anew.
func (s searches) from(path, key string) (best cursor) {
	for _, c := range s.cursors {
		if c.key <= key && c.Bytes >= best.Bytes {
			best = c
		}
	}
	if best.Bytes == 0 || !best.describes(path) {
		return cursor{}
	}
	return best
}

// launchedAs returns the size with which the launch found a file under another name, or 0.
func (r *rotations) launchedAs(path string) int64 {
	inode := stampOf(path).Inode
	if at, was := r.launched[inode]; was && at.describes(path) {
		return at.Bytes
	}
	return 0
}

// findCut fails if the launch's records fall, since no one cut could then part the earlier from the later.
func (w *watcher) findCut(path, key string) (c cut, err error) {
	f, info, err := open(path)
	if err != nil {
		return c, err
	}
	defer f.Close()
	if _, uncuttable, _ := markOf(path, info.Size()); uncuttable != nil {
		return c, uncuttable
	}
	known := w.searches[path]
	if known.cursors == nil {
		known = searches{launched: w.rotations.launchedAs(path), cursors: map[string]cursor{}}
		w.searches[path] = known
	}
	at, o := known.from(path, key), fileOf(w.matcher, path)
	var wrong error
	var doubt unclearLine
	var next string
	before, hasRecord := at.newest, at.newest != ""
	isHidden, previous := isLink(path), int64(-1)
	// A line that only looks like a later record is given away by those after it, so the search goes on to the end.
	end, err := o.scan(io.NewSectionReader(f, 0, info.Size()), at.Bytes, func(r rowStart) bool {
		offset, found, label, printed := r.offset, r.key, r.label, r.printed
		// A legend can only come before the launch's first record.
		if !hasRecord {
			if doubt.pass(r, key); r.unclear {
				return true
			}
			hasRecord = offset >= known.launched
		}
		fell, again, follows := found < before, found == before, before != ""
		before = found
		switch {
		case offset < known.launched:
		case len(found) != len(key):
			wrong = errcode.New(errcode.Invalid, "%s has a record with the label %s, which is of another kind than the sets'; correct the mark %q", path, label, o.mark)
		case found < max(at.newest, w.lister.start), c.Proven && found <= key, fell && (w.LostNodes || at.newest == ""):
			wrong = errDisorder(w.LostNodes, "the records of %s fall back to %s at byte %d; %s, or narrow the mark %q", path, label, offset, resumeAdvice, o.mark)
		case found <= key:
			at.beside.pass(printed, found == at.newest)
			at.newest = found
		}
		if wrong == nil && follows {
			wrong = w.hiding.checkRecord(o, isHidden, label, again, func() bool { return isCopy(f, previous, offset) })
		}
		previous = offset
		if found > key && !c.Proven {
			c.Offset, c.Proven, next = offset, true, printed
		}
		return wrong == nil
	})
	if err = cmp.Or(err, wrong); err != nil {
		return c, err
	} else if doubt.key != "" {
		return c, errors.New(doubt.advice(path))
	} else if !c.Proven {
		c.Offset, c.Bare = end, at.newest == "" && end > known.launched
	}
	c.Beside = at.beside
	c.Beside.Next = next
	if at.mark, _, err = markOf(path, c.Offset); err == nil {
		at.key = key
		known.cursors[key] = at
	}
	c.Bytes, c.ModifiedNs = info.Size(), info.ModTime().UnixNano()
	var last [1]byte
	_, _ = f.ReadAt(last[:], c.Bytes-1) // an empty file has no line
	c.WholeLines = last[0] == '\n'
	return c, err
}

// findCuts judges the restored outputs last, so that no cut counts a row which that has not seen.
func (w *watcher) findCuts(key string) (r report, err error) {
	defer func() { err = cmp.Or(w.trials.judge(), err) }()
	paths, err := w.ownOutputs()
	for _, o := range w.matcher.output {
		if w.cares(o.dir) && !slices.ContainsFunc(slices.Collect(maps.Keys(paths)), o.has) {
			err = cmp.Or(err, o.checkSplit())
		}
	}
	r.Cuts, w.unproven = map[string]cut{}, marks{}
	all := slices.Sorted(maps.Keys(paths))
	isPlain := func(path string) bool { return !isLink(path) }
	for _, path := range slices.Concat(where(all, isLink), where(all, isPlain)) { // hidden files show what the program itself writes
		c, err := w.findCut(path, key)
		if code := errcode.CodeOf(err); err != nil && (code == errcode.Invalid || code == errcode.Unsafe || errors.Is(err, errIntruder)) {
			return r, err
		} else if err == nil {
			c.Span = w.spans.of(w.matcher, path, c.Proven)
			c.Span.Idle = c.Span.First == "" && stampOf(path) == w.searches[path].found
			if r.Cuts[path] = c; !c.Proven && !c.Span.Idle { // an idle file may have been made ahead of its time
				w.unproven[path] = mark{Bytes: c.Offset}
			}
		} else if !errors.Is(err, fs.ErrNotExist) {
			r.Against = err.Error()
		}
	}
	return r, err
}

// lengths returns those that the outputs in each node's care have at a set, which was last written at writtenNs.
func (s *Session) lengths(ctx context.Context, c set, writtenNs int64) (lengths []map[string]int64, against objection, err error) {
	lengths = make([]map[string]int64, len(s.Nodes))
	if len(s.output) == 0 {
		return lengths, against, nil
	}
	reports, series, err := searchOutputs(ctx, s, c.key)
	if against = s.objections(reports); err != nil || against.why != "" {
		return nil, against, err
	}
	var unproven, undeclared []string
	files := make([]int, len(s.output))
	for node, r := range reports {
		lengths[node] = map[string]int64{}
		for path, at := range r.Cuts {
			for i, o := range s.output {
				if o.has(path) {
					files[i]++
				}
			}
			against = cmp.Or(against, s.mistrust(c, writtenNs, located{node, path}, at))
			if lengths[node][path] = at.Offset; at.Proven {
				continue
			} else if !series.isFinished(located{node, path}, at.Span) {
				unproven = append(unproven, path)
			} else if !s.Flushed && !slices.Contains(s.Series, fileOf(s.matcher, path).given) {
				undeclared = append(undeclared, path)
			}
			if c.proof == exited || at.ModifiedNs < writtenNs || at.WholeLines && at.ModifiedNs == writtenNs {
				lengths[node][path] = at.Bytes
			} else if at.WholeLines && at.Offset < at.Bytes {
				against = cmp.Or(against, objection{why: "the last lines of " + path + " may begin a later record", quiet: true})
			}
		}
	}
	for i, o := range s.output {
		if files[i] == 0 && c.proof == exited {
			s.Say(fmt.Sprintf("the job has no output %q", o.text))
		}
		if files[i] == 0 || o.hasRank() && files[i] < s.Ranks {
			unproven = append(unproven, o.text)
		}
	}
	switch {
	case against.why != "", c.proof == exited, s.Flushed && c.proof == followed:
	case len(unproven) > 0:
		against = objection{why: fmt.Sprintf("%s has no later record yet, so earlier ones may be in a buffer; check its mark, "+
			"or give --output-flushed if the program flushes it before each set", sorted(unproven)[0]), quiet: c.proof == marked}
	case len(undeclared) > 0:
		path := sorted(undeclared)[0]
		against = objection{why: fmt.Sprintf("%s has no later record yet, so the program may hold rows back from it; if it never goes back to such a file "+
			"once it has begun the next, give --output-series '%s'", path, fileOf(s.matcher, path).given)}
	}
	return lengths, against, nil
}

// located is a file in one node's care.
type located struct {
	node int
	path string
}

// bareLines says when an output with no records was first seen at a length.
type bareLines struct {
	bytes      int64
	newest     string // the key of the newest set by then
	modifiedNs int64
}

// mistrust objects to a cut if the output shows that its mark may not tell the rows before a set from those after it.
func (s *Session) mistrust(c set, writtenNs int64, file located, at cut) objection {
	if why := at.Beside.blur(s.naming, c.label); why != "" {
		return objection{why: file.path + " has " + why, kind: short}
	} else if !at.Bare || !s.Flushed || c.proof == exited {
		return objection{}
	}
	if s.bare[file].bytes != at.Offset {
		s.bare[file] = bareLines{at.Offset, slices.Max(s.ledger.keys()), at.ModifiedNs}
	}
	if seen := s.bare[file]; c.key < seen.newest || c.key == seen.newest && seen.modifiedNs > writtenNs {
		return objection{why: "no new line of " + file.path + " begins as its mark says, so some may be later than the set; correct the mark, unless they are a header"}
	}
	return objection{}
}
