package watched

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A closed file need not be a finished one: programs reopen a file for each field,
// write their parts at different times, and have their files closed for them when
// they die. So a set is saved only when it is proven: the program has gone on to a
// later set, has renamed each of its files into place, or has exited with success.

// place is a part of a set, on the node that answers for it.
type place struct {
	node int
	part string
}

// writer stands for the processes that write some files of every set, in step with each other.
type writer struct {
	node, pattern int
	rank          string
}

type written struct {
	name
	path string
}

func (f written) writer(node int) writer { return writer{node, f.pattern, f.rank} }

// set is the restart files of one moment.
type set struct {
	step       int64
	label, key string
	seen       time.Time
	beganNs    int64 // by its first file's clock
	afterNs    int64 // that of the set before, or the launch
	files      map[place]written
	stems      map[place]place // see heirOf
	naming     naming          // of those
	ended      map[place]bool  // those that had their format's trailer when it was last inspected
	version    int             // rises with every write
	proven     bool
	between    bool        // it lacks a required part
	doubted    bool        // it was passed over, since it looks unfinished
	number     int         // counts the launch's sets
	last       bool        // the program has exited with 0 after it
	renames    []time.Time // of its files into place
	disputed   bool        // see pairing
	assumed    bool        // an output's length at it is only likely
	against    objection   // why it was not saved when last tried
	tried      int         // the version then
}

// sets follows what a launch writes. It opens none of those files.
type sets struct {
	matcher
	ranks               int
	saved               int64  // the step of the newest checkpoint, or -1
	floor               string // the key of the newest set that is of no more interest
	open                []*set // the later ones, oldest first
	base                int64  // the step before theirs, if steps are counted
	writes              int    // heard of so far
	first               int64  // base, at the launch
	turns               map[place]turn
	manyListers         bool // turns are heard of from several nodes, and so not in order
	pointers            map[place][]version
	rewound             string         // a first file of an earlier set, which shows that the program did not resume
	renames             map[string]int // to each fixed name, less the changes that were seen in it
	model               model
	begun               int    // sets since the last save
	passed              row    // of the sets that are no longer open
	numbered, lastWhole int    // the numbers of the newest set, and of the newest that had all required parts
	seal                string // the end of the name of a file that each restart set has, if one is known
	settings            string // the directory of that program's
	launched            time.Time
	beganNs             int64 // of the set that was last begun
	cadence
	labels
	pairing
}

func newSets(m matcher, ranks int, restored *record) *sets {
	return &sets{launched: time.Now(), labels: newLabels(restored.Label), matcher: m, ranks: ranks, saved: restored.Step, base: max(restored.Step, 0), floor: m.naming.key(restored.Label),
		first: max(restored.Step, 0), turns: map[place]turn{}, pointers: map[place][]version{}, renames: map[string]int{}}
}

func (s *sets) note(node int, n name, w write) {
	at := place{node, n.part}
	switch {
	case w.Pointer != nil:
		all := append(s.pointers[at], version{*w.Pointer, s.newest()})
		s.pointers[at] = all[max(len(all)-keptVersions, 0):]
	case s.naming == byRename && !w.Renamed:
		s.renames[w.Path]--
	case w.Past == repacked && n.key >= s.floor:
		if s.newest() != nil && n.key < s.newest().key && s.model.usual[at] != nil {
			s.wentBack(n.label, w)
		}
		return
	case !s.naming.reused() && n.key <= s.floor:
		if n.key < s.floor && s.writes == 0 && w.Past == notPast {
			s.rewound = w.Path
		} else if n.key < s.floor && (w.Past == newLabel || w.Past != notPast && s.model.usual[at] != nil) {
			s.wentBack(n.label, w)
		}
		return
	case w.Past != notPast:
		return
	default:
		c := s.setFor(at, n, w)
		if c == nil {
			return
		}
		c.files[at], c.version = (written{n, w.Path}), c.version+1
		if c.index(s.naming, at); w.Gone {
			delete(c.files, at)
			break
		} else if w.Renamed {
			s.renames[w.Path]++
			s.renamed(c, w.heard.Add(-w.Age))
		}
		s.model.wrote(n.part, s.isCarried(n.part))
		s.wentOn(w.ModifiedNs)
	}
	s.writes++
}

func (s *sets) newest() *set {
	if len(s.open) == 0 {
		return nil
	}
	return s.open[len(s.open)-1]
}

// setFor finds or begins the set that a file belongs to. It returns nil for one that is past.
func (s *sets) setFor(at place, n name, w write) *set {
	i, found := slices.BinarySearchFunc(s.open, n.key, func(c *set, key string) int { return cmp.Compare(c.key, key) })
	if s.naming.reused() {
		i = s.turnOf(at, n, w)
		found = i < len(s.open)
	} else if !s.inOrder(at.node, n, w) && !found {
		s.wentBack(n.label, w)
		return nil
	}
	if i < 0 {
		return nil
	} else if !found {
		s.begun, s.numbered = s.begun+1, s.numbered+1
		s.met(s.matcher, n, w)
		s.open = slices.Insert(s.open, i, &set{number: s.numbered, label: n.label, key: n.key, seen: time.Now(), beganNs: w.ModifiedNs, files: map[place]written{}})
		s.open[i].afterNs, s.beganNs = cmp.Or(s.beganNs, s.launched.UnixNano()), w.ModifiedNs
		for j, c := range s.open[i:] {
			c.step = s.base + int64(i+j) + 1
			if s.naming == byStep {
				c.step, _ = strconv.ParseInt(c.label, 10, 64) // 18 digits always fit
			}
		}
	}
	return s.open[i]
}

// turn is how far a part has come, if names are reused.
type turn struct {
	step   int64
	key    string
	last   write
	before write // the last of the turn before
	began  int   // the listing that found this turn
	again  int   // how often it has been written over in this turn
	unsure bool  // turns may have passed unseen, so the files' times decide
}

// isLate reports whether a write is the end of the turn before. A listing can look at one slot just before it
// is finished, and at the next just after it is begun. Any other write with an earlier time is a clock's doing.
// Two sets may also fall into one tick of the clock, so a file that has been written over is not late for having the same time.
func (t turn) isLate(w write) bool {
	if w.Again && w.ModifiedNs == t.last.ModifiedNs {
		return false
	}
	return w.Path == t.before.Path && w.Listing <= t.began+1 && t.before.ModifiedNs <= w.ModifiedNs && w.ModifiedNs <= t.last.ModifiedNs
}

// turnOf counts each part's turns, and returns the place in open of the one that it has come to.
func (s *sets) turnOf(at place, n name, w write) int {
	t, known := s.turns[at]
	s.manyListers = s.manyListers || at.node > 0
	switch {
	case !known:
		t = turn{step: s.base + 1, unsure: s.base > s.first}
	case t.key != n.key && t.isLate(w):
		return -1
	case t.key != n.key || w.Renamed:
		t.step, t.unsure = t.step+1, t.unsure || s.naming == bySlot && w.Listing == t.last.Listing
	default:
		t.last = w
		if w.Again {
			t.again++
		}
		s.turns[at] = t
		return int(t.step - s.base - 1)
	}
	i := int(t.step - s.base - 1)
	if t.unsure {
		i = max(i, 0)
	}
	for i >= 0 && i < len(s.open) && (s.open[i].key != n.key || t.unsure && i+1 < len(s.open) && s.open[i+1].beganNs < w.ModifiedNs) {
		i++
	}
	// Times would take a rank that falls behind for one whose turns were missed, so the count takes over again
	// once every write before this one has been heard of, or the part is seen to be in step with others.
	inStep := w.Listing != t.last.Listing && known && i == len(s.open)-1
	t.unsure = t.unsure && s.manyListers && !inStep
	s.turns[at] = turn{step: s.base + int64(i) + 1, key: n.key, last: w, before: t.last, began: w.Listing, unsure: t.unsure}
	return i
}

// ready returns the proven sets, newest first. One rank may be whole sets behind the
// others, so each writer must have left a set behind: it has begun two more, or every file of the next.
func (s *sets) ready(finished bool) (ready []*set) {
	later, next := map[writer]int{}, map[writer]*set{}
	for _, c := range slices.Backward(s.open) {
		leftBehind := true
		c.last = finished && c == s.newest()
		for at, f := range c.files {
			if by := f.writer(at.node); later[by] == 0 || later[by] == 1 && !next[by].follows(c, at) {
				leftBehind = false
			}
		}
		if c.proven = finished || (leftBehind || s.naming == byRename) && s.missing(c) == ""; c.proven {
			ready = append(ready, c)
		}
		for at, f := range c.files {
			if by := f.writer(at.node); next[by] != c {
				later[by], next[by] = later[by]+1, c
			}
		}
	}
	return ready
}

func (c *set) title() string { return cmp.Or(c.label, fmt.Sprint(c.step)) }

func (c *set) has(at place) bool {
	_, ok := c.files[at]
	return ok
}

// lacks returns a part of c that other does not have.
func (c *set) lacks(other *set) string {
	for at := range c.files {
		if !other.follows(c, at) {
			return at.part
		}
	}
	return ""
}

// missing says what the patterns call for and the set does not have.
func (s *sets) missing(c *set) string {
	ranks := make([]map[string]bool, len(s.restart))
	for i := range ranks {
		ranks[i] = map[string]bool{}
	}
	for _, f := range c.files {
		ranks[f.pattern][f.rank] = true
	}
	for at, versions := range s.pointers {
		if s.versionFor(versions, c) == nil {
			return fmt.Sprintf("%s was not seen to name it", at.part)
		}
		n, _ := s.parse(at.part)
		ranks[n.pattern][n.rank] = true
	}
	for i, p := range s.restart {
		if len(ranks[i]) == 0 {
			return "it has no " + p.text
		} else if strings.Contains(p.text, rankField) && len(ranks[i]) < s.ranks {
			return fmt.Sprintf("it has %s from %d of %d ranks", p.text, len(ranks[i]), s.ranks)
		}
	}
	return ""
}

// after returns the sets that are newer than c.
func (s *sets) after(c *set) []*set { return s.open[slices.Index(s.open, c)+1:] }

// overwritten reports whether a later set has taken any of the names of c.
func (s *sets) overwritten(c *set) bool {
	return slices.ContainsFunc(s.after(c), func(later *set) bool { return later.key == c.key })
}

// drop forgets a set and those before it.
func (s *sets) drop(c *set) {
	s.passed = s.rowBefore(slices.Index(s.open, c) + 1)
	s.open, s.base = s.after(c), c.step
	if !s.naming.reused() {
		s.floor = c.key
	}
}

// loneSlot returns a file that a job with no checkpoint keeps writing over, with no other slot taking a turn.
func (s *sets) loneSlot() string {
	for _, t := range s.turns {
		if t.again >= hopeless && len(s.open) == 1 && s.saved < 0 {
			return t.last.Path
		}
	}
	return ""
}

// inPlace returns a fixed name that has changed more often than a file was renamed to it.
func (s *sets) inPlace() string {
	for path, spare := range s.renames {
		if spare < 0 {
			return path
		}
	}
	return ""
}
