package watched

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/launch/firststart"
	"halyard.example/kedge/internal/store"
)

// firstNote says what a directory held when the job first started. A file's version is when it was written.
type firstNote struct {
	firststart.Note
	Restart []string `json:"restart"` // the patterns of --watch
	Output  []string `json:"output"`  // and of --output
	Marks   marks    `json:"lengths"`
	// With another --start-from, the outputs are cut by their records.
	StartFrom string `json:"start_from,omitempty"`
	// A job of one node leaves no strays if it starts there again, since its watcher ends them.
	Nodes int    `json:"nodes,omitempty"`
	Host  string `json:"host,omitempty"`
}

// readFirst returns this job's note in dir and its path, or nil and the path for a new one.
func (w *watcher) readFirst(dir string) (*firstNote, string, error) {
	paths, err := notesIn(dir)
	own := filepath.Join(dir, w.firstName())
	for _, path := range paths {
		first := new(firstNote)
		found, unread := firststart.Read(path, first)
		if found && unread == nil && store.SameName(first.Store, w.Store) {
			return first, path, nil
		} else if path == own {
			err = cmp.Or(err, unread)
		}
	}
	return nil, own, err
}

// notesIn lists every job's note, since one store may go by several names. Up to 0.3.0, all jobs used .kedge-first.json.
func notesIn(dir string) (paths []string, err error) {
	err = walk(dir, func(path string, e fs.DirEntry) bool {
		if is, _ := filepath.Match(".kedge-first*.json", e.Name()); is {
			paths = append(paths, path)
		}
		return false
	})
	return paths, err
}

// takeStock compares the directories with their notes.
func (w *watcher) takeStock(shared []string) (r report, err error) {
	w.takeCare(shared)
	for _, dir := range w.lister.own {
		before, _, err := w.readFirst(dir)
		if err != nil {
			return r, err
		} else if before == nil {
			continue
		}
		if nowNs, unwritten := clockAt(w.sign(dir)); unwritten == nil {
			w.Turn = w.Turn.ByClockAt(time.Unix(0, nowNs))
		}
		now, versions, err := w.describeFirst(dir)
		if err != nil {
			return r, err
		} else if brought := w.changes(before, now, versions).Brought; len(brought) > 0 {
			r.Brought = brought[0]
		}
	}
	return r, nil
}

// changes leaves out those that a label in --start-from has settled.
func (w *watcher) changes(before, now *firstNote, versions map[string]int64) firststart.Changes {
	keyOf := func(path string) string { n, _ := w.matcher.parse(path); return n.key }
	before.Partial = !slices.Equal(sorted(before.Restart), sorted(now.Restart))
	c := before.Compare(versions, w.Turn, keyOf)
	if w.StartFrom != noInput && w.matcher.naming != byRename && before.Launcher != w.Turn.Launcher {
		c.Unknown = nil
		c.Written = where(c.Written, func(path string) bool { return keyOf(path) > w.matcher.naming.key(w.StartFrom) })
	}
	return c
}

// firstState says what dir's outputs should hold while the job has no checkpoint, and which restart files are not its input.
func (w *watcher) firstState(dir string) (marks map[string]mark, stale []string, err error) {
	before, path, err := w.readFirst(dir)
	if err != nil {
		return nil, nil, err
	}
	first, versions, err := w.describeFirst(dir)
	present := maps.Clone(first.Marks)
	if err == nil && before != nil {
		stale, err = w.takeBack(before, first, versions, path)
	}
	if err != nil {
		return nil, nil, err
	}
	marks = maps.Clone(first.Marks)
	for _, output := range w.begunAnew {
		if m, isHere := present[output]; isHere {
			marks[output] = m // it is cut by its records instead
		}
	}
	first.Note = firststart.Begin(w.Store, w.Turn, versions)
	first.BeganNs, first.Nodes = time.Now().UnixNano(), w.Size
	first.Strays = before != nil && !before.Ended && (before.Strays || before.Nodes != 1 || w.Size != 1 || before.Host != first.Host)
	return marks, stale, w.keepFirst(dir, first, path)
}

// takeBack takes what earlier launches wrote out of now and versions, and returns its paths.
// Between two runs the user may have brought restart files to start from, or replaced an output.
func (w *watcher) takeBack(before, now *firstNote, versions map[string]int64, notePath string) (stale []string, err error) {
	refuse := func(format string, args ...any) error {
		return errcode.New(errcode.Unsafe, "%s; check the restart files and outputs, and delete %s to start from them as they are", fmt.Sprintf(format, args...), notePath)
	}
	c := w.changes(before, now, versions)
	stale = c.Written
	// An input whose name no later set takes stays, whoever has changed it.
	c.Unknown = slices.DeleteFunc(c.Unknown, func(path string) bool {
		_, input := before.Inputs[firststart.Key(path)]
		return input && w.matcher.naming != byRename
	})
	maps.DeleteFunc(versions, func(path string, _ int64) bool {
		for ; path != filepath.Dir(path); path = filepath.Dir(path) {
			if _, found := slices.BinarySearch(c.Written, path); found {
				return true
			}
		}
		return false
	})
	switch bare := !slices.ContainsFunc(slices.Collect(maps.Values(versions)), func(v int64) bool { return v != 0 }); {
	case len(c.Unknown) > 0 && w.matcher.naming != byRename:
		return nil, errStart("a launch that did not finish may have written %s; if it is your input, name its set with --start-from, "+
			"or else move it away", c.Unknown[0])
	case len(c.Unknown) > 0:
		return nil, refuse("the job has no checkpoint, and a launch that did not finish may have written %s", c.Unknown[0])
	case len(c.Overwritten) > 0 && w.matcher.naming == byRename:
		return nil, refuse("the job wrote over %s, which it started from, and failed before a set was saved", c.Overwritten[0])
	case len(c.Gone) > 0 && len(stale) > 0 && bare:
		return nil, refuse("the job has no checkpoint, and %s, which it started from, is gone", c.Gone[0])
	}
	hasNewInput := w.StartFrom != before.StartFrom || w.brought != ""
	if cutByRecords := w.StartFrom != noInput && hasNewInput; cutByRecords || !slices.Equal(before.Output, now.Output) {
		return stale, nil
	}
	for output, old := range before.Marks {
		byJob := !exists(output) || before.WriterOf(output, w.Turn) == firststart.Job
		if old.Bytes > 0 && w.brought == "" && byJob && !old.describes(output) && w.spares.have(output, old) {
			now.Marks[output] = old
		}
	}
	for output, m := range now.Marks {
		old, existed := before.Marks[output]
		replaced := existed && old.Bytes > 0 && old != m && !old.describes(output)
		if replaced && w.brought == "" && before.WriterOf(output, w.Turn) == firststart.Job {
			now.Marks[output], w.begunAnew = old, append(w.begunAnew, output)
		} else if replaced || old.Bytes == m.Bytes && (existed || before.WriterOf(output, w.Turn) != firststart.Job) {
			continue
		} else if w.brought != "" {
			return nil, refuse("an earlier run saved nothing, and both %s and %s have changed since it began, so it is not known where that output should end", w.brought, output)
		} else if now.Marks[output] = old; !existed {
			delete(now.Marks, output)
		}
	}
	return stale, nil
}

func (w *watcher) describeFirst(dir string) (now *firstNote, versions map[string]int64, err error) {
	now, versions = &firstNote{Restart: w.Restart, Output: w.OutputFiles(), StartFrom: w.StartFrom, Marks: map[string]mark{}}, map[string]int64{}
	now.Host, _ = os.Hostname()
	outputs, err := w.ownOutputs()
	for path, bytes := range outputs {
		if err == nil && filepath.Dir(path) == dir {
			now.Marks[path], _, err = markOf(path, bytes)
		}
	}
	unlisted := w.survey(dir, func(path string, n name, isDir bool) bool {
		if !isDir {
			versions[path] = stampOf(path).ModifiedNs
		} else if n.key != "" {
			versions[path] = 0
		}
		return true
	})
	return now, versions, cmp.Or(unlisted, err)
}

// keepFirst writes the note in place of the one at old, and keeps it alive until the launch ends.
func (w *watcher) keepFirst(dir string, first *firstNote, old string) error {
	text, err := json.Marshal(first)
	if err = cmp.Or(err, w.checkCurrent()); err != nil {
		return err
	}
	files, err := store.Open(dir)
	if err != nil {
		return err
	}
	defer files.Close()
	name := w.firstName()
	if err := files.Put(context.Background(), name, bytes.NewReader(text)); err != nil {
		return err
	} else if filepath.Base(old) != name {
		if err := os.Remove(old); err != nil {
			return err
		}
	}
	keeper, err := firststart.Keep(filepath.Join(dir, name))
	if err == nil {
		w.first = append(w.first, keeper)
	}
	return err
}

// retireFirst deletes the note of a job that has a checkpoint. If that job ever has
// none again, the user has cleared its store, and means to start from the files.
func (w *watcher) retireFirst() {
	w.endFirst(false)
	for _, dir := range where(w.matcher.dirs(), w.cares) {
		if first, path, _ := w.readFirst(dir); first != nil {
			os.Remove(path) // the next launch tries again
		}
	}
}

// leaveFirst ends the notes of a watcher that leaves unbidden. It can speak for only its own node.
func (w *watcher) leaveFirst() { w.endFirst(len(w.first) > 0 && w.programGone() && w.Size == 1) }

// programGone gives a program that was signalled a moment to go from this node.
func (w *watcher) programGone() bool {
	for began := time.Now(); len(w.processes()) > 0; time.Sleep(leaversEvery) {
		if time.Since(began) > closeWait/2 {
			return false
		}
	}
	return true
}

func (w *watcher) endFirst(gone bool) {
	for _, keeper := range w.first {
		keeper.End(gone)
	}
	w.first = nil
}

func (w *watcher) firstName() string {
	return fmt.Sprintf(".kedge-first-%016x.json", xxh3.HashString(w.Store))
}
