package watched

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"golang.org/x/sys/unix"

	"halyard.example/kedge/client"
	"halyard.example/kedge/internal/base/errcode"
)

// Which length an output had at a set is decided here. Whether it can be cut there is the client library's to judge.

// mark is what an output held at a set.
type mark client.OutputMark

// UnmarshalJSON also takes a bare length, which is what the first version stored.
func (m *mark) UnmarshalJSON(text []byte) error {
	if json.Unmarshal(text, &m.Bytes) == nil {
		return nil
	}
	return json.Unmarshal(text, (*client.OutputMark)(m))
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

// ownOutputs returns the sizes of the outputs in this node's care.
func (w *watcher) ownOutputs() (sizes map[string]int64, err error) {
	sizes = map[string]int64{}
	for _, p := range w.output {
		if w.cares(p.dir) {
			err = cmp.Or(err, walk(p.dir, func(path string, e fs.DirEntry) bool {
				if !e.IsDir() && w.isOutput(path) {
					refresh(path)
					sizes[path] = stampOf(path).bytes
				}
				return false
			}))
		}
	}
	return sizes, err
}

// written returns the outputs that this node has written to.
func (o *observer) written() []string {
	o.mu.Lock()
	defer o.mu.Unlock()
	return where(slices.Collect(maps.Keys(o.outputs)), func(path string) bool { return o.outputs[path].mine })
}

func (o *observer) exited() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.finished = true
}

// findWriters looks for processes that hold an output open, and may not have written to it yet.
func (o *observer) findWriters(processes []string) {
	if len(o.output) == 0 {
		return
	}
	o.catchUp()
	o.mu.Lock()
	before := o.now
	o.mu.Unlock()
	held := map[int][]string{}
	for rank, own := range byRank(processes) {
		held[rank] = append(openForWriting(own, o.dirs(), o.isOutput), o.linksOpenForWriting(own)...)
	}
	o.catchUp()
	o.mu.Lock()
	defer o.mu.Unlock()
	for rank, paths := range held {
		o.living[rank] = true
		for _, path := range paths {
			if out := o.outputs[path]; out == nil {
				o.handleOutput(path, unix.IN_OPEN)
			} else if out.current().since <= before {
				out.isHeld()
			}
			o.outputs[path].mine, o.outputs[path].holders[rank] = true, true
		}
	}
}

func (o *observer) extentsAt(key string, flushed bool) map[string]extent {
	paths, extents := where(o.written(), func(path string) bool { return stampOf(path) != stamp{} }), map[string]extent{}
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, path := range paths {
		extents[path] = o.extentAt(path, key, flushed)
	}
	return extents
}

// checkStreams refuses an output that is still in use, and could not be cut back.
func checkStreams(extents map[string]extent) error {
	for path, e := range extents {
		if e.live {
			if _, uncuttable, _ := markOf(path, stampOf(path).bytes); uncuttable != nil {
				return uncuttable
			}
		}
	}
	return nil
}

// markOutputs also refuses a file whose earlier bytes have changed since the last set.
func (w *watcher) markOutputs(lengths map[string]int64) (against string, err error) {
	marks, stamps, recounts := map[string]mark{}, map[string]stamp{}, map[string]recount{}
	forNew, forOld := int64(summedPerSet), int64(summedPerSet)
	for path, bytes := range lengths {
		old, known := w.marks[path]
		stamps[path] = stampOf(path)
		if known && old.Bytes == bytes && stamps[path] == w.marked[path] {
			marks[path], recounts[path] = old.further(path, &forNew), w.recounts[path]
			continue
		}
		now, uncuttable, unread := markOf(path, bytes)
		switch known = known && stamps[path].inode == w.marked[path].inode; {
		case unread != nil:
			return unread.Error(), nil //nolint:nilerr // it may have been moved away just now
		case now.Bytes != bytes:
			return path + " has gone", nil
		case known && uncuttable != nil && old.Bytes != bytes:
			return "", uncuttable
		case known && old.Bytes <= bytes && !old.describes(path):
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
	w.marks, w.marked, w.recounts = marks, stamps, recounts
	return "", nil
}

// rewind brings the outputs in this node's care back to their marks. One with none did not exist, if covered says so.
func (w *watcher) rewind(marks map[string]mark, covered func(path string) bool) (notes []string, err error) {
	present, err := w.ownOutputs()
	for _, path := range sorted(slices.AppendSeq(slices.Collect(maps.Keys(present)), maps.Keys(marks))) {
		m, known := marks[path]
		if err != nil || !w.isOutput(path) || !known && !covered(path) {
			continue
		} else if !known {
			m.Bytes = client.NoOutput
		}
		if err = w.checkCurrent(); err != nil {
			break
		}
		var note string
		if note, err = client.RewindOutput(path, client.OutputMark(m)); note != "" {
			notes = append(notes, note)
		}
	}
	if errors.Is(err, client.ErrMismatch) {
		err = errcode.New(errcode.Mismatch, "%w", err)
	}
	return notes, err
}

// lengths returns those of the outputs in each node's care, at the set that was inspected.
func (s *Session) lengths(inspected []report) (lengths []map[string]int64, against objection) {
	told := map[place][]extent{}
	for i, r := range inspected {
		for path, e := range r.Extents {
			at := place{s.carer(i, path), path}
			told[at] = append(told[at], e)
			if _, listed := inspected[at.node].Outputs[path]; !listed {
				return nil, objection{why: s.Nodes[at.node].Name + " does not see " + path + " yet", passing: true, lasting: true}
			}
		}
	}
	for i, r := range inspected {
		lengths = append(lengths, map[string]int64{})
		for path, size := range r.Outputs {
			initial, existed := s.initial[i][path]
			if !existed {
				initial = client.NoOutput
			}
			bytes, why := agree(told[place{i, path}], initial, size)
			if why != "" {
				// The program's exit may yet show that it was flushed.
				return nil, objection{why: fmt.Sprintf("the length of %s then is not known: %s", path, why), passing: why == buffered || why == elsewhere, lasting: true}
			} else if bytes != client.NoOutput {
				lengths[i][path] = bytes
			}
		}
	}
	return lengths, objection{}
}

// isAssumed reports whether some output's length is only likely. Of the nodes of one machine, only one may see who holds it.
func (s *Session) isAssumed(inspected []report) bool {
	assumed := map[place]bool{}
	for i, r := range inspected {
		for path, e := range r.Extents {
			at := place{s.carer(i, path), path}
			if soFar, told := assumed[at]; e.Doubt == "" && !e.Untouched {
				assumed[at] = e.Assumed && (soFar || !told)
			}
		}
	}
	return slices.Contains(slices.Collect(maps.Values(assumed)), true)
}

// agree joins what the writers' nodes say of an output. Nodes on one machine all hear of the same writes.
func agree(told []extent, initial, size int64) (bytes int64, why doubt) {
	if len(told) == 0 && size != initial {
		return 0, elsewhere
	}
	bytes, known := initial, len(told) == 0
	for _, e := range told {
		if e.Untouched {
			e.Bytes = initial
		}
		switch {
		case e.Doubt == elsewhere || e.Doubt == buffered:
			return 0, e.Doubt
		case e.Replaced && e.Bytes != client.NoOutput:
			return 0, replaced
		case e.Doubt != "":
			why = e.Doubt
		case known && e.Bytes != bytes:
			return 0, "several nodes append to it; give each a file of its own"
		default:
			bytes, known = e.Bytes, true
		}
	}
	if known {
		return bytes, ""
	}
	return 0, why
}
