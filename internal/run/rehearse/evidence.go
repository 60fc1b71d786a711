package rehearse

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"
)

// Equal files prove a restart only if the resumed job read its checkpoint, and wrote them itself.

// resume is what is known of a take's kill and of its second leg.
type resume struct {
	from        int64                // the step that it resumed from
	taken       time.Time            // when that checkpoint was
	label       string               // its set's, or else its step
	takenBefore time.Time            // when the one before it was, if any
	kept        int                  // the first leg's checkpoints
	logged      int                  // lines before the second leg
	ranks       int                  // of its last checkpoint
	notFirst    bool                 // there was one before it
	stepRepeats bool                 // that one had the same step
	readSet     bool                 // a watcher saw the program read a restored file
	cutTo       map[string]int64     // the lengths that the restore gave the protected outputs
	atKill      map[string]time.Time // the files that the first leg wrote
}

// wroteItself reports whether the take's last leg wrote a file.
func (t *take) wroteItself(path string) bool {
	changed, written := t.changed[path]
	return written && !changed.Equal(t.atKill[path])
}

// added is wroteItself, except for an output that only the restore has changed.
func (t *take) added(path string) bool {
	length, cut := t.cutTo[path]
	return t.wroteItself(path) && (!cut || t.size(path) > length)
}

// size returns that of one of the take's files, or 0 if it has none.
func (t *take) size(path string) int64 {
	if info, err := os.Stat(filepath.Join(t.dir, path)); err == nil {
		return info.Size()
	}
	return 0
}

// leftOver returns those of the outputs that the killed job wrote after its checkpoint, and the resumed one did not.
// A crash a little earlier would have lost them.
func (r *rehearsal) leftOver(resumed *take, outputs []string) []string {
	return slices.DeleteFunc(slices.Clone(outputs), func(path string) bool {
		return !r.outlasts(resumed, path) || r.goesWithSet(resumed, path)
	})
}

// outlasts reports whether a file follows the checkpoint, and only the killed job wrote it.
func (r *rehearsal) outlasts(resumed *take, path string) bool {
	return !resumed.wroteItself(path) && !r.names.InSet(path) && resumed.atKill[path].After(resumed.taken)
}

// goesWithSet reports whether no crash can lose an output that follows the restored set. With labels and no --done, a set is saved only after the next.
// So the output must precede that one, and the resumed job must write others of its series.
func (r *rehearsal) goesWithSet(resumed *take, path string) bool {
	next, hasNext := r.unbroken.takenAfter(resumed.from)
	if len(r.Watch.Restart) == 0 || r.Watch.Done != "" || !r.names.Labelled() || !hasNext || !r.unbroken.changed[path].Before(next) {
		return false
	}
	// A checkpoint is dated by its last file. The set was begun sooner.
	for other, changed := range resumed.atKill {
		if r.names.InSet(other) && changed.After(resumed.taken) && changed.Before(resumed.atKill[path]) {
			return false
		}
	}
	series := seriesOf(path)
	return slices.ContainsFunc(resumed.written, func(other string) bool { return seriesOf(other) == series && resumed.added(other) })
}

var digitRun = regexp.MustCompile(`\d+`)

// seriesOf is the same for paths that differ only in their numbers.
func seriesOf(path string) string { return digitRun.ReplaceAllString(path, "0") }

// takenAfter returns when the take's first checkpoint after a step was.
func (t *take) takenAfter(step int64) (when time.Time, ok bool) {
	for _, c := range t.checkpoints {
		if c.step > step {
			return c.taken, true
		}
	}
	return time.Time{}, false
}

// doneAdvice is for a watched program whose user cannot have it write a step's results first.
func (r *rehearsal) doneAdvice() string {
	if r.Watch.Done == "" {
		return ""
	}
	return ". If it writes such a file just after each set, leave out --done, so that a set is not saved without it"
}

// wentOnAs is for sets with no label, whose steps count the program's renames. A backup reads a set too, so a read
// proves nothing. One that starts over has other sets at the same counts, and as many too many as it was given.
func (t *take) wentOnAs(unbroken *take) bool {
	for _, c := range t.checkpoints {
		same := func(other checkpoint) bool { return other.step == c.step && slices.Equal(other.items, c.items) }
		if len(c.items) > 0 && slices.ContainsFunc(unbroken.checkpoints, same) {
			return true
		}
	}
	if t.stopped || unbroken.stopped || len(t.checkpoints) == 0 {
		return false
	}
	surplus := t.checkpoints[len(t.checkpoints)-1].step - unbroken.checkpoints[len(unbroken.checkpoints)-1].step
	return 2*surplus <= t.from // sets that are written by the clock vary in number
}

// lacking says what keeps a comparison with no differences from proving the restart, or returns "".
func (r *rehearsal) lacking(c comparison, resumed *take) string {
	// `kedge run` refuses a program that writes a set with an earlier step or time, so that needs no witness.
	if len(r.Watch.Restart) > 0 && !resumed.readSet && (!r.names.Labelled() || !resumed.notFirst) {
		return "the resumed job was not seen to read its restart files, and one that starts over ends with the right results too. " +
			"Have it read them; if it maps them, have it open them for reading only"
	}
	if len(r.Watch.Restart) > 0 && !r.names.Labelled() && !resumed.wentOnAs(r.unbroken) {
		return fmt.Sprintf("the sets of the resumed job do not show that it went on from set %d, and did not start over. "+
			"Have it read its restart file, and write one at fixed steps. If the file has a date in it, rehearse without --checkpoints", resumed.from)
	}
	if left := slices.Concat(r.leftOver(resumed, c.due), slices.DeleteFunc(slices.Clone(c.short), resumed.added)); len(left) > 0 {
		return fmt.Sprintf("the resumed job did not write %s, which the job writes after step %d when it is not broken. "+
			"Check that it keeps up its outputs, and writes those of a step before its checkpoint, or rehearse more checkpoints%s", some(slices.Compact(slices.Sorted(slices.Values(left)))), resumed.from, r.doneAdvice())
	}
	for _, pattern := range r.Compare {
		named := func(path string) bool { return matches([]string{pattern}, path) }
		if slices.ContainsFunc(c.unreached, named) && !slices.ContainsFunc(c.outputs, named) {
			return fmt.Sprintf("the resumed job was stopped before it wrote any of %q. Rehearse more checkpoints", pattern)
		}
	}
	if len(c.unequal) > 0 {
		return fmt.Sprintf("both runs had got equally far, but have other lengths of %s. The resume may lose or add rows, or a buffer that Kedge cannot flush, such as Python's, may be the cause, "+
			"so rehearse without --checkpoints", some(c.unequal))
	}
	// A watched job's checkpoints have a rank for each watcher, and any job's may leave some ranks out.
	if r.ResumeRanks != 0 && len(r.Watch.Restart) == 0 && resumed.ranks != r.ResumeRanks && resumed.ranks == r.unbroken.ranks {
		return fmt.Sprintf("the resumed job saved on %d ranks, and not on %d. Leave the number of ranks out of its script, and give --ranks", resumed.ranks, r.ResumeRanks)
	}
	if len(c.checkpoints) == 0 && !slices.ContainsFunc(c.outputs, resumed.added) {
		return "no later checkpoint can be compared, as when a job checkpoints by the clock, or SCR writes only to its own paths. Name the results with --compare"
	}
	return ""
}
