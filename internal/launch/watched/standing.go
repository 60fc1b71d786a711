package watched

import (
	"maps"
	"slices"

	"golang.org/x/sys/unix"
)

// A program never writes some of the files that the patterns match: the settings in a slot's directory, or the pointer of a
// component that has no state. A restore moves aside all such files that the checkpoint lacks, and nothing makes them again.
// So each set is saved with those that are as the launch found them. None of those can be newer than the set.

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
func (m matcher) standingAmong(paths []string) standing {
	files := standing{}
	for _, path := range paths {
		if n, _ := m.parse(path); n.pointer || m.naming == bySlot && n.inside {
			files[path] = editionOf(path, n.pointer)
		}
	}
	return files
}

// inOtherSlot reports whether a file of a checkpoint is not of the slot that the checkpoint has as its label.
func (m matcher) inOtherSlot(path, label string) bool {
	n, _ := m.parse(path)
	return m.naming == bySlot && n.label != "" && n.label != label
}

// stillStanding returns the unchanged files that go with the set with a key, and are not in its own directories.
// It leaves out the parts that were heard of for that set, since the program writes those in each turn.
func (w *watcher) stillStanding(key string, heard []string) (files []slice) {
	if len(w.standing) == 0 {
		return nil
	}
	parts := map[string]bool{}
	for _, path := range heard {
		n, _ := w.parse(path)
		parts[n.part] = true
	}
	for _, path := range slices.Sorted(maps.Keys(w.standing)) {
		n, _ := w.parse(path)
		if n.key == key || parts[n.part] || editionOf(path, n.pointer) != w.standing[path] {
			continue
		}
		describe := w.examine
		if w.standing[path].target == (stamp{}) {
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
