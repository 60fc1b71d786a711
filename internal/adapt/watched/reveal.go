package watched

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"halyard.example/kedge/internal/base/vfs"
)

// Whoever outlives a launch gives its hidden outputs their names back: `kedge run`, the first and the last watcher, or the next launch.
// Several may do so at once, or late, since each file leaves its hiding place by one rename.

// end shuts this machine out. With reveals, it first gives the names back.
func (h hiding) end(reveals bool) (notes []string) {
	for i, dir := range h.dirs {
		if reveals {
			note, err := reveal(filepath.Join(dir, h.name))
			if notes = append(notes, note...); err != nil {
				notes = append(notes, err.Error()+"; the next launch tries again")
			}
		}
		os.Remove(h.pass(i)) // it leads nowhere by now
	}
	return notes
}

// leave is end for a watcher, whose process waits for it. The first node may be lost together with `kedge run`.
func (h hiding) leave(w *watcher) {
	w.signing <- struct{}{}
	h.end(w.Rank == 0 || w.Rank == w.Size-1)
	<-w.signing
}

// endInTime is end for `kedge run`, which does not wait for a file system that hangs.
func (h hiding) endInTime(say func(text string)) {
	ended := make(chan []string, 1)
	go func() { ended <- h.end(true) }()
	select {
	case notes := <-ended:
		for _, note := range notes {
			say(note)
		}
	case <-time.After(noteWait):
	}
}

// revealEarlier undoes what a launch of this job has left hidden when all of it was killed.
func revealEarlier(w *watcher, shared []string) (notes []string, err error) {
	for _, dir := range where(w.matcher.output.dirs(), func(dir string) bool { return w.Rank == 0 || !slices.Contains(shared, dir) }) {
		unlisted := walk(dir, func(files string, e fs.DirEntry) bool {
			if !e.IsDir() || !strings.HasPrefix(e.Name(), livePrefix) || checkOwn(files) != nil {
				return false
			}
			entries, _ := os.ReadDir(files) // it may have gone just now
			isOwn := slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return w.matcher.isOutput(filepath.Join(dir, e.Name())) })
			if err = cmp.Or(err, w.checkCurrent()); err == nil && isOwn {
				var note []string
				note, err = reveal(files)
				notes = append(notes, note...)
			}
			return false
		})
		err = cmp.Or(err, unlisted)
	}
	return notes, err
}

// reveal puts each hidden file in the place of its link, whatever the program has renamed that to.
func reveal(files string) (notes []string, err error) {
	dir, gate := filepath.Dir(files), gateOf(files)
	entries, err := os.ReadDir(files)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, e := range entries {
		if _, unmoved := os.Lstat(placeOf(files, e.Name())); unmoved == nil {
			_ = os.Rename(filepath.Join(files, waitingLinks, e.Name()), filepath.Join(dir, e.Name())) // it has usually gone there
		}
	}
	unremoved := os.RemoveAll(filepath.Join(files, waitingLinks))
	links, unlisted := linksThrough(gate)
	err = cmp.Or(err, unremoved, unlisted)
	for name, link := range links {
		if failed := os.Rename(placeOf(files, name), link); !errors.Is(failed, fs.ErrNotExist) {
			err = cmp.Or(err, failed)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("give the outputs in %s their names back: %w", files, err)
	}
	for _, e := range entries {
		if path := filepath.Join(files, e.Name()); isLink(path) && !isLink(placeOf(files, e.Name())) {
			os.Remove(path) // it led to a link of the user's
		}
	}
	if os.Remove(files); !exists(files) {
		os.Remove(gate)
	} else if target, _ := os.Readlink(gate); target != filepath.Base(files) {
		// The program has packed or deleted a link, or moved it to another directory, where it must still lead to the rows.
		_, _ = os.Remove(gate), os.Symlink(filepath.Base(files), gate)
		notes = append(notes, "left "+files+", which has the outputs that the job has packed, deleted or moved away; delete it once no link leads there")
	}
	return notes, vfs.Sync(dir)
}

// linksThrough returns the link to each hidden file, by that file's name. Of several, it takes the one that has that name.
func linksThrough(gate string) (links map[string]string, err error) {
	links = map[string]string{}
	return links, walk(filepath.Dir(gate), func(path string, e fs.DirEntry) bool {
		if e.Type() != fs.ModeSymlink {
			return false
		}
		refreshName(path) // another node may have put a new link there
		target, _ := os.Readlink(path)
		name := filepath.Base(target)
		if isFirst := links[name] == ""; filepath.Base(filepath.Dir(target)) == filepath.Base(gate) && (isFirst || e.Name() == name) {
			links[name] = path
		}
		return false
	})
}
