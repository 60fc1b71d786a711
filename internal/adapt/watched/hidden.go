package watched

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/vfs"
)

// A rank on a node that was given up may wake, and open a shared output by its name. So after the loss of a node,
// each launch has that name lead through a link that only its own nodes have:
//
//	DIR/NAME           -> DIR/.kedge-live-ID/NAME
//	DIR/.kedge-live-ID -> /dev/shm/kedge-live-ID-N, which on those nodes leads to
//	DIR/kedge-live-ID/    where the files are
//
// A file is only ever renamed, so it is whole in one of its two places whenever Kedge is killed. Whoever comes
// next can give it its name back: the watcher as it ends, `kedge run`, or the next launch.

const (
	livePrefix = "kedge-live-"
	// nextLink waits among the files to take the name of one, and so says which name a kill has left empty.
	nextLink = ".kedge-link"
)

// hiding is that of one launch.
type hiding struct {
	name string   // kedge-live-ID
	dirs []string // the shared ones that have outputs
}

func newHiding(run string, m matcher, shared []string) hiding {
	isShared := func(dir string) bool { return slices.Contains(shared, dir) }
	return hiding{fmt.Sprintf("%s%016x", livePrefix, xxh3.HashString(run)), m.outputDirs(isShared)}
}

func (h hiding) pass(i int) string { return fmt.Sprintf("/dev/shm/%s-%d", h.name, i) }

// admit lets this node's processes through. Several watchers may share a machine.
func (h hiding) admit() error {
	for i, dir := range h.dirs {
		files, err := vfs.Real(filepath.Join(dir, h.name))
		if err == nil {
			err = os.Symlink(files, h.pass(i))
		}
		if errors.Is(err, fs.ErrExist) {
			err = checkOwn(h.pass(i))
		}
		if err != nil {
			return fmt.Errorf("keep the ranks of lost nodes from the outputs: %w", err)
		}
	}
	return nil
}

// checkAdmitted keeps the outputs from passing for deleted ones after a cleaner has emptied /dev/shm.
func (h hiding) checkAdmitted() error {
	for i := range h.dirs {
		if !isLink(h.pass(i)) {
			return fmt.Errorf("%s has been deleted, so this node cannot reach the outputs", h.pass(i))
		}
	}
	return nil
}

// end shuts this node out. With reveals, it first gives the files their names back.
func (h hiding) end(reveals bool) (notes []string, err error) {
	for i, dir := range h.dirs {
		if reveals {
			note, unrevealed := reveal(filepath.Join(dir, h.name))
			notes, err = append(notes, note...), cmp.Or(err, unrevealed)
		}
		os.Remove(h.pass(i)) // it leads nowhere by now
	}
	return notes, err
}

// hideOutputs is the last step of a restore. The job's script may run on a machine with no watcher, so that is admitted too.
func (s *Session) hideOutputs(ctx context.Context) error {
	if !s.LostNodes || len(s.output) == 0 {
		return nil
	}
	s.hiding = newHiding(s.Run, s.matcher, s.shared)
	_, err := s.askAll(ctx, hide)
	return cmp.Or(err, s.hiding.admit())
}

// endHiding does not wait for a file system that hangs.
func (s *Session) endHiding() {
	said := make(chan []string, 1)
	go func() {
		notes, err := s.hiding.end(true)
		if err != nil {
			notes = append(notes, err.Error()+"; the next launch tries again")
		}
		said <- notes
	}()
	select {
	case notes := <-said:
		for _, note := range notes {
			s.Say(note)
		}
	case <-time.After(noteWait):
	}
}

// hideOutputs leaves out the finished files of a series.
func (w *watcher) hideOutputs() (notes []string, err error) {
	w.hiding = newHiding(w.Run, w.matcher, w.shared)
	if err := w.hiding.admit(); err != nil || w.Rank != 0 {
		return nil, err
	}
	outputs, err := w.unfinishedOutputs()
	for i, dir := range w.hiding.dirs {
		here := where(outputs, func(path string) bool { return filepath.Dir(path) == dir && exists(path) })
		if files := filepath.Join(dir, w.hiding.name); len(here) > 0 && err == nil && unix.Access(dir, unix.W_OK) == nil {
			err = w.hide(here, files, w.hiding.pass(i))
			notes = append(notes, "keeps the outputs in "+files+" until this launch ends, out of the reach of a lost node's ranks; "+
				"read them there, since their names are links that only the job's nodes can follow")
		}
	}
	return notes, err
}

func (w *watcher) hide(outputs []string, files, pass string) error {
	gate, err := vfs.Abs(gateOf(files))
	do := func(change func(from, to string) error, from, to string) {
		if err = cmp.Or(err, w.checkCurrent()); err == nil {
			err = change(from, to)
		}
	}
	err = cmp.Or(err, os.Mkdir(files, 0o755)) // each file has its own rights
	do(os.Symlink, pass, gate)
	for _, path := range outputs {
		name, link := filepath.Base(path), filepath.Join(files, nextLink)
		do(os.Symlink, filepath.Join(gate, name), link)
		if isLink(path) {
			do(os.Symlink, filepath.Join("..", filepath.Base(gate)+"."+name), filepath.Join(files, name))
		}
		do(os.Rename, path, placeOf(files, name))
		do(os.Rename, link, path)
		w.movedAside = append(w.movedAside, path)
		if left, known := w.rewound[path]; err == nil && known && stampOf(path).Bytes != left {
			err = fmt.Errorf("%w: %s has changed since it was cut", errIntruder, path)
		}
	}
	return cmp.Or(err, vfs.Sync(files), vfs.Sync(filepath.Dir(files)))
}

func gateOf(files string) string { return filepath.Join(filepath.Dir(files), "."+filepath.Base(files)) }

// placeOf returns where a hidden output lies. One that is a link of the user's may be relative, so it stays in its directory.
func placeOf(files, name string) string {
	if isLink(filepath.Join(files, name)) {
		return gateOf(files) + "." + name
	}
	return filepath.Join(files, name)
}

// isHidden reports whether a file lies among the hidden ones of some launch.
func isHidden(path string) bool {
	return strings.HasPrefix(filepath.Base(filepath.Dir(path)), livePrefix)
}

// isOutputsFile is isOutput for a path that leads through no link.
func (m matcher) isOutputsFile(path string) bool {
	return m.isOutput(path) || isHidden(path) && m.isOutput(filepath.Join(path, "../..", filepath.Base(path)))
}

// revealEarlier undoes what a launch of this job has left hidden when it was killed.
func (w *watcher) revealEarlier(shared []string) (notes []string, err error) {
	for _, dir := range w.matcher.outputDirs(func(dir string) bool { return w.Rank == 0 || !slices.Contains(shared, dir) }) {
		err = cmp.Or(walk(dir, func(files string, e fs.DirEntry) bool {
			if !e.IsDir() || !strings.HasPrefix(e.Name(), livePrefix) {
				return false
			}
			entries, _ := os.ReadDir(files) // another user's may be closed
			isOwn := slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return w.matcher.isOutput(filepath.Join(dir, e.Name())) })
			if err = cmp.Or(err, w.checkCurrent()); err == nil && isOwn && checkOwn(files) == nil {
				var note []string
				note, err = reveal(files)
				notes = append(notes, note...)
			}
			return false
		}), err)
	}
	return notes, err
}

// reveal puts each hidden file in the place of its link, whatever the program has renamed that to. Several may do so at once.
func reveal(files string) (notes []string, err error) {
	dir, gate := filepath.Dir(files), gateOf(files)
	entries, err := os.ReadDir(files)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	giveBack := func(link string) {
		target, _ := os.Readlink(link)
		if name := filepath.Base(target); filepath.Base(filepath.Dir(target)) == filepath.Base(gate) {
			to := link
			if filepath.Base(link) == nextLink {
				to = filepath.Join(dir, name)
			}
			failed := os.Rename(placeOf(files, name), to)
			if failed != nil && !errors.Is(failed, fs.ErrNotExist) {
				err = cmp.Or(err, fmt.Errorf("give an output its name back: %w", failed))
			} else if isLink(filepath.Join(files, name)) {
				os.Remove(filepath.Join(files, name))
			}
		}
	}
	giveBack(filepath.Join(files, nextLink))
	for _, e := range entries { // before any copy of its link
		giveBack(filepath.Join(dir, e.Name()))
	}
	unlisted := walk(dir, func(path string, e fs.DirEntry) bool {
		if e.Type() == fs.ModeSymlink {
			giveBack(path)
		}
		return false
	})
	if err = cmp.Or(err, unlisted); err != nil {
		return nil, err
	}
	os.Remove(filepath.Join(files, nextLink))
	if os.Remove(files); !exists(files) {
		os.Remove(gate)
	} else if target, _ := os.Readlink(gate); target != filepath.Base(files) {
		// The program has packed or deleted a link, or moved it to another directory, where it must still lead to the rows.
		_, _ = os.Remove(gate), os.Symlink(filepath.Base(files), gate)
		notes = append(notes, "left "+files+", which has the outputs that the job has packed, deleted or moved away; delete it once no link leads there")
	}
	return notes, vfs.Sync(dir)
}

var errIntruder = errors.New("a rank of a lost node may have written to an output, which the next launch cuts back")

// errDisorder is for records that are out of order. It ends the job, unless a stray rank may have opened an output that has no link yet.
func errDisorder(lostNodes bool, format string, args ...any) error {
	if lostNodes {
		return fmt.Errorf("%w: %s", errIntruder, fmt.Sprintf(format, args...))
	}
	return errcode.New(errcode.Unsafe, format, args...)
}
