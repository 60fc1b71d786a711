package watched

import (
	"maps"
	"slices"

	"golang.org/x/sys/unix"
)

// A slot's directory may hold files that the program never writes, such as its settings. A restore moves aside all that
// the checkpoint lacks, and the program does not make those again when that slot's turn comes. So each set is saved with
// the files of the other slots that are as the launch found them. None of those can be newer than the set.

// standing has the stamps of the files in the slots' directories when the program was started.
type standing map[string]stamps

// stamps are those of a name and of what it leads to. A link to nothing has only the first.
type stamps struct{ own, target stamp }

func stampsOf(path string) stamps {
	var stat unix.Stat_t
	if unix.Lstat(path, &stat) != nil {
		return stamps{}
	}
	return stamps{stamp{stat.Ino, stat.Size, stat.Mtim.Nano()}, stampOf(path)}
}

// standingAmong takes the files that are there at the launch.
func (m matcher) standingAmong(paths []string) standing {
	files := standing{}
	for _, path := range paths {
		if n, _ := m.parse(path); m.naming == bySlot && n.inside && !n.pointer {
			files[path] = stampsOf(path)
		}
	}
	return files
}

// inOtherSlot reports whether a file of a checkpoint is not of the slot that the checkpoint has as its label.
func (m matcher) inOtherSlot(path, label string) bool {
	n, _ := m.parse(path)
	return m.naming == bySlot && n.label != "" && n.label != label
}

// ofOtherSlots returns the unchanged files that go with the set in a slot. It leaves
// out the parts that were heard of for that set, since the program writes those in each turn.
func (w *watcher) ofOtherSlots(label string, heard []string) (files []slice) {
	if len(w.standing) == 0 {
		return nil
	}
	parts := map[string]bool{}
	for _, path := range heard {
		n, _ := w.parse(path)
		parts[n.part] = true
	}
	for _, path := range slices.Sorted(maps.Keys(w.standing)) {
		if n, _ := w.parse(path); n.label == label || parts[n.part] || stampsOf(path) != w.standing[path] {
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
