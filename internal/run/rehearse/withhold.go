package rehearse

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// A watched job finds the killed run's files, even those of its set that no pattern names. After a rollback or a purge it would not.

// labelIn matches the paths that bear a set's label or a checkpoint's step, with any number of zeros before it.
func labelIn(label string) *regexp.Regexp {
	return regexp.MustCompile(`(^|\D)0*` + regexp.QuoteMeta(strings.TrimLeft(label, "0")) + `($|\D)`)
}

func (t *take) withheldDir() string { return t.dir + ".withheld" }

// withhold takes away the files that were written with the set that the job resumes from, and that Kedge does not know.
// It knows those that are watched, and those that are named as results.
func (r *rehearsal) withhold(t *take) error {
	if len(r.Watch.Restart) == 0 || !r.names.Labelled() {
		return nil
	}
	known, labelled := slices.Concat(globs(r.Watch.Files()), r.Compare), labelIn(t.label)
	next, hasNext := r.unbroken.takenAfter(t.from)
	for _, path := range slices.Sorted(maps.Keys(t.atKill)) {
		// An older file bears the label by chance, as a rank's part of the mesh may.
		if !labelled.MatchString(path) || !t.atKill[path].After(t.takenBefore) || r.names.InSet(path) || matches(known, path) || kedgesOwn.MatchString(path) {
			continue
		}
		// So does one that the job still writes after its next set, such as z500.dat.
		if hasNext && r.unbroken.changed[path].After(next) || r.sparesResults && r.mayBeResult(path) {
			continue
		}
		if err := move(filepath.Join(r.work, path), filepath.Join(t.withheldDir(), path)); err != nil {
			return err
		}
		t.withheld = append(t.withheld, path)
	}
	return nil
}

// mayBeResult reports whether the unbroken run has left a file.
func (r *rehearsal) mayBeResult(path string) bool { return slices.Contains(r.unbroken.written, path) }

// missedOnlyResults reports whether a resume that went wrong may only have missed a result, as a job does that joins them at its end.
// Without a part of its set, it would have written no later set, or another.
func (r *rehearsal) missedOnlyResults(t *take, c comparison) bool {
	if !slices.ContainsFunc(t.withheld, r.mayBeResult) || slices.ContainsFunc(c.differences, func(d difference) bool { return d.at != "" }) {
		return false
	}
	written, _ := r.written(t.dir) // what it cannot find shows nothing
	for path, at := range written {
		if r.names.InLaterSet(path, t.label) && !at.Equal(t.atKill[path]) {
			return true
		}
	}
	return false
}

// giveBack returns those that may be results. The job may have written one again.
func (r *rehearsal) giveBack(t *take) (err error) {
	for _, path := range t.withheld {
		if to := filepath.Join(r.work, path); !exists(to) && r.mayBeResult(path) {
			err = errors.Join(err, move(filepath.Join(t.withheldDir(), path), to))
		}
	}
	return errors.Join(err, os.RemoveAll(t.withheldDir()))
}

func move(from, to string) error {
	if err := os.MkdirAll(filepath.Dir(to), 0o700); err != nil {
		return err
	}
	return os.Rename(from, to)
}

// withheldAdvice ends a sentence about a bad restart.
func (t *take) withheldAdvice() string {
	if len(t.withheld) == 0 {
		return ""
	}
	return fmt.Sprintf(". It had to do without %s, which no checkpoint holds; give --watch every file that a restart reads, and name results with --compare", some(t.withheld))
}
