package watched

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"slices"

	"halyard.example/kedge/client"
	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/vfs"
	"halyard.example/kedge/internal/launch/firststart"
)

// Whether an output can be brought back to a length is the client library's to judge.

// mark is what an output held at a set.
type mark client.OutputMark

// UnmarshalJSON also takes a bare length, which is what the first version stored.
func (m *mark) UnmarshalJSON(text []byte) error {
	if json.Unmarshal(text, &m.Bytes) == nil {
		return nil
	}
	return json.Unmarshal(text, (*client.OutputMark)(m))
}

// marks has the outputs' marks by their names, which may be any bytes.
type marks map[string]mark

// MarshalJSON quotes the names that are not UTF-8.
func (all marks) MarshalJSON() ([]byte, error) {
	keyed := map[string]mark{}
	for path, m := range all {
		keyed[firststart.Key(path)] = m
	}
	return json.Marshal(keyed)
}

// UnmarshalJSON undoes that.
func (all *marks) UnmarshalJSON(text []byte) error {
	var keyed map[string]mark
	err := json.Unmarshal(text, &keyed)
	*all = marks{}
	for key, m := range keyed {
		(*all)[firststart.PathOf(key)] = m
	}
	return err
}

// markOf marks any file, even one that could not be cut.
func markOf(path string, bytes int64) (m mark, uncuttable, err error) {
	marked, err := client.MarkOutput(path, bytes)
	if errors.Is(err, client.ErrInvalid) {
		return mark(marked), errcode.New(errcode.Invalid, "%w", err), nil
	}
	return mark(marked), nil, err
}

// describes reports whether a file still begins as it did.
func (m mark) describes(path string) bool {
	now, _, err := markOf(path, m.Bytes)
	return err == nil && now.Bytes == m.Bytes && (now.Sum == m.Sum || m.Sum == 0)
}

// listOutputs returns the outputs in the wanted directories.
func listOutputs(m matcher, wanted func(dir string) bool) (paths []string, err error) {
	for _, dir := range where(m.output.dirs(), wanted) {
		err = cmp.Or(err, walk(dir, func(path string, e fs.DirEntry) bool {
			if !e.IsDir() && m.isOutput(path) {
				paths = append(paths, path)
			}
			return false
		}))
	}
	return paths, err
}

// ownOutputs returns the sizes of the outputs in this node's care.
func (w *watcher) ownOutputs() (sizes map[string]int64, err error) {
	paths, err := listOutputs(w.matcher, w.cares)
	sizes = map[string]int64{}
	for _, path := range paths {
		refreshName(path)
		refresh(path)
		sizes[path] = stampOf(path).Bytes
	}
	return sizes, err
}

// syncOutputs syncs those that this node's processes have open, and the others in its care. The kernel drops
// what it could not write and says so only once, so after a failure the launch must not go on.
func (w *watcher) syncOutputs() error {
	if len(w.matcher.output) == 0 {
		return nil
	}
	own, err := w.ownOutputs()
	isOutput := func(path string) bool { return w.matcher.isOutput(unhidden(path)) }
	for _, path := range sorted(slices.AppendSeq(openForWriting(w.processes(), w.matcher.dirs(), isOutput), maps.Keys(own))) {
		if err := vfs.Sync(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("some of an output may be lost, so the job must go back to its checkpoint: %w", err)
		}
	}
	return err
}

// markOutputs also refuses a file whose earlier bytes have changed since the last set.
func (w *watcher) markOutputs(lengths map[string]int64) (against string, err error) {
	marks, stamps, recounts := map[string]mark{}, map[string]stamp{}, map[string]recount{}
	forNew, forOld := int64(math.MaxInt64), int64(summedPerSet)
	for path, bytes := range lengths {
		old, known := w.marks[path]
		stamps[path] = stampOf(path)
		if known && old.Bytes == bytes && stamps[path] == w.marked[path] {
			marks[path], recounts[path] = old.further(path, &forNew), w.recounts[path]
			continue
		}
		now, uncuttable, unread := markOf(path, bytes)
		switch known = known && stamps[path].Inode == w.marked[path].Inode; {
		case unread != nil:
			return unread.Error(), nil //nolint:nilerr // it may have been moved away just now
		case now.Bytes != bytes:
			return path + " has gone", nil
		case known && uncuttable != nil && old.Bytes != bytes:
			return "", uncuttable
		case known && !old.describes(path):
			return "", errRewritten(path)
		case known && old.Bytes <= bytes:
			r := w.recounts[path]
			if now.Summed, now.Chain, err = r.carry(path, old, &forOld); err != nil {
				return "", err
			}
			recounts[path] = r
		}
		marks[path] = now.further(path, &forNew)
	}
	for path, m := range marks {
		if m.Bytes-m.Summed >= client.SummedBlock {
			return path + " could not be read to its end", nil
		}
	}
	w.marks, w.marked, w.recounts = marks, stamps, recounts
	return "", nil
}

// rewind brings the outputs back to their marks.
func (w *watcher) rewind(all marks) (notes []string, err error) {
	for _, path := range slices.Sorted(maps.Keys(all)) {
		m := all[path]
		if err != nil || !w.matcher.isOutput(path) {
			continue
		}
		if err = w.checkCurrent(); err != nil {
			break
		}
		var note string
		before := stampOf(path)
		if note, err = client.RewindOutput(path, client.OutputMark(m)); note != "" {
			notes = append(notes, note)
		}
		now := stampOf(path)
		if w.rewound[path] = now.Bytes; now.Inode != before.Inode {
			w.movedAside = append(w.movedAside, path)
		}
	}
	if errors.Is(err, client.ErrMismatch) {
		err = errcode.New(errcode.Mismatch, "%w. To begin an output anew, also make the file NAME%s", err, anewSuffix)
	}
	return notes, err
}
