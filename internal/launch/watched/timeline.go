package watched

import (
	"cmp"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// timeline puts one node's writes to outputs and to sets in order, and so tells how long an
// output was at a set. It gives a length only if the output stood still while the set
// was written, and its writer can have kept nothing back in a buffer.
type timeline struct {
	now      int // counts events
	marked   int // the last event that a span refers to
	outputs  map[string]*output
	unsure   map[string]bool  // outputs whose length is still to be read
	blind    []*output        // whose first writes may have come before they were followed
	spans    map[string]*span // by key
	latest   *span
	slots    map[string]string // the key that each rank last wrote to
	closed   map[string]stamp  // of slots' files at their last close, which may show writes that are not yet heard of
	settled  map[string]stamp  // those that cannot
	renames  map[string]int    // to each fixed name
	entered  []*span           // that have a new directory, whose first files may have been missed
	births   map[string]birth  // of files that may be renamed into place
	opens    map[string][]int  // of sets' files that are not yet closed
	living   map[int]bool      // the ranks whose processes have been found on the node
	newestNs int64             // when the launch was, or else the youngest file of a set was born
	launchNs int64
	found    int  // births of files that were there already
	deafened bool // the next span may have lost its first events
	finished bool // the program has exited with 0, so its buffers are empty
}

// span is when a set was written.
type span struct {
	first, last int
	joined      int            // when the last rank began it, of those that were in step with the first
	ranks       map[string]int // when each of those began it
	left        map[string]int // and when each rank last wrote to it
	began       time.Time
	bornNs      int64            // of the oldest file that was written out of sight; 0 if none was, and -1 if it is not known
	oldNs       int64            // a file born by then is an input or an earlier set's, and this set has only a link to it
	linked      map[string]int64 // the births of files that have got their names with no write
	late        map[string]int   // when each rank began it that came after a write to another slot
	turn        int              // counts the renames to each fixed name
	lossy       bool
	hasFile     bool // and not only directories
}

type output struct {
	states      []state      // oldest first
	opened      bool         // and nobody has closed it since
	held        bool         // by a writer, as far as is known
	mine, blind bool         // mine: it has had a writer on this node
	bytes       int64        // at the last reading, or -1
	holders     map[int]bool // the ranks that have been found with it open
	trimmed     bool
	begun       int // the last event at which it was made anew, or found shorter
}

// state is an output's, from one event on.
type state struct {
	since  int
	open   bool
	bursts int // of writes so far
	*length
}

// length is an output's size between two of its writes. It can be read only after the
// fact, and the kernel tells of a write only once that is over. So a reading counts
// when it has been repeated, or a restart file was written after it, with no write between.
type length struct {
	bytes, modifiedNs int64
	read, sure        bool
}

// keptStates bounds how much may happen to an output before a set is saved.
const keptStates = 4096

func newTimeline() timeline {
	return timeline{outputs: map[string]*output{}, unsure: map[string]bool{}, spans: map[string]*span{}, births: map[string]birth{}, opens: map[string][]int{}, living: map[int]bool{},
		slots: map[string]string{}, renames: map[string]int{}, closed: map[string]stamp{}, settled: map[string]stamp{}}
}

func (t *timeline) mark() int {
	t.now++
	t.marked = t.now
	for path := range t.unsure {
		l := t.outputs[path].current().length
		l.sure = l.sure || l.read
	}
	return t.now
}

// An open does not say what it is for, and the kernel merges equal events. So the open that a write began
// with is taken to be the last that no reader's close explains.

func (t *timeline) openedSet(path string) {
	if len(t.opens) == keptStates {
		clear(t.opens)
	}
	opens := t.opens[path]
	t.opens[path] = append(opens[max(len(opens)-keptSets, 0):], t.mark())
}

// closedSet returns the open that a close belongs to, or 0.
func (t *timeline) closedSet(path string, wrote bool) (opened int) {
	opens := t.opens[path]
	if len(opens) > 0 {
		opened, t.opens[path] = opens[len(opens)-1], opens[:len(opens)-1]
	}
	if wrote || len(opens) < 2 {
		delete(t.opens, path)
	}
	return opened
}

// wasOnlyRead is called at a close that could have followed a write, as all of Fortran's could. It reports whether
// the file is as it was before that open. Times in whole seconds cannot show that.
func (t *timeline) wasOnlyRead(path string) bool {
	now := stampOf(path)
	if now == t.settled[path] && now.modifiedNs%int64(time.Second) != 0 {
		return true
	} else if len(t.settled) == keptStates {
		clear(t.settled)
	}
	delete(t.settled, path)
	t.closed[path] = now
	return false
}

func (t *timeline) begin(key string, at int) *span {
	t.spans[key], t.deafened = &span{first: at, ranks: map[string]int{}, left: map[string]int{}, late: map[string]int{}, began: time.Now(), oldNs: t.newestNs, linked: map[string]int64{}, lossy: t.deafened}, false
	return t.spans[key]
}

func (t *timeline) add(s *span, rank string, from source, at int) {
	begun := cmp.Or(from.at, at)
	s.first, s.last, s.left[rank] = min(s.first, begun), at, at
	t.date(s, from)
	if rank != "" && s.ranks[rank] == 0 && time.Since(s.began) < rankSkew {
		s.ranks[rank], s.joined = begun, max(s.joined, begun)
	}
}

func (t *timeline) wroteSet(n name, from source, isDir, reused bool) {
	s, at := t.spans[n.key], t.mark()
	if s == nil {
		s = t.begin(n.key, at)
	} else if reused && t.slots[n.rank] != n.key {
		s = t.cameTo(n, cmp.Or(from.at, at), at)
	}
	t.slots[n.rank], s.hasFile = n.key, s.hasFile || !isDir || from.bornNs != 0
	t.add(s, n.rank, from, at)
	if t.latest = s; isDir {
		t.entered = append(t.entered, s)
	}
}

// cameTo returns the span of a slot that a rank has come to from another. Only a rank that comes back begins the slot's next turn.
// One that has no part in the span is late for it, unless it is still there when the next begins: it was then the first of that.
func (t *timeline) cameTo(n name, begun, at int) *span {
	old := t.spans[n.key]
	if old.left[n.rank] == 0 && (old.hasFile || old == t.latest) {
		if old != t.latest || len(old.late) > 0 {
			old.late[n.rank] = begun
		}
		return old
	}
	s := t.begin(n.key, at)
	for rank, since := range old.late {
		if t.slots[rank] == n.key {
			t.add(s, rank, source{at: since}, old.left[rank])
		}
	}
	return s
}

// renamedSet pairs the renames by their count, as the Session does.
func (t *timeline) renamedSet(path, rank string, from source) {
	s, at := t.spans[""], t.mark()
	if t.renames[path]++; s == nil || t.renames[path] > s.turn {
		s = t.begin("", at)
		s.turn = t.renames[path]
	}
	t.add(s, rank, from, at)
}

func (o *output) current() state { return o.states[len(o.states)-1] }

func (o *output) isOpen() bool { return o.opened || o.held }

// change keeps an output's states on both sides of each mark, and its latest.
func (t *timeline) change(path string, wrote bool) {
	o, next := t.outputs[path], state{length: new(length)}
	if len(o.states) > 0 {
		next = o.current()
	}
	if wrote && (next.read || next.since < t.marked) {
		if next.sure {
			next.bursts++
		}
		next.length = new(length)
	}
	t.now++
	next.since, next.open, t.unsure[path] = t.now, o.isOpen(), true
	if n := len(o.states); n > 2 && o.states[n-3].since > t.marked {
		o.states = o.states[:n-1]
	} else if n == keptStates {
		o.states, o.trimmed = o.states[1:], true
	}
	o.states = append(o.states, next)
}

func (t *timeline) metOutput(path string) {
	if t.outputs[path] == nil {
		t.outputs[path] = &output{holders: map[int]bool{}}
	}
	o := t.outputs[path]
	o.bytes, o.blind, t.blind = -1, true, append(t.blind, o)
}

func (t *timeline) usedOutput(path string, mask uint32) {
	o := t.outputs[path]
	if mask&unix.IN_CLOSE_WRITE != 0 {
		o.isHeld()
		o.held = false
	}
	if mask&(unix.IN_OPEN|unix.IN_CLOSE) != 0 {
		o.opened = mask&unix.IN_OPEN != 0
	}
	if mask&(unix.IN_CREATE|unix.IN_MOVED_TO) != 0 {
		o.mine, o.begun = true, t.now+1
	}
	t.change(path, o.blind)
}

func (t *timeline) wroteOutput(path string) {
	t.outputs[path].isHeld()
	t.change(path, true)
}

// isHeld notes that a writer has had the output open since its last event. If that was a close, it
// was another process's, and the writer may have been there all along. Opens cannot be
// counted: they do not say what they are for, and the kernel merges equal events that follow each other.
func (o *output) isHeld() {
	for i := len(o.states) - 1; i >= 0; i-- {
		if o.states[i].open = true; o.isOpen() {
			break
		}
	}
	o.mine, o.held = true, true
}

// caughtUp is called when no event is left. Whatever was missed has happened by now.
func (t *timeline) caughtUp() {
	if len(t.blind) > 0 {
		for path, o := range t.outputs {
			if o.blind && o.isOpen() {
				t.change(path, true)
			}
			o.blind = false
		}
	}
	for _, s := range t.entered {
		s.last = t.mark()
	}
	for path, now := range t.closed {
		if len(t.opens[path]) == 0 {
			t.settled[path] = now
		}
	}
	clear(t.closed)
	t.blind, t.entered = nil, nil
}

func (t *timeline) lostEvents() {
	t.deafened = true
	if t.latest != nil {
		t.latest.lossy = true
	}
	for path := range t.outputs {
		t.metOutput(path)
		t.change(path, true)
	}
}

// measure reads the lengths that are not sure, and reports whether all now are.
func (t *timeline) measure(readEvents func()) bool {
	type reading struct {
		since int
		stamp
	}
	readings := map[string]reading{}
	for path := range t.unsure {
		if now := t.outputs[path].current(); !now.sure {
			readings[path] = reading{now.since, stampOf(path)}
		}
	}
	readEvents()
	for path := range t.unsure {
		o := t.outputs[path]
		now := o.current()
		if r, ok := readings[path]; ok && r.since == now.since && !now.sure {
			if r.bytes < o.bytes {
				o.begun = now.since
			}
			now.sure = now.read && now.bytes == r.bytes
			now.read, now.bytes, now.modifiedNs, o.bytes = true, r.bytes, r.modifiedNs, r.bytes
		}
		if now.sure {
			delete(t.unsure, path)
		}
	}
	return len(t.unsure) == 0
}

// doubt is why an output's length at a set is not known.
type doubt string

const (
	hurried   doubt = "it grew again within milliseconds"
	replaced  doubt = "the program has since begun it anew"
	elsewhere doubt = "its writer's node was not seen to write a restart file; have the rank that writes it write one too"
	meanwhile doubt = "it grew while the set was written; have the program finish a set before it writes more, or leave out --output"
	unseen    doubt = "it is not known when the set was begun; have the program write its temporary file in the directory that it ends up in"
	buffered  doubt = "it was open, and its writer may have kept some of it in a buffer; give --output-flushed if the program flushes it before each set, or else have it close the file"
)

// extent is what a node knows of an output at a set.
type extent struct {
	Untouched bool // since the launch
	Replaced  bool // since the set
	Bytes     int64
	Doubt     doubt
	Assumed   bool // Bytes is right if a late rank is the writer
	live      bool // it was open then, or has been written to since
}

// extentAt takes the user's word with flushed.
func (t *timeline) extentAt(path, key string, flushed bool) extent {
	o, s := t.outputs[path], t.spans[key]
	if s == nil {
		return extent{Doubt: elsewhere}
	}
	after := func(event int) int {
		i, _ := slices.BinarySearchFunc(o.states, event, func(s state, event int) int { return s.since - event })
		return i
	}
	sure, likely := t.writerJoined(path, s)
	first, last := after(s.first), after(s.last)
	if s.lossy || first == 0 && o.trimmed {
		return extent{Doubt: hurried}
	} else if last == 0 {
		return extent{Untouched: true, Replaced: o.begun > s.last}
	}
	then, burstsBefore := o.states[last-1], -1
	if first > 0 {
		burstsBefore = o.states[first-1].bursts
	}
	grown := then.length != o.current().length
	stillSince := func(event int) bool {
		i := after(max(s.first, event))
		return i > 0 && o.states[i-1].length == then.length
	}
	e := extent{Bytes: then.bytes, Replaced: o.begun > s.last, Assumed: !stillSince(sure), live: then.open || grown}
	switch {
	case !stillSince(likely) || then.bursts > burstsBefore+1:
		e.Doubt = meanwhile
	case !then.sure:
		e.Doubt = hurried
	case s.bornNs < 0:
		e.Doubt = unseen
	case s.beganBefore(then.modifiedNs):
		e.Doubt = meanwhile
	// A later close proves nothing, since the kernel also closes the files of a program that dies.
	case then.open && !flushed && (grown || !t.finished):
		e.Doubt = buffered
	}
	return e
}
