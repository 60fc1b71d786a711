package watched

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"sync"

	"halyard.example/kedge/internal/base/errcode"
)

// A label may stand in several versions of a pointer. "last=30 next=40" after the set 30, and "40 previous 30" before
// the set 40, are the same writes in the same order, so nothing in one launch tells which version names a set. The
// resumed program does: given one that is too early, it writes the restored set again, and has not read it. So a
// checkpoint keeps the later versions too, its rivals, and a launch that was misled is followed by one with the next.

// maxRivals is how many a checkpoint keeps of each pointer. Each can cost a launch.
const maxRivals = 2

// rivalsOf returns the texts of the versions after the chosen one that have a set's label too.
func (s *sets) rivalsOf(versions []version, c *set) (texts [][]byte) {
	chosen := s.versionFor(versions, c)
	if chosen == nil || s.naming.reused() {
		return nil
	}
	last := chosen.Text
	for _, v := range versions[slices.IndexFunc(versions, func(v version) bool { return v.slice == *chosen }):] {
		if v.Text != last && v.isLink() == chosen.isLink() && len(texts) < maxRivals && len(s.mentions(v.Text, c.label)) > 0 {
			texts, last = append(texts, []byte(v.Text)), v.Text
		}
	}
	return texts
}

// keepRivals adds those of a set to each node's share of its record.
func (s *sets) keepRivals(c *set, shares []remembered) {
	for at, versions := range s.pointers {
		if texts := s.rivalsOf(versions, c); texts != nil {
			if shares[at.node].Rivals == nil {
				shares[at.node].Rivals = map[string][][]byte{}
			}
			shares[at.node].Rivals[at.part] = texts
		}
	}
}

// Trials counts the launches that a checkpoint's pointers have misled. It outlasts a Session. The zero value is ready to use.
type Trials struct {
	mu     sync.Mutex
	misled map[string]int // by the set's label
}

// add returns the new count.
func (t *Trials) add(label string, launches int) int {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.misled == nil {
		t.misled = map[string]int{}
	}
	t.misled[label] += launches
	return t.misled[label]
}

// forget is called after a save, since a job that has fallen back saves the same labels again.
func (t *Trials) forget() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.misled = nil
}

// trial is a launch from a checkpoint whose pointers may name an earlier set, until the program is known to continue it.
type trial struct {
	label string
	last  bool // no rival is left
}

// beginTrial returns the texts that take the place of pointers which have misled a launch.
func (s *Session) beginTrial(fetched []report) map[place]string {
	if fetched[0].Saved == nil {
		return nil
	}
	label := fetched[0].Saved.Label
	misled, most, texts := s.Trials.add(label, 0), 0, map[place]string{}
	for node, r := range fetched {
		for path, rivals := range r.Saved.Model.Rivals {
			if most = max(most, len(rivals)); len(rivals) > 0 && misled > 0 {
				texts[place{node, path}] = string(rivals[min(misled, len(rivals))-1])
			}
		}
	}
	// The version that names the set may never have been heard of, and earlier releases kept none.
	if most > 0 || slices.ContainsFunc(fetched, func(r report) bool { return r.NamesEarlier }) {
		s.trial = &trial{label, misled >= most}
	}
	return texts
}

// judgeTrial must come before a set is saved. A program that continues the restored set has read it by the time that it begins another.
// Without outputs, no harm comes of steps that are done again.
func (s *Session) judgeTrial(ctx context.Context, finished bool) error {
	if s.trial == nil || len(s.Output) == 0 || s.sets.numbered == 0 && !finished {
		return nil
	}
	reports, err := s.askAll(ctx, flush)
	if err != nil {
		return err
	}
	redone := ""
	for _, r := range reports {
		if redone = cmp.Or(redone, r.Redone); r.Read {
			s.trial = nil
			return nil
		}
	}
	if redone != "" {
		return s.misled("the job did not read the set that it was given, and wrote " + redone + " again")
	}
	return nil
}

// misled returns the error that ends a launch whose program began before the restored set. It is final unless a rival is left.
func (s *Session) misled(sign string) error {
	if s.trial == nil || s.trial.last {
		return errcode.New(errcode.Unsafe, "%s; have its script start from $KEDGE_RESTORED_STEP or $KEDGE_RESTORED_SET", sign)
	}
	s.Trials.add(s.trial.label, 1)
	return fmt.Errorf("%s; the next launch gets a later version of the file that names the newest set", sign)
}

// namesEarlier reports whether a restored pointer has the label of an earlier set that is still there.
func (w *watcher) namesEarlier() (found bool) {
	var texts []string
	for _, s := range w.saved.Slices {
		if n, _ := w.parse(s.Path); n.pointer && !w.naming.reused() {
			// The restore reports a slice or a directory that cannot be read.
			restored, _ := w.k.ReadPath(s.savedName())
			text, _ := os.ReadFile(restored)
			texts = append(texts, string(text))
		}
	}
	if len(texts) == 0 {
		return false
	}
	all, floor := strings.Join(texts, "\n"), w.naming.key(w.saved.Label)
	for _, dir := range w.dirs() {
		_ = walk(dir, func(path string, _ fs.DirEntry) bool {
			n, ok := w.parse(path)
			found = found || n.key != "" && n.key < floor && len(w.naming.mentions(all, n.label)) > 0
			return ok && !found && !n.whole && n.key == ""
		})
	}
	return found
}

// stampGiven notes how the restored files in this node's care are before the program starts.
func (w *watcher) stampGiven(restored []string) {
	w.untouched = map[string]stamp{}
	for _, path := range restored {
		if w.cares(w.dirOf(path)) {
			refresh(path)
			w.untouched[path] = stampOf(path)
		}
	}
}

// redone returns one of those that has been written since.
func (w *watcher) redone() string {
	for path, before := range w.untouched {
		refresh(path)
		if now := stampOf(path); now != (stamp{}) && now.modifiedNs != before.modifiedNs {
			return path
		}
	}
	return ""
}
