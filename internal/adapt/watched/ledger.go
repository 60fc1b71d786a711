package watched

import (
	"fmt"
	"maps"
	"slices"
	"time"
)

// objection is why a set was not saved.
type objection struct {
	why   string
	kind  kind
	quiet bool // it is too common for the log
}

// kind says what an objection means for the job.
type kind int

const (
	waiting  kind = iota // it may pass with no new file, but later sets may fare no better
	short                // the set is not whole
	gone                 // the set was removed
	partial              // some pattern or rank has no file with the label
	outage               // it is Kedge's own trouble
	harmless             // later sets will not share it
)

const (
	// hopeless is how many unsaved sets in a row end a job.
	hopeless = 3
	// maxPartial is how many labels in a row may lack a rank or a pattern.
	maxPartial = 16
)

var changedMeanwhile = objection{why: "it changed while it was read", quiet: true}

func notSaved(label, why string) string {
	return fmt.Sprintf("the set %s is not saved: %s", label, why)
}

// ledger remembers what has become of the sets since the last checkpoint, even once the program has deleted them.
type ledger struct {
	entries map[string]*entry // by key
	since   time.Time         // of the first objection
	say     func(text string)
}

type entry struct {
	label       string
	isSet       bool         // it has had every pattern and rank
	written     time.Time    // since when
	own         bool         // the launch wrote it, and did not just bring it in
	files       map[part]int // the most that it has had
	shape       shape
	against     objection
	told        bool // the log has had an objection
	isFinished  bool
	hasAllFiles bool // by the command of --check
	isTorn      bool // the next set has shown that it lacks values
}

func (l *ledger) keys() []string { return slices.Sorted(maps.Keys(l.entries)) }

func (l *ledger) meet(c set, isSet bool) {
	if l.entries[c.key] == nil {
		l.entries[c.key] = &entry{label: c.label, files: map[part]int{}}
	}
	e := l.entries[c.key]
	for p, count := range c.files {
		e.files[p] = max(e.files[p], count)
	}
	if e.own = e.own || c.own; isSet && !e.isSet {
		e.isSet, e.written, e.against = true, time.Now(), objection{}
	}
}

func (l *ledger) object(key string, against objection) {
	e := l.entries[key]
	if !against.quiet && against != e.against {
		l.say(notSaved(e.label, against.why))
		e.told = true
	}
	if e.against = against; l.since.IsZero() && against.kind != harmless || against.kind == outage {
		l.since = time.Now()
	}
}

// sets returns the keys of the sets so far, in order.
func (l *ledger) sets() []string {
	return where(l.keys(), func(key string) bool { return l.entries[key].isSet })
}

func (l *ledger) setsBefore(key string) []string {
	return where(l.sets(), func(other string) bool { return other < key })
}

func (l *ledger) setsAfter(key string) (count int) {
	for later, e := range l.entries {
		if later > key && e.isSet {
			count++
		}
	}
	return count
}

// begunAfter counts the labels after a key under which a part has begun so many files, or all that it was to.
func (l *ledger) begunAfter(key string, p part, files int) (labels int) {
	for later, e := range l.entries {
		if later > key && (e.files[p] >= files || e.hasAllFiles && e.files[p] > 0) {
			labels++
		}
	}
	return labels
}

// outnumbers reports whether some part has been seen with more files than it has in c.
func (e *entry) outnumbers(c set) bool {
	for p, count := range e.files {
		if count > c.files[p] {
			return true
		}
	}
	return false
}

// largestBefore returns the shape with the most files among the earlier sets that were measured, and that no check has failed.
func (l *ledger) largestBefore(key string) (largest shape) {
	for _, earlier := range l.setsBefore(key) {
		if e := l.entries[earlier]; e.shape != nil && e.against.kind != short && e.shape.files() >= largest.files() {
			largest = e.shape
		}
	}
	return largest
}

func (l *ledger) hasTorn() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(l.entries)), func(e *entry) bool { return e.isTorn })
}

// excuse takes a set that has been copied. Neither it nor an earlier one counts against the job any more.
func (l *ledger) excuse(key string) {
	for other, e := range l.entries {
		if other <= key {
			e.against = objection{why: "it waits for one more set", kind: harmless}
		}
	}
	l.since = time.Time{}
}

// noteRemoved objects to the sets that are no longer there. The log names only the first.
func (l *ledger) noteRemoved(present map[string]bool) {
	told := false
	for _, key := range l.sets() {
		if e := l.entries[key]; !present[key] && e.against.why == "" {
			l.object(key, objection{"the program removed it before it could be saved; have the program keep two sets, or give --done", gone, told})
		}
		told = told || l.entries[key].against.kind == gone
	}
}

// saved forgets the sets up to a key.
func (l *ledger) saved(key string) {
	maps.DeleteFunc(l.entries, func(other string, _ *entry) bool { return other <= key })
	l.since = time.Time{}
}

// count returns how many sets have an objection of one of the kinds, and what is said of the newest.
func (l *ledger) count(kinds ...kind) (count int, newest string) {
	for _, key := range l.keys() {
		if e := l.entries[key]; e.against.why != "" && slices.Contains(kinds, e.against.kind) {
			count, newest = count+1, notSaved(e.label, e.against.why)
		}
	}
	return count, newest
}

// hopeless says why the job must end, while little work is at stake. What may only be slow gets some time as well.
func (l *ledger) hopeless() string {
	if count, why := l.count(short); count >= hopeless {
		return why
	} else if l.since.IsZero() || time.Since(l.since) < patience {
		return ""
	} else if count, why := l.count(short, waiting, gone); count >= hopeless {
		return why
	} else if count, why := l.count(partial); count > maxPartial {
		return why
	}
	return ""
}
