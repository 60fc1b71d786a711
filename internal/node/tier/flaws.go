package tier

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"

	"halyard.example/kedge/internal/base/vfs"
	"halyard.example/kedge/internal/format/bundle"
)

// markSuffix makes, of a bundle file's name, that of an empty file which says that damage was found in it.
const markSuffix = ".damaged"

var errMarked = fmt.Errorf("%w: an earlier agent found damage in it", bundle.ErrCorrupt)

// Mark records on the disk whether the file is known to be damaged, so that later agents know.
func (s *Stored) Mark(damaged bool) error {
	s.marking.Lock()
	defer s.marking.Unlock()
	if s.marked == damaged || s.removed {
		return nil
	}
	if damaged {
		f, err := vfs.OpenFile(s.path+markSuffix, os.O_CREATE|os.O_WRONLY, 0o600)
		if err != nil {
			return err
		}
		if err := errors.Join(f.Sync(), f.Close(), vfs.Sync(s.disk.dir)); err != nil {
			return err
		}
	} else if err := vfs.Remove(s.path + markSuffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	s.marked = damaged
	return nil
}

// Probe reads the file's first block from the medium.
func (s *Stored) Probe() error {
	block, free, err := s.disk.Rooms.Scratch(Block)
	if err != nil {
		return err
	}
	defer free()
	f, err := openDirect(s.path, os.O_RDONLY)
	if err != nil {
		return err
	}
	defer f.Close()
	if _, err = f.ReadAt(block, 0); errors.Is(err, io.EOF) {
		err = fmt.Errorf("%w: %s is too short", bundle.ErrCorrupt, s.path)
	}
	return err
}

// badChunks reads the whole file.
func (s *Stored) badChunks() (bad int) {
	for _, ref := range s.Index.Refs() {
		err := s.disk.Rooms.WithTwo(func(room, trial []byte) error {
			p, err := s.Read(ref, room)
			if err != nil {
				return err
			}
			_, err = s.Index.Seal(ref, p, trial)
			return err
		})
		if err != nil {
			bad++
		}
	}
	return bad
}

// settle picks one of the files that Mount has found of a bundle, and says what is wrong with it. There are several if a
// mend was cut short, and only their contents show which is the good one. No file is deleted unless another is whole.
func settle(files []*Stored) (best *Stored, damage error) {
	if best = files[0]; len(files) == 1 {
		if best.marked {
			damage = fmt.Errorf("%s: %w", best.path, errMarked)
		}
		return best, damage
	}
	bad := map[*Stored]int{}
	for _, s := range files {
		bad[s] = s.badChunks()
	}
	slices.SortFunc(files, func(a, b *Stored) int { return cmp.Compare(bad[a], bad[b]) })
	best = files[0]
	for _, s := range files[1:] {
		if s.Damaged.Store(true); bad[best] == 0 {
			_ = s.Remove()
		} else {
			best.twins = append(best.twins, s)
		}
	}
	if bad[best] > 0 {
		damage = fmt.Errorf("%s: %w: %d chunks fail their check", best.path, bundle.ErrCorrupt, bad[best])
	}
	return best, damage
}

// findMarks returns the names of the files that are marked, and deletes the marks of files that have gone.
func (d *Disk) findMarks(entries []fs.DirEntry) map[string]bool {
	marked := map[string]bool{}
	for _, e := range entries {
		name, isMark := strings.CutSuffix(e.Name(), markSuffix)
		if !isMark || !fileName.MatchString(name) {
			continue
		}
		if marked[name] = slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return e.Name() == name }); !marked[name] {
			_ = d.discard(d.dir + "/" + e.Name())
		}
	}
	return marked
}
