package watched

import (
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"unicode"

	"golang.org/x/sys/unix"
)

// A program never writes some of the files that the patterns match: the settings in a slot's directory, or the pointer of a
// component that has no state. A restore moves aside all such files that the checkpoint lacks, and nothing makes them again.
// So each set is saved with those that are as the launch found them, unless they could lead the program to another set.

// standing says how the pointers and the files in the slots' directories were when the program was started.
type standing map[string]edition

// edition changes when a file or a link does.
type edition struct {
	own, target stamp  // a link to nothing has no target, and a pointer's is not saved
	text        string // a pointer's
}

func editionOf(path string, isPointer bool) edition {
	var stat unix.Stat_t
	if unix.Lstat(path, &stat) != nil {
		return edition{}
	}
	own := stamp{stat.Ino, stat.Size, stat.Mtim.Nano()}
	if isPointer {
		pointer, _ := readWhole(path) // one that cannot be read is not saved
		return edition{own: own, text: pointer.Text}
	}
	return edition{own: own, target: stampOf(path)}
}

// standingAmong takes the files that are there at the launch. A slot's file that is in no such
// directory is left out: it may be an input that the program would read in place of the set.
// So is a pointer that names a set: its writer may be late, or may have been an earlier run.
func (m matcher) standingAmong(paths []string) standing {
	files, labels := standing{}, sync.OnceValue(m.labelsThere)
	for _, path := range paths {
		if n, _ := m.parse(path); n.pointer || m.naming == bySlot && n.inside {
			if e := editionOf(path, n.pointer); e.text == "" || !m.namesASet(e.text, labels()) {
				files[path] = e
			}
		}
	}
	return files
}

// labelsThere returns those of the sets that this node sees.
func (m matcher) labelsThere() (labels []string) {
	for _, dir := range m.dirs() {
		// The lister reports a directory that cannot be read.
		_ = walk(dir, func(path string, _ fs.DirEntry) bool {
			n, ok := m.parse(path)
			if n.label != "" {
				labels = append(labels, n.label)
			}
			return ok && !n.whole && n.label == ""
		})
	}
	return sorted(labels)
}

// namesASet reports whether a text has a name that a pattern takes a label from, or one of some labels.
func (m matcher) namesASet(text string, labels []string) bool {
	words := strings.FieldsFunc(text, func(r rune) bool { return unicode.IsSpace(r) || strings.ContainsRune(`/=,'"`, r) })
	for _, p := range m.restart {
		for _, element := range p.elements {
			if element.SubexpIndex("label") >= 0 && slices.ContainsFunc(words, element.MatchString) {
				return true
			}
		}
	}
	return slices.ContainsFunc(labels, func(label string) bool { return len(m.naming.mentions(text, label)) > 0 })
}

// inOtherSlot reports whether a file of a checkpoint is not of the slot that the checkpoint has as its label.
func (m matcher) inOtherSlot(path, label string) bool {
	n, _ := m.parse(path)
	return m.naming == bySlot && n.label != "" && n.label != label
}

// changedAmong returns the paths of the files that are not as the launch found them.
func (w *watcher) changedAmong(files []slice) (paths []string) {
	for _, f := range files {
		if editionOf(f.Path, false) != w.standing[f.Path] {
			paths = append(paths, f.Path)
		}
	}
	return paths
}

// stillStanding returns the unchanged files that go with the set with a key, and are not in its own directories.
// It leaves out the parts that were written for that set, since the program writes those in each turn.
// Their names may have the step, so numbers do not count.
func (w *watcher) stillStanding(key string, written []string) (files []slice) {
	if len(w.standing) == 0 {
		return nil
	}
	parts := map[string]bool{}
	for _, path := range written {
		n, _ := w.parse(path)
		parts[shapeOf(n.part)] = true
	}
	for _, path := range slices.Sorted(maps.Keys(w.standing)) {
		n, _ := w.parse(path)
		if n.key == key || !n.pointer && parts[shapeOf(n.part)] || editionOf(path, n.pointer) != w.standing[path] {
			continue
		}
		describe := w.examine
		// A link stays a link, since every slot may have one to the same large file.
		if info, err := os.Lstat(path); n.pointer || err == nil && info.Mode().Type() == fs.ModeSymlink {
			describe = readWhole
		}
		// As in the set's own slot, a pipe or a file that cannot be read is left out.
		if f, unfit := describe(path); unfit == nil {
			f.Unheard = true
			files = append(files, f)
		}
	}
	return files
}
