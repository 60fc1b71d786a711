package watched

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/adapt/formats"
	"halyard.example/kedge/internal/base/errcode"
)

// A single name with no label is saved whenever a file is renamed to it. Only the writer's node hears of that.

// version is what a node knows of the fixed name.
type version struct {
	Present stamp // of the file, if it is in the node's care
	Renamed stamp // of the last file that was renamed to it on this node
	Renames int64
}

// moment is the step that a file records, in a known format.
type moment struct {
	Step  int64
	Known bool
}

// momentOf reads the file with the fixed name.
func (w *watcher) momentOf() (at moment) {
	if w.matcher.naming == byRename && w.cares(w.matcher.restart[0].dir) {
		at.Step, at.Known = formats.Step(w.matcher.fixedName())
	}
	return at
}

// fixed is what the Session knows of it.
type fixed struct {
	saved, candidate     stamp
	savedAt, candidateAt moment
	counted, total       int64     // the renames up to the saved version, on the busiest node and on all
	suspected            time.Time // since when the file has been one that no rename explains
	heard                int64     // the renames up to then, on all nodes
}

func (f fixed) isSuspect() bool { return !f.suspected.IsZero() }

func (m matcher) fixedName() string { return filepath.Clean(m.restart[0].text) }

// present returns the stamp of the one file that has the fixed name.
func (s *Session) present(reports []report) (found stamp, err error) {
	for _, r := range reports {
		if r.Version.Present == (stamp{}) {
			continue
		} else if found != (stamp{}) {
			return found, errcode.New(errcode.Invalid, "several nodes have a %s of their own, and nothing says which versions belong together; %s", s.fixedName(), useLabels)
		}
		found = r.Version.Present
	}
	return found, nil
}

func (s *Session) saveVersion(ctx context.Context, ended bool) error {
	reports, err := s.askAll(ctx, list)
	if err != nil {
		return err
	}
	f := &s.fixed
	var most, all int64
	for _, r := range reports {
		most, all = max(most, r.Version.Renames), all+r.Version.Renames
	}
	f.candidate, err = s.present(reports)
	if ended && f.candidate == (stamp{}) && all > f.total {
		return errcode.New(errcode.Unsafe, "the program exited with 0, but its last %s was removed before it could be saved; have the job leave that file, and copy it instead", s.fixedName())
	} else if err != nil || f.candidate == f.saved || f.candidate == (stamp{}) {
		f.suspected = time.Time{}
		return err
	}
	if !slices.ContainsFunc(reports, func(r report) bool { return r.Version.Renamed == f.candidate }) {
		if !f.isSuspect() || all != f.heard {
			f.suspected, f.heard = time.Now(), all
		}
		if !ended && time.Since(f.suspected) < renameWait {
			return nil
		}
		return errcode.New(errcode.Invalid, "%s is written in place, so a crash could leave no whole version of it; have the program write "+
			"another file and rename that, or put a step or a time in the name", s.fixedName())
	}
	f.suspected = time.Time{}
	c := set{proof: marked, own: true, step: max(s.step, 0) + max(most-f.counted, 1)}
	if c.key = byStep.key(fmt.Sprint(c.step)); ended {
		c.proof = exited
	}
	s.ledger.meet(set{key: c.key, label: fmt.Sprint(c.step)}, true)
	against, err := s.save(ctx, c)
	if against.why != "" {
		s.ledger.object(c.key, against)
	} else {
		f.saved, f.savedAt, f.counted, f.total = f.candidate, f.candidateAt, most, all
	}
	return err
}

// judgeVersion does not trust the rename, since a program may miss a failed write. A known format needs no --check.
func (s *Session) judgeVersion(ctx context.Context, c set, files [][]slice) (objection, error) {
	if all := slices.Concat(files...); len(all) != 1 || all[0].stamp() != s.fixed.candidate {
		return changedMeanwhile, nil
	}
	s.fixed.candidateAt = slices.Concat(files...)[0].At
	if against := (values{s}).judgeValues(c, s.shapeOf(c.key, files)); against.why != "" {
		return against, nil
	}
	if s.size() == 0 {
		reports, err := s.askAll(ctx, check)
		if err != nil || slices.ContainsFunc(reports, func(r report) bool { return r.Checker != "" }) {
			return s.objections(reports), err
		}
	}
	return s.judgeBySizes(ctx, fmt.Sprint(c.step), s.shapeOf(c.key, files))
}

// renames hears of the files that this node's processes rename to a path.
type renames struct {
	path   string
	events events

	mu     sync.Mutex
	known  version
	broken error
}

func hearRenames(path string, news chan<- struct{}) (*renames, error) {
	e, err := newEvents()
	if err != nil {
		return nil, err
	}
	// The kernel would merge two renames in a row, but for the event of the old name between them.
	if _, err := e.watch(filepath.Dir(path), unix.IN_MOVED_FROM|unix.IN_MOVED_TO|unix.IN_CREATE|unix.IN_DELETE_SELF|unix.IN_MOVE_SELF); err != nil {
		return nil, errors.Join(err, e.Close())
	}
	r := &renames{path: path, events: e}
	go func() {
		for told := int64(0); e.await(); {
			if v, err := r.catchUp(); v.Renames != told || err != nil {
				told = v.Renames
				select {
				case news <- struct{}{}:
				default:
				}
			}
		}
	}()
	return r, nil
}

func (r *renames) catchUp() (version, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.events.drain(func(_ int, mask uint32, name string) {
		switch {
		case mask&unix.IN_Q_OVERFLOW != 0:
			r.broken = errors.New("the kernel dropped news of the program's files; raise fs.inotify.max_queued_events")
		case mask&(unix.IN_DELETE_SELF|unix.IN_MOVE_SELF) != 0:
			r.broken = fmt.Errorf("the job removed the directory %s, which is watched; have it leave the directory in place", filepath.Dir(r.path))
		case name != filepath.Base(r.path):
		case mask&unix.IN_MOVED_TO != 0:
			r.known = version{Renamed: stampOf(r.path), Renames: r.known.Renames + 1}
		case mask&unix.IN_CREATE != 0:
			r.known.Renamed = stamp{}
		}
	})
	return r.known, r.broken
}

// version looks at the file first, so that a rename on this node that brought it is heard of.
func (w *watcher) version() (version, error) {
	var present stamp
	if path := w.matcher.fixedName(); w.cares(w.matcher.restart[0].dir) {
		refresh(path)
		if info, err := os.Lstat(path); err == nil && info.IsDir() {
			return version{}, errcode.New(errcode.Invalid, "%s is a directory, which no rename can replace in one step; %s", path, useLabels)
		}
		present = stampOf(path)
	}
	v, err := w.renames.catchUp()
	v.Present = present
	return v, err
}
