package watched

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"halyard.example/kedge/client"
	"halyard.example/kedge/internal/base/errcode"
)

// fetch restores this node's part of the checkpoint, and compares it with the directories.
func (w *watcher) fetch() (r report, err error) {
	r.Sees = where(w.dirs(), func(dir string) bool { return stampOf(w.mark(dir)) != stamp{} })
	for err = client.ErrLost; errors.Is(err, client.ErrLost); { // each time, one more checkpoint is ruled out
		w.saved, err = w.restore()
	}
	if errors.Is(err, client.ErrNone) {
		return r, w.awaitLeavers()
	} else if err = cmp.Or(err, w.awaitLeavers()); err != nil {
		return r, err
	}
	r.Saved = w.saved
	same := make([]bool, len(w.saved.Slices))
	err = w.eachSaved(func(i int, s slice, restored string) error {
		if !w.isRestart(s.Path) {
			return errcode.New(errcode.Mismatch, "the checkpoint holds %s, which no --watch names; give the patterns that it was saved with", s.Path)
		}
		ours, theirs := xxh3.New(), xxh3.New()
		// A file that cannot be read is put back like one that differs.
		same[i] = stampOf(s.Path).bytes == s.Bytes && copyRange(theirs, s.Path, s.Offset, s.Length) == nil &&
			copyRange(ours, restored, 0, s.Length) == nil && ours.Sum128() == theirs.Sum128()
		return nil
	})
	for i, s := range w.saved.Slices {
		if !same[i] {
			r.Differing = append(r.Differing, s.Path)
		}
	}
	return r, err
}

func (w *watcher) restore() (*record, error) {
	if _, err := w.k.Probe(); err != nil {
		return nil, err
	}
	size, err := w.k.SavedSize(recordRegion)
	if errors.Is(err, client.ErrMismatch) {
		return nil, errcode.New(errcode.Mismatch, "the store's checkpoints were not made by --watch; give this job a store of its own")
	}
	text := make([]byte, size)
	if err = cmp.Or(err, w.k.Protect(recordRegion, text)); err == nil {
		_, err = w.k.Restore()
	}
	if err != nil {
		return nil, err
	}
	saved := new(record)
	if err := json.Unmarshal(text, saved); err != nil || saved.Version != recordVersion {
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

// awaitLeavers returns once the last launch has gone from this node, and no process here can write to the program's files.
func (w *watcher) awaitLeavers() error {
	for began := time.Now(); ; time.Sleep(leaversEvery) {
		open := openForWriting(ownProcesses(), w.dirs(), func(path string) bool { return w.isRestart(path) || w.isOutput(path) })
		if open == "" && (time.Since(began) > lingerWait || len(processesOf(w.Run[:strings.LastIndex(w.Run, "-")+1])) == 0) {
			return nil
		} else if open != "" && time.Since(began) > leavingWait {
			return errcode.New(errcode.Timeout, "a process outside this launch has %s open for writing; end it, or narrow the patterns, which must not match the job's own log", open)
		}
	}
}

// prepare leaves the directories in this node's care as they were when the set was
// written, but for the files to be put back, which it makes empty under other names.
func (w *watcher) prepare(o order) (r report, err error) {
	w.shared = o.Shared
	for _, dir := range w.dirs() {
		left, _ := listFiles(dir)
		for _, path := range where(left, func(path string) bool { return w.cares(path) && isScratch(path) }) {
			err = errors.Join(err, os.Remove(path))
		}
	}
	own, unread := w.own()
	if err = cmp.Or(err, unread); err != nil {
		return r, err
	}
	var belongs func(path string) bool
	var lengths map[string]int64
	if w.saved == nil {
		belongs, lengths, err = w.firstState(own)
	} else {
		lengths, belongs = w.saved.Lengths, func(path string) bool {
			n, _ := w.restartFile(path)
			_, inPlace := slices.BinarySearch(o.Paths, path)
			return inPlace || !w.rolling && n.step < w.saved.Step
		}
	}
	if err == nil {
		r.Notes, err = w.putAside(where(own, func(path string) bool { return w.isRestart(path) && !belongs(path) }))
	}
	for _, path := range where(own, w.isOutput) {
		bytes, existed := lengths[path]
		// A checkpoint that was saved without this --output cannot tell how long the file was.
		if err != nil || !existed && w.saved != nil && !w.saved.covers(path) {
			continue
		}
		var kept string
		if kept, err = cutBack(path, bytes, existed); kept != "" {
			r.Notes = append(r.Notes, fmt.Sprintf("cut %s back to %d bytes; the rest is in %s", path, bytes, kept))
		}
	}
	for _, s := range o.Slices {
		err = cmp.Or(err, os.WriteFile(s.unfinished(), nil, 0o600))
	}
	return r, err
}

func (r *record) covers(output string) bool {
	m, _ := r.Patterns.compile() // they were checked when it was saved
	return m.isOutput(output)
}

func (w *watcher) putAside(paths []string) (notes []string, err error) {
	counts, name := map[string]int{}, "kedge-aside-"+time.Now().Format("20060102-150405.000")
	for _, path := range paths {
		aside := filepath.Join(filepath.Dir(path), name)
		if err = cmp.Or(os.MkdirAll(aside, 0o777), os.Rename(path, filepath.Join(aside, filepath.Base(path)))); err != nil {
			break
		}
		counts[aside]++
	}
	for aside, n := range counts {
		notes = append(notes, fmt.Sprintf("moved %s that the job does not resume from to %s", english.Plural(n, "restart file", ""), aside))
	}
	return notes, err
}

// fill writes this node's slices of the named files.
func (w *watcher) fill(paths []string) error {
	return w.eachSaved(func(_ int, s slice, restored string) error {
		if _, wanted := slices.BinarySearch(paths, s.Path); !wanted {
			return nil
		}
		f, err := os.OpenFile(s.unfinished(), os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		return errors.Join(copyRange(io.NewOffsetWriter(f, s.Offset), restored, 0, s.Length), f.Close())
	})
}

// publish syncs nothing: every launch compares the files with the checkpoint again.
func (w *watcher) publish(files []slice) error {
	for _, s := range files {
		at := s.unfinished()
		if err := cmp.Or(os.Chmod(at, s.Mode), os.Chtimes(at, time.Time{}, time.Unix(0, s.ModifiedNs))); err != nil {
			return err
		}
		if err := os.Rename(at, s.Path); err != nil {
			return err
		}
	}
	return nil
}
