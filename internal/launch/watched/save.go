package watched

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"halyard.example/kedge/client"
	"halyard.example/kedge/internal/base/vfs"
	"halyard.example/kedge/internal/node/tier"
)

const (
	// recordRegion holds a node's record, beside its slices.
	recordRegion  = "kedge-watch.json"
	recordVersion = 1
)

// record says what a node's part of a checkpoint is.
type record struct {
	Version  int              `json:"version"`
	Patterns Patterns         `json:"patterns"`
	Step     int64            `json:"step"`
	Label    string           `json:"label"`
	Slices   []slice          `json:"slices"`
	Lengths  map[string]int64 `json:"lengths"`
}

// staging is the slices that have been copied, and are not yet saved.
type staging struct {
	slices []slice
	stamps []stamp // of their files, before the copy
	copies []string
}

// cares reports whether this node answers for a path. The first does for shared ones.
func (w *watcher) cares(path string) bool {
	return w.Rank == 0 || !slices.Contains(w.shared, filepath.Dir(path))
}

// own lists the files that this node answers for.
func (w *watcher) own() (paths []string, err error) {
	for _, dir := range w.dirs() {
		if w.Rank == 0 || !slices.Contains(w.shared, dir) {
			found, unread := listFiles(dir)
			paths, err = append(paths, found...), errors.Join(err, unread)
		}
	}
	return paths, err
}

func where(paths []string, test func(string) bool) []string {
	return slices.DeleteFunc(slices.Clone(paths), func(path string) bool { return !test(path) })
}

func (w *watcher) inspect(o order) (r report, err error) {
	inSet := func(path string) bool {
		n, ok := w.restartFile(path)
		return ok && n.label == o.Label
	}
	processes := processesOf(w.Run)
	if open := openForWriting(processes, w.dirs(), inSet); open != "" {
		return report{Against: open + " is still open", Passing: true}, nil
	}
	r.Processes = len(processes)
	for i, s := range w.staged.slices {
		// The copy of a file that has since been removed is as good as it was.
		if now := stampOf(s.Path); now != w.staged.stamps[i] && now != (stamp{}) {
			return report{Against: s.Path + " changed while it was read", Passing: true}, nil
		}
	}
	if i := slices.IndexFunc(o.Paths, func(path string) bool { return !o.Proven && hasHole(path) }); i >= 0 {
		return report{Against: "a part of " + o.Paths[i] + " is still unwritten", Passing: true}, nil
	}
	own, err := w.own()
	for _, path := range w.observer.changed(where(own, inSet)) {
		if _, known := slices.BinarySearch(o.Paths, path); !known {
			return report{Against: "no node of the job was seen to write " + path, Passing: true}, err
		}
	}
	var growing string
	if r.Lengths, r.Appended, growing = w.observer.lengthsAt(o.Label, where(own, w.isOutput)); growing != "" {
		r.Against, r.Passing = "another node appends to "+growing+" too", true
	}
	return r, err
}

// stage copies slices to where the agent takes them from. The program may be
// writing over them, so they count only after another inspection.
func (w *watcher) stage(wanted []slice) report {
	w.discard()
	// All are opened before anything slow is done, so that the program may remove them from here on.
	files, stamps := make([]*os.File, len(wanted)), make([]stamp, len(wanted))
	var bytes int64
	for i, s := range wanted {
		stamps[i] = stampOf(s.Path)
		f, err := os.OpenFile(s.Path, os.O_RDONLY|unix.O_NONBLOCK, 0) // a pipe must not block
		if err != nil {
			return unread(wanted, err)
		}
		defer f.Close()
		files[i], bytes = f, bytes+s.Length
	}
	if err := tier.CheckStaging(bytes); err != nil {
		return report{Against: err.Error()}
	}
	w.staged = staging{slices: wanted, stamps: stamps}
	digests := make([]uint64, len(wanted))
	var copies errgroup.Group
	copies.SetLimit(parallel)
	var err error
	for i := range wanted {
		var to string
		if to, err = w.k.WritePath(wanted[i].savedName()); err != nil {
			break
		}
		w.staged.copies = append(w.staged.copies, to)
		copies.Go(func() (err error) {
			digests[i], err = copySlice(to, files[i], &wanted[i])
			return err
		})
	}
	if err = cmp.Or(copies.Wait(), err); err != nil {
		return unread(wanted, err)
	}
	return report{Digest: xxh3.HashString(fmt.Sprint(digests))}
}

// unread explains a failed copy. On a shared file system even an open file may be lost to a removal.
func unread(wanted []slice, err error) report {
	if slices.ContainsFunc(wanted, func(s slice) bool { return isAbsent(s.Path) }) {
		return report{Against: removedUnread, Removed: true}
	}
	return report{Against: err.Error()}
}

// copySlice also notes the file's mode and time in s.
func copySlice(to string, from *os.File, s *slice) (digest uint64, err error) {
	info, err := from.Stat()
	if err != nil {
		return 0, err
	} else if info.Size() != s.Bytes || !info.Mode().IsRegular() {
		return 0, fmt.Errorf("%s is no longer a file of %d bytes", s.Path, s.Bytes)
	}
	s.Mode, s.ModifiedNs = info.Mode().Perm(), info.ModTime().UnixNano()
	f, err := os.Create(to)
	if err != nil {
		return 0, err
	}
	sum := xxh3.New()
	err = errors.Join(copyOpened(io.MultiWriter(f, sum), from, s.Offset, s.Length), f.Close())
	if errors.Is(err, unix.ENOSPC) {
		err = fmt.Errorf("%w; set KEDGE_STAGING to a directory with more room", err)
	}
	return sum.Sum64(), err
}

func (w *watcher) discard() {
	for i, path := range w.staged.copies {
		// Neither exists if the copy never began.
		_, _ = os.Remove(path), w.k.Unprotect(w.staged.slices[i].savedName())
	}
	w.staged = staging{}
}

func (w *watcher) commit(o order) (report, error) {
	defer w.discard()
	text, err := json.Marshal(record{recordVersion, w.Patterns, o.Step, o.Label, w.staged.slices, o.Lengths})
	if err == nil {
		err = w.k.Protect(recordRegion, text)
	}
	// The output that the checkpoint counts must not die with this node's cache.
	for _, path := range o.Paths {
		if unsynced := vfs.Sync(path); !errors.Is(unsynced, fs.ErrNotExist) {
			err = cmp.Or(err, unsynced)
		}
	}
	if err == nil {
		err = w.k.Checkpoint(o.Step, client.Required)
	}
	if err == nil {
		_, err = w.k.Wait(client.Saved, client.Forever)
	}
	// The program goes on, as one that called Kedge would.
	if errors.Is(err, client.ErrSkipped) || errors.Is(err, client.ErrTimeout) {
		return report{Against: err.Error(), Passing: true}, nil
	}
	return report{}, err
}
