package rehearse

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"
)

// comparison is how a take differs from the unbroken one.
type comparison struct {
	checkpoints, outputs []string // that were compared
	differences          []difference
	others               int      // equal files that nobody has named
	due                  []string // outputs that the take must have got to
	unequal              []string // files that agree as far as they go, but have other lengths in takes that had got equally far with them
	uneven               []string // outputs of which the takes have other lengths, so that only a part was compared
	short, unreached     []string // outputs of which a stopped take has less, or nothing
}

type difference struct {
	what string
	at   string // the checkpoint, if it is in one
	how  string
	path string // the file, if it is in one
}

const isExtra = "is extra"

func output(path string) string { return fmt.Sprintf("output %q", path) }

// differing lists all that differs, each once.
func (c comparison) differing() (names []string) {
	seen := map[string]bool{}
	for _, d := range c.differences {
		if !seen[d.what] {
			names, seen[d.what] = append(names, d.what), true
		}
	}
	return names
}

// settles reports whether two runs had the same state at all their checkpoints, which include that of d.
func (c comparison) settles(d difference) bool {
	return len(c.checkpoints) > 0 && (d.at == "" || slices.Contains(c.checkpoints, d.at)) &&
		!slices.ContainsFunc(c.differences, func(own difference) bool { return own.at != "" })
}

// String names the first difference, and what else differs.
func (c comparison) String() string {
	first, others := c.differences[0], c.differing()[1:]
	if len(others) == 0 {
		return first.what + " " + first.how
	}
	return fmt.Sprintf("%s %s (also %s)", first.what, first.how, some(others))
}

func (r *rehearsal) compare(unbroken, other *take) (c comparison, err error) {
	stopped := unbroken.stopped || other.stopped
	var reached, otherReached time.Time // when each run was at the last checkpoint that both have
	var lengths []difference
	theirs := map[string]checkpoint{}
	for _, k := range other.checkpoints {
		theirs[k.at] = k
	}
	for i, k := range unbroken.checkpoints {
		// Of several checkpoints of one step, the last stands for it.
		twin, ok := theirs[k.at]
		if !ok || k.at == "" || i+1 < len(unbroken.checkpoints) && unbroken.checkpoints[i+1].at == k.at {
			continue
		}
		if reached, otherReached = k.taken, twin.taken; len(k.items) > 0 {
			c.checkpoints, c.differences = append(c.checkpoints, k.at), append(c.differences, k.against(twin)...)
		}
		// Runs that were stopped may have got unequally far, so their files' own lengths say nothing.
		for _, path := range slices.Sorted(maps.Keys(k.lengths)) {
			if length, marked := twin.lengths[path]; stopped && marked && length != k.lengths[path] && !matches(r.Ignore, path) {
				lengths = append(lengths, difference{what: output(path), at: k.at, how: fmt.Sprintf("has %d bytes at %s, not %d", max(length, 0), k.at, max(k.lengths[path], 0))})
			}
		}
	}
	if (!stopped && !unbroken.endVaries || unbroken.outran(other) || other.outran(unbroken)) && unbroken.end() != other.end() {
		c.differences = append(c.differences, difference{what: "the last checkpoint", how: fmt.Sprintf("is at %s, not %s", other.end(), unbroken.end())})
	}
	named := r.namedOutputs(unbroken)
	for _, path := range unbroken.written {
		if r.leftOut(path, unbroken) {
			continue
		}
		how, extent, err := compareFiles(filepath.Join(unbroken.dir, path), filepath.Join(other.dir, path), stopped)
		isOutput, due := matches(named, path), !stopped || unbroken.changed[path].Before(reached)
		// A program may remove its older restart files.
		if extent == absent && due && (!stopped || !r.names.InSet(path)) {
			how = "is missing"
		}
		uneven := how == "" && unbroken.size(path) != other.size(path)
		finished := extent != absent && !r.names.InSet(path) && !unbroken.changed[path].After(reached) && !other.changed[path].After(otherReached)
		if uneven && finished && repeatsFrom(filepath.Join(other.dir, path), unbroken.size(path)) {
			how = fmt.Sprintf("repeats itself from byte %d, where it should end", unbroken.size(path)+1)
		} else if uneven && (finished || unbroken.flushed && other.flushed && unbroken.end() == other.end()) {
			c.unequal = append(c.unequal, path)
		}
		switch {
		case err != nil:
			return c, err
		// A restart file is compared as a checkpoint, since a slot may hold another step in each run.
		case how != "" && (isOutput || !r.names.InSet(path)):
			c.differences = append(c.differences, difference{what: output(path), how: how, path: path})
		case isOutput && extent <= empty:
			c.unreached = append(c.unreached, path)
		case isOutput:
			if c.outputs = append(c.outputs, path); due {
				c.due = append(c.due, path)
			}
			if extent == part {
				c.short = append(c.short, path)
			}
			if uneven {
				c.uneven = append(c.uneven, path)
			}
		case extent == entire && !uneven && !r.names.InSet(path):
			c.others++
		}
	}
	for _, path := range other.written {
		if !stopped && (matches(named, path) || !r.names.InSet(path)) && !r.leftOut(path, other) && !slices.Contains(unbroken.written, path) {
			c.differences = append(c.differences, difference{what: output(path), how: isExtra, path: path})
		}
	}
	c.differences = append(c.differences, lengths...)
	return c, nil
}

// namedOutputs returns the patterns of the files that the user or the program has named.
func (r *rehearsal) namedOutputs(t *take) []string {
	return slices.Concat(r.Compare, globs(r.Watch.OutputFiles()), t.protected)
}

func (r *rehearsal) ignores(path string) bool { return matches(r.Ignore, path) }

// leftOut reports whether a file is not compared by its path. Kedge makes cuts only of the outputs that it looks after.
func (r *rehearsal) leftOut(path string, t *take) bool {
	whole := cutEnding.ReplaceAllString(path, "")
	dir, base := filepath.Split(filepath.Join(t.dir, whole))
	listed := exists(dir+base+".kedge-cuts") || exists(dir+"."+base+".kedge-cuts")
	return r.ignores(path) || kedgesOwn.MatchString(path) || whole != path && (listed || slices.Contains(t.protected, whole) || matches(globs(r.Watch.OutputFiles()), whole))
}

var (
	cutEnding = regexp.MustCompile(`\.cut-\d+$`)
	kedgesOwn = regexp.MustCompile(`\.kedge[-/]|kedge-(aside|live)-|(^|/)\.nfs[0-9a-f]+$`)
)

func (k checkpoint) against(twin checkpoint) (differences []difference) {
	theirs := map[string]item{}
	for _, it := range twin.items {
		theirs[it.what] = it
	}
	for _, it := range k.items {
		if other, ok := theirs[it.what]; !ok {
			differences = append(differences, difference{what: it.what, at: k.at, how: "is missing at " + k.at})
		} else if other != it {
			differences = append(differences, difference{what: it.what, at: k.at, how: "differs at " + k.at})
		}
		delete(theirs, it.what)
	}
	for _, it := range twin.items {
		if _, extra := theirs[it.what]; extra {
			differences = append(differences, difference{what: it.what, at: k.at, how: "is extra at " + k.at})
		}
	}
	return differences
}

// repeatsFrom reports whether the bytes at an offset of a file come earlier too. Rows that only another buffer has let out would not.
func repeatsFrom(path string, offset int64) bool {
	f, err := os.Open(path)
	if err != nil {
		return false // the file is then called unproven
	}
	defer f.Close()
	const most = 4096
	sample, _ := io.ReadAll(io.NewSectionReader(f, offset, min(most, offset)))
	for at := int64(0); at < offset && len(sample) > 0; at += slabBytes {
		if slab, _ := io.ReadAll(io.NewSectionReader(f, at, min(slabBytes+most, offset-at))); bytes.Contains(slab, sample) {
			return true
		}
	}
	return false
}

// extent is how much of a file another run has.
type extent int

const (
	absent extent = iota
	empty
	part
	entire
)

// compareFiles says where b differs from a, or returns "". Runs that were stopped may have got unequally far,
// so then only what both have counts.
func compareFiles(a, b string, stopped bool) (how string, e extent, err error) {
	var readers [2]*bufio.Reader
	for i, path := range []string{a, b} {
		f, err := os.Open(path)
		if errors.Is(err, fs.ErrNotExist) {
			return "", absent, nil
		} else if err != nil {
			return "", absent, err
		}
		defer f.Close()
		readers[i] = bufio.NewReaderSize(f, 1<<20)
	}
	for offset, line := 0, 1; ; {
		x, errX := readers[0].Peek(1 << 20)
		y, errY := readers[1].Peek(1 << 20)
		for _, err := range []error{errX, errY} {
			if err != nil && !errors.Is(err, io.EOF) {
				return "", absent, err
			}
		}
		n, same := min(len(x), len(y)), 0
		for same < n && x[same] == y[same] {
			same++
		}
		offset, line = offset+same, line+bytes.Count(x[:same], []byte("\n"))
		if same < n || len(x) != len(y) && !stopped {
			return fmt.Sprintf("differs at byte %d, line %d", offset+1, line), part, nil
		} else if stopped && offset == 0 {
			return "", empty, nil
		} else if len(y) < len(x) {
			return "", part, nil
		} else if errX != nil {
			return "", entire, nil
		}
		_, _ = readers[0].Discard(n)
		_, _ = readers[1].Discard(n)
	}
}
