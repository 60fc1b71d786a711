package watched

import (
	"maps"
	"slices"
	"time"

	"halyard.example/kedge/internal/base/errcode"
)

// sequence catches a program that breaks its contract, by labels that fall or by names that it uses again.
// It can only end a job: no set is saved because of what it finds.
type sequence struct {
	began     time.Time
	last      map[string]listed // the sets of the listing before
	known     map[string]bool   // all the keys in it
	highest   map[part]string   // each part's key in those before that, since one listing may see a file and miss an earlier one
	advanced  bool              // the launch has begun a later set
	witnesses map[string]witness
}

// witness is one file of an earlier set.
type witness struct {
	path string
	stamp
}

const resumeAdvice = "have its script start from $KEDGE_RESTORED_STEP or $KEDGE_RESTORED_SET"

func newSequence() *sequence {
	return &sequence{began: time.Now().Add(-clockTick), highest: map[part]string{}, witnesses: map[string]witness{}}
}

func (q *sequence) hasWitness(key string) bool { return q.witnesses[key].path != "" }

func (q *sequence) fell(path string) string {
	if !q.advanced {
		return "the job was given a later set, but wrote " + path + "; " + resumeAdvice + ", or remove the sets that are not its input"
	}
	return path + " is not saved: it was written after a set with a higher label; give each set new names, with labels that rise " +
		"as steps and year-month-day do, or start a new job with a store of its own"
}

// follow takes a listing: its sets, and a path of each that is of no more interest.
func (q *sequence) follow(sets map[string]listed, past map[string]string) error {
	var fallen []string
	known := map[string]bool{}
	for key, path := range past {
		if known[key] = true; q.known != nil && !q.known[key] {
			fallen = append(fallen, path)
		}
	}
	for key, c := range sets {
		known[key] = true
		for p := range c.Files {
			if key < q.highest[p] && !q.known[key] {
				fallen = append(fallen, c.paths...)
			}
		}
	}
	// A script may link in an old input.
	fallen = where(fallen, func(path string) bool { return stampOf(path).ModifiedNs >= q.began.UnixNano() })
	if !q.advanced {
		fallen = append(fallen, q.rewritten(func(was, is stamp) bool { return was.Inode == is.Inode || is.ModifiedNs < newestTime(sets) })...)
	}
	if len(fallen) > 0 {
		return errcode.New(errcode.Unsafe, "%s", q.fell(slices.Min(fallen)))
	}
	for key, c := range q.last {
		for p := range c.Files {
			q.highest[p] = max(q.highest[p], key)
		}
	}
	q.last, q.known, q.advanced = sets, known, q.advanced || len(sets) > 0
	return nil
}

// atExit says why the set with the highest label is not the last that the program wrote, if so. It takes the time of the last saved file.
func (q *sequence) atExit(savedNs int64) string {
	if paths := q.rewritten(func(_, is stamp) bool { return q.advanced && is.ModifiedNs > max(savedNs, newestTime(q.last)) }); len(paths) > 0 {
		return q.fell(paths[len(paths)-1])
	}
	return ""
}

// rewritten returns the witnesses that have changed in a way that counts, oldest first.
func (q *sequence) rewritten(counts func(was, is stamp) bool) (paths []string) {
	for _, key := range slices.Sorted(maps.Keys(q.witnesses)) {
		w := q.witnesses[key]
		if now := stampOf(w.path); now != w.stamp && now != (stamp{}) && counts(w.stamp, now) {
			paths = append(paths, w.path)
		}
	}
	return paths
}

func newestTime(sets map[string]listed) (ns int64) {
	for _, c := range sets {
		for _, path := range c.paths {
			ns = max(ns, stampOf(path).ModifiedNs)
		}
	}
	return ns
}
