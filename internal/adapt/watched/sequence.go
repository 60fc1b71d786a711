package watched

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"halyard.example/kedge/internal/adapt/formats"
	"halyard.example/kedge/internal/base/errcode"
)

// sequence catches a program that breaks its contract, by labels that fall or by names that it uses again. No set is
// saved because of what it finds. The user may touch, pack and unpack earlier sets meanwhile, and no two clocks are compared.
type sequence struct {
	last      map[string]listed // the sets of the listing before
	known     map[string]bool   // all the keys in it
	highest   map[part]string   // each part's key in those before that, since one listing may see a file and miss an earlier one
	top       string            // the highest key that the launch has written
	finished  string            // the highest that it has closed
	floorNs   int64             // when the set at the floor was written
	witnesses map[string]witness
	touched   string               // a witness that changed before the launch wrote a set
	behind    string               // a file of an earlier set that was written since top was begun
	falls     []time.Time          // when labels below it were written since then
	fallen    string               // the last such file
	arrivals  map[string]witnessed // by key: files of earlier labels that have appeared, with a new time
}

// witness is one file of an earlier set.
type witness struct {
	path string
	stamp
	sum    uint64
	packed bool
}

// witnessed is such a file. It may be an old set that is being unpacked, and will get its old time back.
type witnessed struct {
	path string
	stamp
	came, changed time.Time
	fresh         bool // the launch had written no set before it
}

func (a witnessed) err() error {
	if a.fresh {
		return errStartedOver(a.path)
	}
	return errcode.New(errcode.Unsafe, "the job would run unprotected, since %s", backwards(a.path))
}

const resumeAdvice = "have its script start from $KEDGE_RESTORED_STEP or $KEDGE_RESTORED_SET"

func witnessOf(path string) witness {
	w := witness{path: path, stamp: stampOf(path)}
	m, _, _ := markOf(path, w.Bytes) // one that cannot be read is known by its size
	w.sum, w.packed = m.Sum, formats.IsPacked(path)
	return w
}

func errStartedOver(path string) error {
	return errcode.New(errcode.Unsafe, "the job was given a later set, but wrote %s; %s, or remove the sets that are not its input", path, resumeAdvice)
}

func backwards(path string) string {
	return path + " is not saved: it was written after a set with a higher label; give each set new names, with labels that rise " +
		"as steps in plain digits and year-month-day do, or start a new job with a store of its own"
}

// follow takes a listing: its sets, and a path of each one up to the floor.
func (q *sequence) follow(sets map[string]listed, past map[string]string, floor string) error {
	fresh, known := q.top == "", map[string]bool{}
	for key, c := range sets {
		if known[key] = true; key > q.top {
			q.top, q.behind, q.falls, q.fallen = key, "", nil, ""
			maps.DeleteFunc(q.arrivals, func(_ string, a witnessed) bool { return !a.fresh || !exists(a.path) })
		}
		for p := range c.Files {
			// The higher label would make this set look finished.
			if key < q.highest[p] && !q.known[key] && len(c.paths) > 0 {
				return errcode.New(errcode.Unsafe, "%s", backwards(c.paths[0]))
			}
		}
	}
	for key, path := range past {
		if known[key] = true; q.known != nil && !q.known[key] {
			q.arrivals[key] = witnessed{path: path, came: time.Now(), fresh: fresh}
		}
	}
	q.floorNs = cmp.Or(stampOf(past[floor]).ModifiedNs, q.floorNs)
	if err := cmp.Or(q.hearArrivals(), q.hearWitnesses(fresh, floor)); err != nil {
		return err
	}
	for key, c := range q.last {
		for p := range c.Files {
			q.highest[p] = max(q.highest[p], key)
		}
	}
	q.last, q.known = sets, known
	return nil
}

// hearArrivals forgets those that have an old time by now, and fails once the others have had long enough to get one.
func (q *sequence) hearArrivals() error {
	var overdue []witnessed
	for _, key := range slices.Sorted(maps.Keys(q.arrivals)) {
		a := q.arrivals[key]
		if now := stampOf(a.path); now != a.stamp {
			a.stamp, a.changed = now, time.Now()
		}
		switch q.arrivals[key] = a; {
		case a.stamp != stamp{} && a.ModifiedNs <= q.floorNs:
			delete(q.arrivals, key)
		case a.stamp != stamp{} && a.fresh && time.Since(a.changed) > unpackWait:
			return a.err()
		case time.Since(a.came) > patience:
			overdue = append(overdue, a)
		}
	}
	if len(overdue) > 0 && len(q.arrivals) >= hopeless {
		return overdue[0].err()
	}
	return nil
}

// arrived returns one of them that is still there.
func (q *sequence) arrived(fresh bool) (path string) {
	for _, a := range q.arrivals {
		if a.fresh == fresh && a.stamp != (stamp{}) {
			path = max(path, a.path)
		}
	}
	return path
}

func (q *sequence) fall(path string) error {
	if q.falls, q.fallen = append(q.falls, time.Now()), path; len(q.falls) >= hopeless && time.Since(q.falls[0]) > patience {
		return errcode.New(errcode.Unsafe, "the job would run unprotected, since %s", backwards(path))
	}
	return nil
}

// closed takes a file of a set that the program has closed. If it has also gone on, it has no more to write there.
func (q *sequence) closed(key, path string) {
	if q.finished = max(q.finished, key); key < q.top {
		q.witnesses[key] = witnessOf(path)
	}
}

func (q *sequence) hearWitnesses(fresh bool, floor string) error {
	for _, key := range slices.Sorted(maps.Keys(q.witnesses)) {
		was := q.witnesses[key]
		if stampOf(was.path) == was.stamp {
			continue
		}
		is := witnessOf(was.path)
		if q.witnesses[key] = is; stampOf(was.path) == (stamp{}) {
			delete(q.witnesses, key)
		} else if fresh {
			q.touched = is.path
		} else if is.Bytes == was.Bytes && is.sum == was.sum || is.packed && !was.packed {
			continue
		} else if key < max(floor, q.finished) {
			q.behind = is.path
		} else if err := q.fall(is.path); err != nil {
			return err
		}
	}
	return nil
}
