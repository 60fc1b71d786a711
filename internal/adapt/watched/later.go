package watched

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// A set is saved only once the outputs have later records, and by then the program may have begun the next month's file.
// It begins that file again when it resumes. So a checkpoint leaves out an output that was made after its set,
// and has no record of it. The node that made both has heard their order, and some file systems record it.
// With --done, the program says itself when a set ends, so what it has made by then belongs to the set.

// madeAfter returns the outputs that were made on this node after all of a set's files that were, or after all of their own rank's.
// With --done, only those files count.
func (d *departures) madeAfter(key string) (outputs []string) {
	if d == nil {
		return nil
	}
	d.catchUp()
	d.mu.Lock()
	defer d.mu.Unlock()
	for output, made := range d.made {
		n, _ := fileOf(d.matcher, output).match(output)
		var last int
		for rank, at := range d.setMade[key] {
			if rank == "" || n.rank == "" || byStep.key(rank) == byStep.key(n.rank) {
				last = max(last, at)
			}
		}
		if 0 < last && last < made {
			outputs = append(outputs, output)
		}
	}
	return outputs
}

// datesSet takes a path that belongs to a set.
func (m matcher) datesSet(path string) bool {
	return len(m.restart) == m.watches || slices.ContainsFunc(m.names(path), func(n name) bool { return n.marker && n.whole })
}

// bornNs returns 0 if a file's birth is not recorded.
func bornNs(path string) int64 {
	var x unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &x) != nil || x.Mask&unix.STATX_BTIME == 0 {
		return 0
	}
	return time.Unix(x.Btime.Sec, int64(x.Btime.Nsec)).UnixNano()
}

// noteLater follows the marking of a set's outputs. A name that another file had at the set is left to ended.go.
func (r *rotations) noteLater(key string) {
	w, s := r.node, &r.node.spares
	s.unrecorded, s.later = nil, w.departures.madeAfter(key)
	setNs := writtenNs([][]slice{w.inspected.files})
	for output, saved := range s.marks {
		if slices.Contains(r.outlived[key], output) || fileOf(w.matcher, output).lastRecord(saved.Bytes).key != "" {
			continue
		}
		s.unrecorded = append(s.unrecorded, output)
		at := mountOf(output)
		hasOtherClock := slices.ContainsFunc(w.matcher.restart, func(p pattern) bool { return mountOf(p.dir) != at })
		if !hasOtherClock && setNs > 0 && bornNs(output) > setNs {
			s.later = append(s.later, output)
		}
	}
}

// leaveOutLater takes the shared outputs that any node has heard being made after the set.
// A program that has exited with 0 after that set, and has put no record in a file, has made it ready for its next run.
func (s *spares) leaveOutLater(heard []string, isLast bool) {
	later := sorted(slices.Concat(heard, s.later))
	for _, output := range s.unrecorded {
		if _, is := slices.BinarySearch(later, output); is && (!isLast || stampOf(output).Bytes > s.marks[output].Bytes) {
			delete(s.marks, output)
			delete(s.emptied, output)
		}
	}
}
