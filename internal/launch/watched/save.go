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

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"halyard.example/kedge/client"
	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/vfs"
	"halyard.example/kedge/internal/node/tier"
)

const (
	// RecordRegion holds a node's record, beside its slices.
	RecordRegion  = "kedge-watch.json"
	recordVersion = 2
)

// record says what a node's part of a checkpoint is.
type record struct {
	Version  int             `json:"version"`
	Patterns Patterns        `json:"patterns"`
	Step     int64           `json:"step"`
	Label    string          `json:"label"`
	Slices   []slice         `json:"slices"`
	Marks    map[string]mark `json:"lengths"`
	Model    remembered      `json:"model,omitzero"`
}

// staging is the slices that have been copied, and are not yet saved.
type staging struct {
	slices []slice
	copies []string
}

const removedUnread = "the program removed it before it could be read; later sets are kept until they are saved"

func (w *watcher) inspect(o order) (r report, err error) {
	w.lister.list(false)
	processes := processesOf(w.Run)
	if w.observer.missed(o.Key) {
		w.observer.followExisting()
	}
	w.observer.findWriters(processes)
	r.Extents = w.observer.extentsAt(o.Key, w.Flushed)
	if err := checkStreams(r.Extents); err != nil {
		return r, err
	}
	inSet := func(path string) bool {
		n, _ := w.parse(path)
		return n.whole && !n.pointer && (n.key == o.Key || slices.Contains(o.Beside, n.key))
	}
	if open := openForWriting(processes, w.dirs(), inSet); len(open) > 0 {
		return report{Against: open[0] + " is still open", Passing: true}, nil
	}
	beside, err := w.filesOf(o.Beside)
	if err != nil {
		return unread(err), nil
	}
	for _, path := range slices.Concat(o.Paths, beside) {
		f, err := w.examine(path)
		if err == nil {
			err = w.lister.checkOwn(path)
		}
		if errcode.CodeOf(err) == errcode.Invalid {
			return r, err
		} else if err != nil {
			return unread(err), nil
		}
		r.Files = append(r.Files, f)
	}
	unheard, err := w.restOfSet(o.Key, o.Paths, o.AfterNs)
	if err != nil {
		return unread(err), nil
	}
	others := w.stillStanding(o.Key, slices.Concat(o.Paths, w.changedAmong(unheard)))
	if r.Files = slices.Concat(r.Files, unheard, others); o.Lengths != nil {
		r.Against, err = w.markOutputs(o.Lengths)
	} else {
		r.Outputs, err = w.ownOutputs()
	}
	return r, err
}

// examine describes a file of a set. A link to a file counts as that file, and one to a directory as a link.
func (w *watcher) examine(path string) (s slice, err error) {
	f, info, err := w.openOrHeld(path)
	if err != nil {
		return s, err
	}
	defer f.Close()
	if info.Mode().IsRegular() {
		s = describe(path, info)
		s.Ended = hasTrailer(f, s.Bytes)
		return s, nil
	} else if s, err = readWhole(path); err != nil {
		return s, fmt.Errorf("%s is neither a file nor a link", path)
	}
	target := s.Text
	if !filepath.IsAbs(target) {
		target = filepath.Join(filepath.Dir(path), target)
	}
	if n, _ := w.parse(path); !n.inside && !w.isInSet(target, n.key) {
		return s, errcode.New(errcode.Invalid, "%s is a link to the directory %s, whose files would not be saved; "+
			"add a --watch for those directories, with {step}, {time} or {slot} in their name", path, s.Text)
	}
	return s, nil
}

// isInSet reports whether a path, relative or not, belongs to the set with a key.
func (m matcher) isInSet(path, key string) bool {
	path, _ = filepath.Abs(path)
	return slices.ContainsFunc(m.restart, func(p pattern) bool {
		p.dir, _ = filepath.Abs(p.dir)
		n, _ := p.match(path)
		return n.label != "" && m.naming.key(n.label) == key
	})
}

var errChanged = errors.New("changed while it was read")

func unread(err error) report {
	if errors.Is(err, fs.ErrNotExist) {
		return report{Against: removedUnread}
	}
	return report{Against: err.Error(), Passing: errors.Is(err, errChanged)}
}

// stage copies slices to where the agent takes them from. The program may be
// writing over them, so they count only after another inspection.
func (w *watcher) stage(wanted []slice) (report, error) {
	w.discard()
	// The output that the checkpoint counts must not die with this node's cache. The kernel
	// drops what it could not write and says so only once, so the launch must not go on.
	for _, path := range w.observer.written() {
		if err := vfs.Sync(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return report{}, fmt.Errorf("some of an output may be lost, so the job must go back to its checkpoint: %w", err)
		}
	}
	var bytes int64
	for _, s := range wanted {
		bytes += s.Length
	}
	err := tier.CheckStaging(bytes)
	if err != nil {
		return report{Against: err.Error()}, nil //nolint:nilerr // there may be room for a later set
	}
	w.staged.slices = wanted
	var copies errgroup.Group
	copies.SetLimit(parallel)
	for _, s := range wanted {
		var to string
		if to, err = w.k.WritePath(s.savedName()); err != nil {
			break
		}
		w.staged.copies = append(w.staged.copies, to)
		copies.Go(func() error { return w.copySlice(to, s) })
	}
	if err = cmp.Or(copies.Wait(), err); err != nil {
		return unread(err), nil
	}
	return report{}, nil
}

func (w *watcher) copySlice(to string, s slice) error {
	f, err := os.Create(to)
	if err != nil {
		return err
	}
	if s.Text != "" {
		_, err = f.WriteString(s.Text[s.Offset:][:s.Length])
	} else {
		err = w.copyUnchanged(f, s)
	}
	if errors.Is(err, unix.ENOSPC) {
		err = fmt.Errorf("%w; set KEDGE_STAGING to a directory with more room", err)
	}
	return errors.Join(err, f.Close())
}

// copyUnchanged fails if this node finds another version of the file than the one that was examined.
func (w *watcher) copyUnchanged(to io.Writer, s slice) error {
	f, info, err := w.openOrHeld(s.Path)
	if err != nil {
		return err
	}
	defer f.Close()
	if info.Size() != s.Bytes || info.ModTime().UnixNano() != s.ModifiedNs {
		return fmt.Errorf("%s %w", s.Path, errChanged)
	}
	return copyOpened(to, f, s.Offset, s.Length)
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
	text, err := json.Marshal(record{recordVersion, w.Patterns, o.Step, o.Label, w.staged.slices, w.marks, o.Model})
	if err == nil {
		err = w.k.Protect(RecordRegion, text)
	}
	if err == nil && o.Hold != "" {
		w.k.Hold(o.Hold)
	}
	flags := client.Required
	if o.Pin {
		flags |= client.Pin
	}
	if err == nil {
		err = w.k.Checkpoint(o.Step, flags)
	}
	if err == nil {
		_, err = w.k.Wait(client.Saved, client.Forever)
	}
	// The program goes on, as one that called Kedge would.
	if errors.Is(err, client.ErrSkipped) || errors.Is(err, client.ErrTimeout) {
		return report{Against: err.Error(), Passing: true, Outage: true}, nil
	}
	return report{}, err
}
