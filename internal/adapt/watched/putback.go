package watched

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"halyard.example/kedge/client"
	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/rights"
	"halyard.example/kedge/internal/base/vfs"
)

// fetch restores this node's part of the checkpoint, and compares it with the directories.
func (w *watcher) fetch() (r report, err error) {
	r.Sees = where(w.matcher.dirs(), func(dir string) bool { return stampOf(w.sign(dir)) != stamp{} })
	for err = client.ErrLost; errors.Is(err, client.ErrLost); { // each time, one more checkpoint is ruled out
		w.saved, err = w.restore()
	}
	if errors.Is(err, client.ErrNone) {
		return r, w.vacate()
	} else if err = cmp.Or(err, w.vacate()); err != nil {
		return r, err
	}
	entries, err := w.k.SavedEntries()
	if err != nil {
		return r, err
	} else if err := w.saved.adapt(entries, w.matcher); err != nil {
		return r, err
	}
	r.Saved = w.saved
	same := make([]bool, len(w.saved.Slices))
	err = w.eachSaved(func(i int, s slice, restored string) error {
		// Such a link is moved aside, whatever it leads to.
		if _, linked := w.matcher.linkAbove(s.Path, true); linked {
			return nil
		}
		if s.Marker {
			same[i] = exists(s.Path)
			return nil
		} else if s.isLink() {
			target, _ := os.Readlink(s.Path)
			text, err := os.ReadFile(restored)
			same[i] = target == string(text)
			return err
		}
		ours, theirs := xxh3.New(), xxh3.New()
		// A file that cannot be read is put back like one that differs.
		same[i] = stampOf(s.Path).Bytes == s.Bytes && copyRange(theirs, s.Path, s.Offset, s.Length) == nil &&
			copyRange(ours, restored, 0, s.Length) == nil && ours.Sum128() == theirs.Sum128()
		return nil
	})
	for i, s := range w.saved.Slices {
		if !same[i] {
			r.Differing, err = append(r.Differing, s.Path), cmp.Or(err, w.checkLeftAlone(s))
		}
	}
	return r, err
}

// adapt makes a restored record describe the checkpoint's entries, in the terms of the launch's patterns.
func (r *record) adapt(entries []client.Entry, m matcher) error {
	if err := r.fit(entries); err != nil {
		return err
	}
	r.respell(m)
	r.Slices = slices.DeleteFunc(r.Slices, func(s slice) bool { return s.Marker && !m.isPlain(s.Path) }) // --done may have changed
	r.Dirs = where(r.Dirs, m.isRestart)
	return cmp.Or(r.withoutPointers(m), m.checkNames(r))
}

func (w *watcher) restore() (*record, error) {
	if _, err := w.k.Probe(); err != nil {
		return nil, err
	}
	size, err := w.k.SavedSize(RecordRegion)
	if errors.Is(err, client.ErrMismatch) {
		return nil, errcode.New(errcode.Mismatch, "the store's checkpoints were not made by --watch; give this job a store of its own")
	}
	text := make([]byte, size)
	if err = cmp.Or(err, w.k.Protect(RecordRegion, text)); err == nil {
		_, err = w.k.Restore()
	}
	if err != nil {
		return nil, err
	}
	saved := new(record)
	if err := json.Unmarshal(text, saved); err != nil || saved.Version > recordVersion {
		return nil, cmp.Or(err, errcode.New(errcode.Invalid, "the set was saved in version %d of the format; use a newer kedge", saved.Version))
	}
	return saved, nil
}

// eachSaved calls do for several restored slices at once, with the path of each one's bytes.
func (w *watcher) eachSaved(do func(i int, s slice, restored string) error) error {
	var group errgroup.Group
	group.SetLimit(parallel)
	for i, s := range w.saved.Slices {
		restored, err := w.k.ReadPath(s.savedName())
		if err != nil {
			return errors.Join(err, group.Wait())
		}
		group.Go(func() error { return do(i, s, restored) })
	}
	return group.Wait()
}

// dropRestored gives the program the memory that the restored slices were staged in.
func (w *watcher) dropRestored() error {
	if w.saved == nil {
		return nil
	}
	return w.eachSaved(func(_ int, _ slice, restored string) error { return os.Remove(restored) })
}

// awaitLeavers ends what is left of earlier launches on this node, and returns once no process here can write to the program's files.
// A rank that was killed keeps its files for as long as a disk holds it, so it is given the time that a node is.
func (w *watcher) awaitLeavers() error {
	wanted := func(path string) bool { return w.matcher.isRestart(path) || w.matcher.isOutput(unhidden(path)) }
	w.endLeftovers()
	began := time.Now()
	for excused := began; ; time.Sleep(max(leaversEvery, time.Since(began)/4)) {
		leavers := processesOf(w.ownLaunches())
		if held := openForWriting(leavers, w.matcher.dirs(), wanted); len(held) > 0 {
			if excused = time.Now(); time.Since(began) > max(w.NodeWait, leavingWait) {
				return errcode.New(errcode.Timeout, "a process of an earlier launch still has %s open for writing; end it, or look at this node's disks", held[0])
			}
			continue
		}
		open := openForWriting(ownProcesses(), w.matcher.dirs(), wanted)
		if len(open) == 0 {
			return nil
		} else if time.Since(excused) > leavingWait {
			return errcode.New(errcode.Timeout, "a process outside this launch has %s open for writing; end it, or narrow the patterns, which must not match the job's own log", open[0])
		}
	}
}

// prepare leaves the directories in this node's care as they were when the set was
// written, but for the files to be put back, which it begins under other names.
func (w *watcher) prepare(o order) (r report, err error) {
	if err := w.checkCurrent(); err != nil {
		return r, err
	}
	w.takeCare(o.Shared)
	w.brought = o.Brought
	marks, covered, key := marks{}, func(string) bool { return true }, ""
	if w.saved != nil {
		// Up to 0.5.0, a record garbled a name that is not UTF-8.
		named := w.matcher.matchesAny(w.saved.Patterns.Output)
		covered, key = func(path string) bool { return named(path) && utf8.ValidString(path) }, w.matcher.naming.key(w.saved.Label)
		maps.Copy(marks, w.saved.Marks)
		if err := w.endings.choose(w, marks, key); err != nil {
			return r, err
		}
		w.retireFirst()
	}
	stale := map[string][]string{}
	for _, dir := range w.lister.own {
		if w.saved != nil {
			stale[dir], err = w.staleSince(dir, key, o.Paths)
			stale[dir] = append(stale[dir], w.inTheWay(dir, key, o.Slices)...)
		} else {
			var first map[string]mark
			first, stale[dir], err = w.firstState(dir)
			maps.Copy(marks, first)
		}
		if err != nil {
			return r, err
		}
	}
	// This may refuse, and should do so before a restart file has moved.
	outputs := mender{node: w, marks: marks}
	err = outputs.restore(key, covered)
	if r.Notes = outputs.notes; err != nil {
		return r, err
	}
	w.replaced = map[string]*rights.Holders{}
	for _, s := range o.Slices {
		w.replaced[s.Path] = rights.Like(s.Path, s.Mode)
	}
	moved, err := w.moveAside(stale)
	r.Notes = append(r.Notes, moved...)
	for _, s := range o.Slices {
		if err = cmp.Or(err, w.checkCurrent()); err == nil {
			err = w.matcher.inUnlocked(s.Path, func(root *os.Root, name string) error {
				f, err := rights.Create(root, w.unfinished(name))
				if err != nil {
					return err
				}
				return f.Close()
			})
		}
	}
	for _, dir := range cmp.Or(w.saved, &record{}).Dirs {
		if err = cmp.Or(err, w.checkCurrent()); err == nil {
			err = w.matcher.inUnlocked(dir, func(root *os.Root, name string) error { return root.MkdirAll(name, private) })
		}
	}
	return r, err
}

func (w *watcher) takeCare(shared []string) {
	w.shared, w.spares.node, w.spares.local = shared, fmt.Sprint(w.Store, " ", w.Rank), nil
	for _, dir := range w.matcher.output.dirs() {
		if real, err := vfs.Real(dir); err == nil && !slices.Contains(shared, dir) {
			w.spares.local = append(w.spares.local, real)
		}
	}
	w.lister = &lister{matcher: w.matcher, node: w.Rank, own: where(w.matcher.dirs(), w.cares)}
}

// survey visits the sets' files in dir and the directories that lead to them, and clears what an earlier launch of this job left.
func (w *watcher) survey(dir string, visit func(path string, n name, isDir bool) (enter bool)) (err error) {
	return cmp.Or(walk(dir, func(path string, e fs.DirEntry) bool {
		n, ok := w.matcher.parse(path)
		if w.Owner.ownsScratch(e.Name()) && e.Name() != filepath.Base(w.sign(dir)) {
			if err = cmp.Or(err, w.checkCurrent()); err == nil {
				err = os.Remove(path)
			}
		} else if name := w.Owner.closedName(e.Name()); name != "" {
			if err = cmp.Or(err, w.checkCurrent()); err == nil {
				err = os.Rename(path, filepath.Join(filepath.Dir(path), name))
			}
		}
		isDir := e.IsDir() || !n.whole && e.Type() == fs.ModeSymlink
		return ok && w.matcher.restart[n.pattern].dir == dir && (isDir || n.whole) && visit(path, n, isDir) && isDir
	}), err)
}

// staleSince returns what is in the way of the set with this key. Earlier sets are not, and nor is what no pattern named when it was saved.
func (w *watcher) staleSince(dir, key string, inPlace []string) (stale []string, err error) {
	named := w.matcher.matchesAny(w.saved.Patterns.Restart)
	err = w.survey(dir, func(path string, n name, isDir bool) bool {
		_, kept := slices.BinarySearch(inPlace, path)
		switch {
		case kept, n.key != "" && n.key < key, n.key == key && !isDir && (n.marker || len(w.saved.Patterns.Restart) > 0 && !named(path)):
		case isDir && (n.key == "" || n.key == key):
			return true
		default:
			stale = append(stale, path)
		}
		return false
	})
	return stale, err
}

// fill writes this node's slices of the named files.
func (w *watcher) fill(paths []string) error {
	return w.eachSaved(func(_ int, s slice, restored string) error {
		if _, wanted := slices.BinarySearch(paths, s.Path); !wanted {
			return nil
		}
		return w.matcher.inTarget(s.Path, func(root *os.Root, name string) error {
			f, err := root.OpenFile(w.unfinished(name), os.O_WRONLY, 0)
			if err != nil {
				return err
			}
			return errors.Join(copyRange(io.NewOffsetWriter(f, s.Offset), restored, 0, s.Length), f.Close())
		})
	})
}

// publish syncs nothing: every launch compares the files with the checkpoint again.
func (w *watcher) publish(s slice) error {
	return w.matcher.inUnlocked(s.Path, func(root *os.Root, name string) error {
		at, mode, holders := w.unfinished(name), s.Mode.Perm(), cmp.Or(s.Holders, w.replaced[s.Path])
		if s.Linked { // only the directory that it lay in may have kept others out
			mode, holders = mode&private, nil
		}
		if s.isLink() {
			target, err := root.ReadFile(at)
			return cmp.Or(err, root.Remove(at), root.Symlink(string(target), name))
		} else if err := cmp.Or(rights.Grant(root, at, mode, holders), root.Chtimes(at, time.Time{}, time.Unix(0, s.ModifiedNs))); err != nil {
			return err
		}
		return root.Rename(at, name)
	})
}
