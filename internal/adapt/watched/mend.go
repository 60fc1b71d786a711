package watched

import (
	"cmp"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"halyard.example/kedge/client"
	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/vfs"
)

// mender leaves the outputs in one node's care as they were at their marks, with no spare of an earlier launch.
type mender struct {
	node      *watcher
	marks     marks
	notes     []string
	redundant map[string]bool // each earlier spare, and whether its output had all of its bytes before it was cut
	present   []string        // the directories of spares whose outputs were there
}

// restore is told whether an output with no mark was looked for at the set.
func (m *mender) restore(key string, covered func(path string) bool) error {
	w := m.node
	m.redundant, w.trials = map[string]bool{}, trials{w, map[string]restoredOutput{}}
	sizes, err := w.ownOutputs()
	outputs := slices.Concat(slices.Collect(maps.Keys(sizes)), slices.Collect(maps.Keys(m.marks)))
	for _, dir := range where(w.matcher.output.dirs(), w.cares) {
		real, _ := vfs.Real(dir) // the listing has reported one that leads nowhere
		for _, root := range m.node.spares.roots(real) {
			entries, _ := os.ReadDir(root) // there may be none
			for _, e := range entries {
				outputs = append(outputs, filepath.Join(dir, e.Name()))
			}
		}
	}
	for _, output := range where(sorted(outputs), w.matcher.isOutput) {
		if err == nil {
			err = m.mend(output)
		}
	}
	if w.saved != nil && err == nil {
		err = w.trials.note(m.marks, key)
	}
	if err = cmp.Or(err, m.markOthers(key, covered)); err != nil {
		return err
	} else if err := m.say(w.rewind(m.marks)); err != nil {
		return err
	} else if err := m.checkAllBack(); err != nil {
		return err
	} else if err := m.moveEmptyAside(); err != nil {
		return err
	} else if err := m.clear(); err != nil {
		return err
	} else if err := w.trials.begin(key); err != nil {
		return err
	}
	return m.useUpWords()
}

func (m *mender) say(notes []string, err error) error {
	m.notes = append(m.notes, notes...)
	return err
}

// mend puts a spare in the place of an output that lacks its saved rows.
func (m *mender) mend(output string) error {
	refreshName(output) // another node may have packed it
	real, err := realOutput(output)
	if err != nil || inArchive(real) {
		return err
	} else if err := m.node.spares.adoptOld(output, real); err != nil {
		return err
	}
	paths, err := m.node.spares.paths(output)
	if saved := m.marks[output]; err == nil && saved.Bytes > 0 && m.beginsAnew(output, saved) {
		m.marks[output], err = mark{Bytes: client.NoOutput}, m.noteAnew(output, saved)
	} else if err == nil && saved.Bytes > 0 && !saved.describes(output) {
		if i := slices.IndexFunc(paths, saved.describes); i >= 0 {
			err = m.putBack(paths[i], output, real)
			paths = slices.Delete(paths, i, i+1)
		}
	}
	for _, path := range paths {
		if m.node.endings.keeps(output, path) {
			continue
		}
		whole, _, unread := markOf(path, stampOf(path).Bytes)
		m.redundant[path] = unread == nil && (whole.Bytes == 0 || whole.describes(output))
	}
	if exists(output) {
		m.present = append(m.present, m.node.spares.dirs(output)...)
	}
	return err
}

func (m *mender) putBack(path, output, real string) error {
	w := m.node
	if err := cmp.Or(m.say(w.moveAside(map[string][]string{"": where([]string{real}, exists)})), w.checkCurrent()); err != nil {
		return err
	}
	w.movedAside = append(w.movedAside, output)
	return m.say([]string{"put back the saved rows of " + output + ", which had been emptied, replaced or moved away"}, m.moveAcross(path, real))
}

// moveAcross renames a spare, or else copies it to its output's file system.
func (m *mender) moveAcross(path, real string) error {
	if err := os.Rename(path, real); !errors.Is(err, unix.EXDEV) {
		return err
	}
	whole, _, err := markOf(path, stampOf(path).Bytes)
	copied := &spare{path: m.node.unfinished(real)}
	defer os.Remove(copied.path)
	if err == nil {
		err = copied.fill(path, whole)
	}
	if err == nil {
		err = os.Rename(copied.path, real)
	}
	if err = cmp.Or(err, vfs.Sync(filepath.Dir(real))); err != nil {
		return err
	}
	return os.Remove(path)
}

// moveEmptyAside takes the empty outputs that did not exist at the set, which a rewind leaves. A program may insist on a new file.
func (m *mender) moveEmptyAside() error {
	w, empty := m.node, []string{}
	for path, at := range m.marks {
		if at.Bytes == client.NoOutput && w.matcher.isOutput(path) && exists(path) && stampOf(path).Bytes == 0 && !isLink(path) && (!w.AfterFinish || !w.UsersTurn) {
			empty = append(empty, path)
		}
	}
	return m.say(w.moveAside(map[string][]string{"": empty}))
}

// clear follows the rewind, which has kept all that it cut. An output that was gone keeps its empty directory.
func (m *mender) clear() (err error) {
	for path, redundant := range m.redundant {
		if err = cmp.Or(err, m.node.checkCurrent()); err == nil && redundant {
			err = os.Remove(path)
		} else if err == nil {
			err = m.say(putSpareAside(path))
		}
	}
	for _, dir := range m.present {
		removeIfEmpty(dir)
	}
	return err
}

// markOthers adds a mark for each output that has none. It did not exist at the set, if it was looked for then.
// Otherwise its records say where to cut.
func (m *mender) markOthers(key string, covered func(path string) bool) error {
	present, err := m.node.ownOutputs()
	for path := range present {
		if _, known := m.marks[path]; known || err != nil {
			continue
		} else if covered(path) {
			m.marks[path] = mark{Bytes: client.NoOutput}
			continue
		}
		offset, label, unread := fileOf(m.node.matcher, path).laterRecord(key)
		if err = unread; label != "" && len(m.node.matcher.naming.key(label)) != len(key) {
			err = errcode.New(errcode.Invalid, "%s has a record with the label %s, which is of another kind than the sets'; correct its mark", path, label)
		} else if label != "" {
			m.marks[path], _, err = markOf(path, offset)
		}
	}
	return err
}
