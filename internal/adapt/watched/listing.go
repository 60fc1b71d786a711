package watched

import (
	"cmp"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// listed is a label's files in one node's care.
type listed struct {
	Label         string
	Files         map[part]int
	Older, Linked bool     // all are older than the launch, and all are links to such files
	paths         []string // but for the markers, which only --done names
	markers, dirs []string
}

// lister finds the sets in the directories that this node answers for.
type lister struct {
	matcher
	node     int
	own      []string         // the directories
	start    string           // the key of the set that the launch began at
	floor    string           // that of the newest set that is of no more interest
	beganNs  map[string]int64 // when the launch did, by each directory's own clock
	sets     map[string]listed
	changed  time.Time
	sequence sequence        // empty until the program may start
	strays   map[string]bool // the names that match nothing; nil once one has matched
	unsaid   []string        // the new ones among them
}

// list finds the sets after the floor, by key.
func (l *lister) list() error {
	sets, past, dirs := map[string]listed{}, map[string]string{}, map[string][]string{}
	for _, dir := range l.own {
		err := walk(dir, func(path string, e fs.DirEntry) (enter bool) {
			names := l.names(path)
			if len(names) == 0 {
				l.noteStray(path, e.Name())
				if slices.ContainsFunc(l.restart, func(p pattern) bool { return p.dir == dir && p.spoilt != nil && p.spoilt.MatchString(e.Name()) }) {
					past[e.Name()] = path
				}
			}
			for _, n := range names {
				switch {
				case l.restart[n.pattern].dir != dir:
				case n.key != "" && n.key <= l.floor:
					past[n.key] = path
				case n.whole && (e.IsDir() || n.inside && e.Type() == fs.ModeSymlink && l.borrows(path, n.key)):
					dirs[n.key], enter = append(dirs[n.key], path), true
				case n.whole:
					sets[n.key] = sets[n.key].with(path, n, l.node)
				default:
					enter = enter || e.IsDir() || e.Type() == fs.ModeSymlink
				}
			}
			return enter
		})
		if err != nil {
			return err
		}
	}
	for key, c := range sets {
		c.dirs = where(sorted(dirs[key]), l.isRestart)
		sets[key] = c
	}
	if !maps.EqualFunc(sets, l.sets, func(a, b listed) bool { return maps.Equal(a.Files, b.Files) && slices.Equal(a.paths, b.paths) }) {
		l.changed = time.Now()
	}
	if l.sets = sets; l.sequence.witnesses == nil {
		return nil
	} else if len(sets) > 0 {
		l.strays = nil
	}
	return l.sequence.follow(sets, past, l.floor)
}

// borrows reports whether a link in a set leads to a directory of an earlier set, which no checkpoint may have. It then counts as that directory.
func (m matcher) borrows(link, key string) bool {
	target, err := os.Stat(link)
	if err != nil || !target.IsDir() {
		return false
	}
	for dir := filepath.Dir(link); m.isRestart(dir); dir = filepath.Dir(dir) {
		if above, err := os.Stat(dir); err == nil && os.SameFile(above, target) {
			return false
		}
	}
	n := m.behind(link)
	return n.key != "" && n.key < key
}

// date notes which of the sets the launch has only moved or linked in.
func (l *lister) date() {
	for key, c := range l.sets {
		c.Older = !slices.ContainsFunc(c.paths, func(path string) bool { return stampOf(path).ModifiedNs >= l.beganNs[l.dirOf(path)] })
		c.Linked = c.Older && !slices.ContainsFunc(c.paths, func(path string) bool { return !isLink(path) })
		l.sets[key] = c
	}
}

func isLink(path string) bool {
	_, err := os.Readlink(path)
	return err == nil
}

func (c listed) with(path string, n name, node int) listed {
	if c.Files == nil {
		c.Files = map[part]int{}
	}
	if c.Label = cmp.Or(c.Label, n.label); n.pattern == 0 {
		c.Label = n.label // others may spell it differently
	}
	if c.Files[n.part(node)]++; !n.marker {
		c.paths = append(c.paths, path)
	} else if !n.inside {
		c.markers = append(c.markers, path)
	}
	return c
}

func (l *lister) noteStray(path, base string) {
	if l.strays != nil && !l.strays[path] && !isOurs(base) && !l.isOutput(path) {
		if l.strays[path] = true; len(l.unsaid) < maxStrays {
			l.unsaid = append(l.unsaid, path)
		}
	}
}

// eachOf visits the files of the sets whose keys are wanted, and the directories on the way that have a label.
// A link with a label may lead anywhere, as to the user's archive, so it is followed only if throughLinks says so.
func (l *lister) eachOf(throughLinks bool, wanted func(key string) bool, visit func(path string, n name, isDir bool)) (err error) {
	for _, dir := range l.own {
		err = cmp.Or(err, walk(dir, func(path string, e fs.DirEntry) bool {
			n, ok := l.parse(path)
			if !ok || n.key != "" && !wanted(n.key) {
				return false
			} else if n.key != "" && (n.whole || e.IsDir()) {
				visit(path, n, e.IsDir())
			}
			return e.IsDir() || !n.whole && e.Type() == fs.ModeSymlink && (n.key == "" || throughLinks)
		}))
	}
	return err
}

// release forgets the sets up to a key, but for one file of each earlier one.
func (l *lister) release(floor string) error {
	from := l.floor
	l.floor = floor
	return l.eachOf(true, func(key string) bool { return from <= key && key < floor && l.sequence.witnesses[key].path == "" }, func(path string, n name, isDir bool) {
		if !isDir && !n.marker {
			l.sequence.witnesses[n.key] = witnessOf(path)
		}
	})
}
