package watched

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"halyard.example/kedge/internal/base/errcode"
)

// An output is cut before its first record with a later label than the set's. That
// record also proves that the earlier ones have left the program's buffer.

// cut is where an output's records up to a label end.
type cut struct {
	Offset int64
	Proven bool   // a later record begins there
	Bytes  int64  // of the whole file
	Bare   bool   // the launch has added lines, and none is a record
	Next   string // the label of the later record, unless one before it has the set's own
}

// cursor is how far an output has been searched for a record later than some key.
type cursor struct {
	mark               // of the bytes before it
	key, newest string // of the search, and of the last record passed
}

// searches spares an output from being read twice.
type searches struct {
	launched int64 // its size when the launch began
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
		known.cursors = map[string]cursor{}
		w.searches[path] = known
	}
	at, o := known.from(path, key), w.output[w.outputOf(path)]
	var wrong error
	// A line that only looks like a later record is given away by those after it, so the search goes on to the end.
	end, err := o.scan(io.NewSectionReader(f, 0, info.Size()), at.Bytes, func(offset int64, label string) bool {
		found := w.naming.key(label)
		switch {
		case offset < known.launched:
		case len(found) != len(key):
			wrong = errcode.New(errcode.Invalid, "%s has a record with the label %s, which is of another kind than the sets'; correct the mark %q", path, label, o.mark)
		case found < max(at.newest, w.lister.start), c.Proven && found <= key:
			wrong = errcode.New(errcode.Unsafe, "the records of %s fall back to %s at byte %d; %s, or narrow the mark %q", path, label, offset, resumeAdvice, o.mark)
		case found <= key:
			at.newest = found
		}
		if found > key && !c.Proven {
			c.Offset, c.Proven, c.Next = offset, true, label
		}
		return wrong == nil
	})
	if err = cmp.Or(err, wrong); err != nil {
		return c, err
	} else if !c.Proven {
		c.Offset, c.Bare = end, at.newest == "" && end > known.launched
	} else if at.newest == key {
		c.Next = ""
	}
	if at.mark, _, err = markOf(path, c.Offset); err == nil {
		at.key = key
		known.cursors[key] = at
	}
	c.Bytes = info.Size()
	return c, err
}

func (w *watcher) findCuts(key string) (r report, err error) {
	paths, err := w.ownOutputs()
	r.Cuts = map[string]cut{}
	for path := range paths {
		c, err := w.findCut(path, key)
		if code := errcode.CodeOf(err); err != nil && (code == errcode.Invalid || code == errcode.Unsafe) {
			return r, err
		} else if err == nil {
			r.Cuts[path] = c
		} else if !errors.Is(err, fs.ErrNotExist) {
			r.Against = err.Error()
		}
	}
	return r, err
}

// lengths returns those that the outputs in each node's care have at a set.
func (s *Session) lengths(ctx context.Context, c set) (lengths []map[string]int64, against objection, err error) {
	lengths = make([]map[string]int64, len(s.Nodes))
	if len(s.output) == 0 {
		return lengths, against, nil
	}
	reports, err := s.ask(ctx, func(int) order { return order{Verb: search, Key: c.key} })
	if against = s.objections(reports); err != nil || against.why != "" {
		return nil, against, err
	}
	var unproven []string
	files := make([]int, len(s.output))
	for node, r := range reports {
		lengths[node] = map[string]int64{}
		for path, at := range r.Cuts {
			for i, o := range s.output {
				if o.has(path) {
					files[i]++
				}
			}
			against = cmp.Or(against, s.mistrust(c, located{node, path}, at))
			if lengths[node][path] = at.Offset; !at.Proven && c.proof == exited {
				lengths[node][path] = at.Bytes
			} else if !at.Proven {
				unproven = append(unproven, path)
			}
		}
	}
	for i, o := range s.output {
		if files[i] == 0 || o.hasRank() && files[i] < s.Ranks {
			unproven = append(unproven, o.text)
		}
	}
	if against.why == "" && len(unproven) > 0 && c.proof != exited && (!s.Flushed || c.proof != followed) {
		against = objection{why: fmt.Sprintf("%s has no later record yet, so earlier ones may be in a buffer; check its mark, "+
			"or give --output-flushed if the program flushes it before each set", sorted(unproven)[0]), quiet: c.proof == marked}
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
	bytes  int64
	newest string // the key of the newest set by then
}

// mistrust objects to a cut if the output shows that its mark may not tell the rows before a set from those after it.
func (s *Session) mistrust(c set, file located, at cut) objection {
	if s.naming == byTime && roundsTo(at.Next, c.label) {
		return objection{why: fmt.Sprintf("%s has a record of %s, which rounds to that label and so may belong to it; "+
			"print the time with the same digits in both, or write a record at each set", file.path, at.Next), kind: short}
	} else if !at.Bare || !s.Flushed || c.proof == exited {
		return objection{}
	}
	if s.bare[file].bytes != at.Offset {
		s.bare[file] = bareLines{at.Offset, slices.Max(s.ledger.keys())}
	}
	if c.key < s.bare[file].newest {
		return objection{why: "no new line of " + file.path + " begins as its mark says, so some may be later than the set; correct the mark, unless they are a header"}
	}
	return objection{}
}

// roundsTo reports whether a number would read as label, if it were printed with as many digits.
func roundsTo(number, label string) bool {
	value, notNumber := strconv.ParseFloat(number, 64)
	wanted, notLabel := strconv.ParseFloat(label, 64)
	mantissa, _, hasExponent := strings.Cut(label, "e")
	_, decimals, _ := strings.Cut(mantissa, ".")
	notation := byte('f')
	if hasExponent {
		notation = 'e'
	}
	rounded, _ := strconv.ParseFloat(strconv.FormatFloat(value, notation, len(decimals), 64), 64)
	return notNumber == nil && notLabel == nil && rounded == wanted
}
