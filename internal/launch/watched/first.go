package watched

import (
	"cmp"
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/vfs"
)

// firstName is a note of what a directory held when the job first started. It stands in for a checkpoint.
const firstName = ".kedge-first.json"

type firstNote struct {
	Store    string            `json:"store"`
	Output   []string          `json:"output"`   // the patterns
	Inputs   map[string]int64  `json:"inputs"`   // when each restart file was written; 0 for directories
	Pointers map[string][]byte `json:"pointers"` // what each holds
	Links    []string          `json:"links"`    // those of them that are
	Marks    map[string]mark   `json:"lengths"`
}

// firstState says what dir should hold while the job has no checkpoint, and what is in the way of that.
func (w *watcher) firstState(dir string) (first *firstNote, stale []string, err error) {
	path, first := filepath.Join(dir, firstName), new(firstNote)
	text, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, nil, err
	}
	known := json.Unmarshal(text, first) == nil && first.Store == w.Store && slices.Equal(first.Output, w.Output)
	now, err := w.describeFirst(dir)
	if err != nil {
		return nil, nil, err
	} else if known && w.Relaunched {
		stale, err = w.staleSinceFirst(first, now)
		return first, stale, err
	}
	// Between two runs the user may have brought restart files to start from, or replaced an output.
	for output, m := range now.Marks {
		old, existed := first.Marks[output]
		if !known || existed && !old.describes(output) || old.Bytes == m.Bytes {
			continue
		} else if !first.hasFilesOf(now) {
			return nil, nil, errcode.New(errcode.Unsafe, "an earlier run saved nothing, and both the restart files and %s have changed since it began, so it is not "+
				"known where that output should end; delete %s to start from them as they are", output, path)
		}
		now.Marks[output] = old
		if !existed {
			delete(now.Marks, output)
		}
	}
	if text, err = json.Marshal(now); err != nil {
		return nil, nil, err
	}
	return now, nil, cmp.Or(os.WriteFile(path, text, 0o666), vfs.Sync(path))
}

func (first *firstNote) hasFilesOf(now *firstNote) bool {
	for path, modified := range now.Inputs {
		if modified != first.Inputs[path] {
			return false
		}
	}
	return true
}

func (w *watcher) describeFirst(dir string) (*firstNote, error) {
	now := &firstNote{Store: w.Store, Output: w.Output, Inputs: map[string]int64{}, Pointers: map[string][]byte{}, Marks: map[string]mark{}}
	outputs, err := w.ownOutputs()
	for path, bytes := range outputs {
		if err == nil && filepath.Dir(path) == dir {
			now.Marks[path], _, err = markOf(path, bytes)
		}
	}
	return now, cmp.Or(w.survey(dir, func(path string, n name, isDir bool) bool {
		if n.pointer && n.whole {
			pointer, unread := readWhole(path)
			now.Pointers[path], err = []byte(pointer.Text), cmp.Or(err, unread)
			if pointer.isLink() {
				now.Links = append(now.Links, path)
			}
		} else if !isDir {
			now.Inputs[path] = stampOf(path).modifiedNs
		} else if n.key != "" {
			now.Inputs[path] = 0
		}
		return true
	}), err)
}

// staleSinceFirst returns what the failed launches have written.
func (w *watcher) staleSinceFirst(first, now *firstNote) (stale []string, err error) {
	for path, text := range now.Pointers {
		if old, was := first.Pointers[path]; !was || !slices.Equal(old, text) {
			stale = append(stale, path)
		}
	}
	isNew := func(path string) bool {
		_, is := now.Inputs[path]
		_, was := first.Inputs[path]
		return is && !was
	}
	for _, path := range slices.Sorted(maps.Keys(now.Inputs)) {
		if isNew(path) && !isNew(filepath.Dir(path)) {
			stale = append(stale, path)
		} else if !isNew(path) && w.naming.reused() && now.Inputs[path] != first.Inputs[path] {
			return nil, errcode.New(errcode.Unsafe, "the job wrote over %s, which it started from, and failed before a set was saved; check the restart files, and run again to start from them", path)
		}
	}
	return stale, nil
}

func (first *firstNote) putPointersBack() (err error) {
	for path, text := range first.Pointers {
		if _, unfound := os.Lstat(path); !errors.Is(unfound, fs.ErrNotExist) {
			continue
		} else if slices.Contains(first.Links, path) {
			err = cmp.Or(err, os.Symlink(string(text), path))
		} else {
			err = cmp.Or(err, os.WriteFile(path, text, 0o666))
		}
	}
	return err
}
