package watched

import (
	"cmp"
	"fmt"
	"path/filepath"

	"github.com/zeebo/xxh3"

	"halyard.example/kedge/client"
	"halyard.example/kedge/internal/base/vfs"
)

// A file may leave its name just after a set, with no later record. A program that resumes from that set may pack it again,
// or may take it to be gone and begin the next month under its name. Only the program can show which.
// So a restore puts the file back on trial. If it gets a later record, a sign says so, and the next launch does without it.
// The launch ends only when it is about to save, since all its outputs then have a later record, and one launch settles them all.

// ending is such a file on trial.
type ending struct {
	counted []mark // by the checkpoints since the restore
	instead mark   // of whatever took its name
	spare   *spare // of that
}

// endings has those in one node's care, by output.
type endings map[string]*ending

// signOfStaying is a directory, since the spares' directory has no files.
func signOfStaying(output string, m mark) string {
	dir, _ := sparesDir(output) // the restore reports a name that leads nowhere
	return filepath.Join(dir, "..", fmt.Sprintf(".stays-%016x", xxh3.HashString(fmt.Sprint(filepath.Base(dir), m.Bytes, m.Sum))))
}

// choose settles the marks that a restore goes back to.
func (all endings) choose(saved, instead marks) {
	for output, next := range instead {
		if month, isCounted := saved[output]; isCounted && exists(signOfStaying(output, month)) {
			saved[output] = next
		} else if isCounted {
			all[output] = &ending{counted: []mark{month}, instead: next, spare: &spare{lengths: map[string]int64{}}}
		}
	}
}

// claims reports whether a spare must outlast the restore, in case the trial fails.
func (all endings) claims(w *watcher, output, path, key string) bool {
	e := all[output]
	if e == nil || e.spare.path != "" || e.instead.Bytes <= 0 || !e.instead.describes(path) {
		return false
	}
	e.spare.path, e.spare.until = path, key
	w.spares.of[output] = append(w.spares.of[output], e.spare)
	return true
}

// judge looks at the file that was put back for an output, wherever that now is.
func (all endings) judge(w *watcher, output, file string) error {
	e, hasLater := all[output], false
	if e == nil || !e.counted[0].describes(file) {
		delete(all, output)
		return nil
	}
	// The search for a cut reports a file that cannot be read.
	_, _ = outputFile{fileOf(w.matcher, output).output, file}.eachRecord(e.counted[0].Bytes, func(r rowStart) bool {
		hasLater = r.key > w.lister.start
		return !hasLater
	})
	if !hasLater {
		return nil
	}
	var err error
	for _, m := range e.counted {
		err = cmp.Or(err, makeSparesDir(signOfStaying(output, m)), vfs.Sync(filepath.Dir(signOfStaying(output, m))))
	}
	delete(all, output)
	w.stayed = fmt.Errorf("the program has added to %s, which it had moved away just after its last set, so the next launch begins without that file", output)
	return err
}

// carry has a set that is about to be saved go on with the trials.
func (all endings) carry(s *spares, key string) {
	for output, e := range all {
		if m, isCounted := s.marks[output]; isCounted {
			if s.instead[output], e.spare.until = e.instead, key; m != e.counted[len(e.counted)-1] {
				e.counted = append(e.counted, m)
			}
		}
	}
}

// markOrNone returns that of an output, or one which says that there was no such file.
func (all marks) markOrNone(output string) mark {
	if m, known := all[output]; known {
		return m
	}
	return mark{Bytes: client.NoOutput}
}
