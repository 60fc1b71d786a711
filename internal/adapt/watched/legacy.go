package watched

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/operator"
	"halyard.example/kedge/internal/format/pb"
)

// Releases up to 0.4.0 also saved slots, pointers, and sets that they doubted.

// doubt is what such a release noted of a set that may be unfinished.
type doubt struct {
	Why   string `json:"doubt,omitempty"` // the note of the pin that holds the last trusted set
	Held  int64  `json:"held,omitempty"`  // that set's step
	Alone bool   `json:"alone,omitempty"` // no trusted set was saved, so Held is the first in doubt
}

// withoutPointers leaves out the files that named a set. The job's script writes those now.
func (r *record) withoutPointers(m matcher) error {
	all := r.Patterns.Restart
	if slices.ContainsFunc(all, func(text string) bool { return strings.Contains(text, slotField) }) {
		return errcode.New(errcode.Mismatch, "the checkpoint was saved with {slot}; get its files with `kedge export`, put their step in their names, and start from them with a new store")
	}
	fixed := where(all, func(text string) bool { p, _ := compilePattern(text); return p.naming == byRename })
	if labelled := where(all, func(text string) bool { return !slices.Contains(fixed, text) }); len(labelled) > 0 && len(fixed) > 0 {
		isPointer, inSet := m.matchesAny(fixed), m.matchesAny(labelled)
		r.Slices = slices.DeleteFunc(r.Slices, func(s slice) bool { return isPointer(s.Path) && !inSet(s.Path) })
	}
	return nil
}

// settleDoubt refuses a doubted set for as long as its pin stands.
func settleDoubt(ctx context.Context, store string, d doubt) error {
	if d.Why == "" {
		return nil
	}
	leader, err := operator.Dial(ctx, store)
	if err != nil {
		return err
	}
	defer leader.Close()
	ctx, cancel := context.WithTimeout(ctx, maxStall)
	defer cancel()
	answer, err := leader.Do(ctx, &pb.Command{Verb: pb.Command_LIST})
	if err != nil {
		return fmt.Errorf("list the pins: %w", err)
	}
	const harm = "the job would start from a set that may be unfinished"
	for _, held := range slices.Backward(answer.Checkpoints) {
		// The user may have given the pin another note.
		if held.Pinned && held.Step == d.Held && d.Alone {
			return errcode.New(errcode.Unsafe, "%s, since %s. The job has no earlier checkpoint. To start over, run `kedge reset`, and remove its sets and outputs; "+
				"if the smaller sets are whole, run `kedge unpin %d`", harm, d.Why, held.Id)
		} else if held.Pinned && (held.PinNote == d.Why || held.Step == d.Held) {
			return errcode.New(errcode.Unsafe, "%s, since %s. To go back to step %d, run `kedge rollback %d`; if the smaller sets are whole, run `kedge unpin %[4]d`",
				harm, d.Why, held.Step, held.Id)
		}
	}
	return nil
}

// adoptOld moves what release 0.6.0 kept of an output to its directory of spares. That is one copy from a restore,
// and, if the program has moved the output, an empty sign and the copies whose names begin with the sign's.
func (s *spares) adoptOld(output, real string) (err error) {
	base, dir := filepath.Base(real), s.dirs(output)[0]
	old := []string{filepath.Join(filepath.Dir(real), fmt.Sprintf(".kedge-spare-%08x-%.50s", uint32(xxh3.HashString(base)), base))}
	if sign := filepath.Join(filepath.Dir(output), fmt.Sprintf(".kedge-moved-%016x", xxh3.HashString(filepath.Base(output)))); exists(sign) {
		err = walk(filepath.Dir(output), func(path string, _ fs.DirEntry) bool {
			if strings.HasPrefix(path, sign+".") {
				old = append(old, path)
			}
			return false
		})
		old = append(old, sign) // last, since it leads to the others
	}
	for _, path := range where(old, exists) {
		if err = cmp.Or(err, checkOwn(path), makeSparesDir(dir)); err == nil {
			err = os.Rename(path, filepath.Join(dir, filepath.Base(path)))
		}
	}
	return err
}

// inTheWay returns what stands where the files of an earlier set, which were saved beside the last, are to be put back.
func (w *watcher) inTheWay(dir, key string, missing []slice) (stale []string) {
	for _, s := range missing {
		if n, _ := w.matcher.parse(s.Path); n.key >= key || w.matcher.dirOf(s.Path) != dir {
			continue
		} else if link, linked := w.matcher.linkAbove(s.Path, true); linked {
			stale = append(stale, link)
		} else if _, err := os.Lstat(s.Path); err == nil {
			stale = append(stale, s.Path)
		}
	}
	return sorted(stale)
}
