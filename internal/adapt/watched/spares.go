package watched

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/rights"
	"halyard.example/kedge/internal/base/vfs"
)

// A program that resumes may empty an output as it opens it, or go on with another record than the restore cut first.
// So each restored output is on trial until the launch's first save, and its saved rows have a spare copy meanwhile.

// trials has the outputs in one node's care that are still on trial.
type trials struct {
	node     *watcher
	restored map[string]restoredOutput
}

// restoredOutput is such an output.
type restoredOutput struct {
	mark
	real    string   // the file, with no links
	first   string   // the label of the first record that was cut
	further []string // the keys of those after it
	bare    bool     // its saved bytes have no record, so it may have been made after the set, and be made again
	held    *os.File // so that no new file gets its inode's number
}

// spareOf returns the name of the spare copy of an output that is no link.
func spareOf(real string) string {
	return filepath.Join(filepath.Dir(real), fmt.Sprintf(".kedge-spare-%08x-%.50s", uint32(xxh3.HashString(filepath.Base(real))), filepath.Base(real)))
}

// mendOutputs puts a spare copy in the place of each output that an earlier launch has spoilt, and notes the records that are about to be cut.
func (t *trials) mendOutputs(all marks, key string) (notes []string, err error) {
	const remembered = 1 << 12
	t.restored = map[string]restoredOutput{}
	for path, m := range all {
		if m.Bytes < 0 || !t.node.matcher.isOutput(path) {
			continue
		}
		o := restoredOutput{mark: m}
		if o.real, err = vfs.Real(path); err != nil {
			return notes, err
		} else if err := t.node.rotations.makeSpare(path, spareOf(o.real), m); err != nil {
			return notes, err
		}
		if m.describes(spareOf(o.real)) && !m.describes(path) {
			spoilt := where([]string{o.real}, exists)
			moved, err := t.node.moveAside(map[string][]string{"": spoilt})
			if err = cmp.Or(err, t.node.checkCurrent()); err != nil {
				return notes, err
			} else if err := os.Rename(spareOf(o.real), o.real); err != nil {
				return notes, err
			}
			notes = append(append(notes, moved...), "put back the saved rows of "+path+", which an earlier launch did not keep")
		}
		if from, is := t.repeated(path, m.Bytes, key); is && m.describes(path) {
			if o.mark, _, err = markOf(path, from); err != nil {
				return notes, err
			}
			all[path] = o.mark
		}
		// The rewind reports a file that cannot be read.
		firstRecord, _ := t.node.eachRecord(path, 0, func(string, string) bool { return false })
		o.bare = m.Bytes > 0 && firstRecord >= m.Bytes
		_, _ = t.node.eachRecord(path, m.Bytes, func(found, label string) bool {
			if found > key && o.first == "" {
				o.first = label
			} else if found > max(key, t.node.matcher.naming.key(o.first)) && !slices.Contains(o.further[max(len(o.further)-1, 0):], found) {
				o.further = append(o.further, found)
			}
			return len(o.further) < remembered
		})
		t.restored[path] = o
	}
	return notes, nil
}

// repeated reports whether the record that ends at a mark has the set's time, and comes again straight after it. A launch has then
// shown that it is of a later step, whose time is rounded. It returns where that record begins.
func (t *trials) repeated(path string, end int64, key string) (from int64, is bool) {
	const longest = 1 << 20
	f, _, err := open(path)
	if err != nil {
		return 0, false
	}
	defer f.Close()
	m := t.node.matcher
	_, err = m.output[m.outputOf(path)].scan(io.NewSectionReader(f, 0, end), max(end-longest, 0), func(offset int64, label, _ string) bool {
		from, is = offset, m.naming == byTime && m.naming.key(label) == key
		return true
	})
	if err != nil || !is {
		return 0, false
	}
	both := make([]byte, 2*(end-from))
	_, err = f.ReadAt(both, from)
	return from, err == nil && bytes.Equal(both[:end-from], both[end-from:])
}

// keepSpares follows the rewind. From then on, the launch's marks go on from the checkpoint's.
func (t *trials) keepSpares() (notes []string, err error) {
	t.node.marks, t.node.marked = map[string]mark{}, map[string]stamp{}
	for _, path := range slices.Sorted(maps.Keys(t.restored)) {
		o := t.restored[path]
		if o.Bytes == 0 {
			continue
		} else if !o.describes(path) {
			notes = append(notes, fmt.Sprintf("found the output %s moved away, so it begins anew without the %d bytes that the checkpoint counts", path, o.Bytes))
			delete(t.restored, path)
			continue
		}
		if o.held, err = os.OpenFile(o.real, unix.O_PATH, 0); err != nil {
			return notes, err
		}
		t.restored[path], t.node.marks[path], t.node.marked[path] = o, o.mark, stampOf(path)
		if unix.Access(filepath.Dir(o.real), unix.W_OK) != nil {
			continue // it is in an archive
		} else if err := copyRows(t.node, o.real, spareOf(o.real), o.Bytes); err != nil {
			return notes, fmt.Errorf("keep a copy of the saved rows of %s: %w; make room for %d bytes beside it", path, err, o.Bytes)
		}
	}
	return notes, nil
}

// copyRows copies the first bytes of an output, with its rights.
func copyRows(w *watcher, output, copied string, length int64) error {
	from, info, err := open(output)
	if err != nil {
		return err
	}
	defer from.Close()
	holders, err := rights.Of(output, info)
	if err != nil {
		return err
	}
	root, err := os.OpenRoot(filepath.Dir(copied))
	if err != nil {
		return err
	}
	defer root.Close()
	spare := filepath.Base(copied)
	to, err := rights.Create(root, w.unfinished(spare))
	if err != nil {
		return err
	}
	_, err = io.CopyN(to, from, length)
	if err = cmp.Or(err, rights.Grant(root, w.unfinished(spare), info.Mode(), holders), to.Sync(), to.Close(), w.checkCurrent()); err != nil {
		return errors.Join(err, root.Remove(w.unfinished(spare)))
	}
	return cmp.Or(root.Rename(w.unfinished(spare), spare), vfs.Sync(root.Name()))
}

// judgeRestored ends the trial of the outputs that pass it. One that has no new record yet may still be opened, so its trial goes on.
func (t *trials) judgeRestored() (notes []string, err error) {
	for _, path := range slices.Sorted(maps.Keys(t.restored)) {
		o := t.restored[path]
		if refresh(path); o.Bytes > 0 && stampOf(path) == t.node.marked[path] {
			continue
		} else if o.bare && !o.describes(path) {
			delete(t.node.marks, path)
			continue
		} else if o.Bytes > 0 && !o.describes(path) {
			if stampOf(path).Inode == t.node.marked[path].Inode {
				return nil, errcode.New(errcode.Unsafe, "the program did not keep the saved rows of %s when it resumed, and the next launch puts them back; "+
					"have it append to that file, or leave it out of --output", path)
			}
			moved, err := t.node.moveAside(map[string][]string{"": where([]string{spareOf(o.real)}, exists)})
			if err != nil {
				return nil, err
			}
			notes = append(append(notes, "found that the job has moved or replaced "+path+", and kept a copy of its saved rows"), moved...)
			o.held.Close()
			delete(t.node.marks, path)
			delete(t.restored, path)
			continue
		}
		if _, is := t.repeated(path, o.Bytes, t.node.lister.start); is {
			return nil, fmt.Errorf("the program has written the last saved record of %s again, so the next launch cuts that too; print its time with more digits", path)
		}
		_, label, err := t.node.laterRecord(path, t.node.lister.start, o.Bytes)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		} else if slices.Contains(o.further, t.node.matcher.naming.key(label)) {
			return nil, errDisorder(t.node.LostNodes, "the restore cut %s at its record of %s, but the program went on with that of %s, and the rows between are now only in a cut; "+
				"have the mark match a label in the sets' units, or run again if you have made it write less often", path, o.first, label)
		} else if label != "" {
			o.held.Close()
			delete(t.restored, path)
		}
	}
	return notes, nil
}

// keepRemade follows a save. It ends the trials of the outputs that the program has made again.
func (t *trials) keepRemade() (notes []string, err error) {
	var spares []string
	for path, o := range t.restored {
		if o.bare && !o.describes(path) {
			spares, notes = append(spares, spareOf(o.real)), append(notes, "found that the job has made "+path+" again, and kept a copy of its saved lines")
			o.held.Close()
			delete(t.restored, path)
		}
	}
	moved, err := t.node.moveAside(map[string][]string{"": where(spares, exists)})
	return append(notes, moved...), err
}

// dropSpares deletes the copies that the program, which has exited, has left no need for.
func (t *trials) dropSpares() {
	for path, o := range t.restored {
		if o.describes(path) {
			os.Remove(spareOf(o.real))
			o.held.Close()
			delete(t.restored, path)
		}
	}
}
