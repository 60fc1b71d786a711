package watched

import (
	"context"
	"maps"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

// An output may come and go between two listings. The kernel remembers the order in which names did so on its own node,
// so each watcher listens. A set is not saved if it was begun during the life of an output that no watcher has held.

// departures is what one node has heard of the outputs' names.
type departures struct {
	matcher matcher
	events  events
	dirs    map[int]string // by inotify's number

	mu      sync.Mutex
	living  map[string][]string       // the outputs that were begun here, and the keys of the sets since
	left    map[string][]string       // by a set's key: those that have left their names after it
	renamed map[string]string         // the outputs that the launch began with, by their new names
	heard   int                       // how many events there have been, which dates the next two
	made    map[string]int            // the living outputs
	setMade map[string]map[string]int // by key and rank: the last of the files that date a set
	leaving string                    // the output of the last event, if that was the first half of a rename
}

// hearDepartures tells of each new output, so that the watcher can hold it at once.
func hearDepartures(m matcher, begun chan<- struct{}) (d *departures, err error) {
	d = &departures{matcher: m, dirs: map[int]string{}, living: map[string][]string{}, left: map[string][]string{}, renamed: map[string]string{},
		made: map[string]int{}, setMade: map[string]map[string]int{}}
	if d.events, err = newEvents(); err != nil {
		return nil, err
	}
	for _, dir := range m.dirs() {
		number, err := d.events.watch(dir, unix.IN_CREATE|unix.IN_DELETE|unix.IN_MOVE)
		if d.dirs[number] = dir; err != nil {
			d.events.Close()
			return nil, err
		}
	}
	go func() {
		for d.events.await() {
			if d.catchUp() {
				select {
				case begun <- struct{}{}:
				default:
				}
			}
		}
	}()
	return d, nil
}

// catchUp reports whether an output has been begun.
func (d *departures) catchUp() (isBegun bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.events.drain(func(number int, mask uint32, name string) {
		path, source := filepath.Join(d.dirs[number], name), d.leaving
		isOutput, hasCome := d.matcher.isOutput(path), mask&(unix.IN_CREATE|unix.IN_MOVED_TO) != 0
		_, isNew := d.living[path]
		if d.leaving = ""; isOutput && !isNew && mask&unix.IN_MOVED_FROM != 0 {
			d.leaving = path
		} else if source != "" && mask&unix.IN_MOVED_TO != 0 {
			d.renamed[path] = source
		}
		if d.heard++; !hasCome {
			for _, key := range d.living[path] {
				d.left[key] = append(d.left[key], path)
			}
			delete(d.living, path)
			delete(d.made, path)
			delete(d.renamed, path)
		} else if isOutput {
			d.living[path], d.made[path], isBegun = nil, d.heard, true
		} else if n, _ := d.matcher.parse(path); n.key != "" {
			d.noteSet(n, d.matcher.datesSet(path))
		}
	})
	return isBegun
}

func (d *departures) noteSet(n name, datesSet bool) {
	if d.setMade[n.key] == nil {
		d.setMade[n.key] = map[string]int{}
	}
	if datesSet {
		d.setMade[n.key][n.rank] = d.heard
	}
	for output, keys := range d.living {
		if !slices.Contains(keys, n.key) {
			d.living[output] = append(keys, n.key)
		}
	}
}

// since returns the outputs that a set has outlived, and all that have been renamed. A node that cannot listen has heard of none.
func (d *departures) since(key string) (left []string, renamed map[string]string) {
	if d == nil {
		return nil, nil
	}
	d.catchUp()
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Clone(d.left[key]), maps.Clone(d.renamed)
}

func (d *departures) close() {
	if d != nil {
		d.events.Close()
	}
}

// release forgets the sets up to a key.
func (d *departures) release(floor string) {
	if d == nil {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	maps.DeleteFunc(d.left, func(key string, _ []string) bool { return key <= floor })
	maps.DeleteFunc(d.setMade, func(key string, _ map[string]int) bool { return key <= floor })
	for output, keys := range d.living {
		d.living[output] = where(keys, func(key string) bool { return key > floor })
	}
}

// reinspect describes a set again, and has the outputs marked. The program cannot be asked to write a lost file's rows again once it has ended.
func (s *Session) reinspect(ctx context.Context, c set, lengths []map[string]int64) (files [][]slice, against objection, err error) {
	reports, err := s.ask(ctx, func(i int) order { return order{Verb: reinspect, Key: c.key, Lengths: lengths[i]} })
	against, s.packed, s.later = s.objections(reports), nil, nil
	for node, r := range reports {
		s.packed = append(s.packed, where(r.Packed, func(output string) bool { return !slices.Contains(s.packed, output) })...)
		s.later = append(s.later, where(r.Later, s.isShared)...)
		for _, output := range r.Left {
			if isHeld := slices.Contains(reports[s.carer(node, output)].Held, output); !isHeld && against.why == "" && !c.isLast {
				against.why = "the program has begun " + output + " and moved it away before Kedge could open it, so a restore could not put its rows back"
			}
		}
	}
	return filesIn(reports), against, err
}
