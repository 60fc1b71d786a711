// Package firststart stands in for a checkpoint while a job of restart files has none. A note says what
// a directory held when a launch began, so that what an unfinished launch wrote is never taken for input.
package firststart

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"golang.org/x/sys/unix"

	"halyard.example/kedge/client"
	"halyard.example/kedge/internal/base/errcode"
)

// Turn says which launches follow one another with no turn for the user in between.
type Turn struct {
	Launcher string // the `kedge run`, if any
	Job      string // the scheduler's, if any
	// Requeued is by when the scheduler had ended that job's last run, if it has put the job back in its queue.
	Requeued time.Time
	Started  time.Time // of this run, by the same clock
}

// ByClockAt moves the turn's times back, if the present time of a file system shows that its clock is behind the scheduler's.
func (t Turn) ByClockAt(now time.Time) Turn {
	if lag := t.Started.Sub(now); lag > 0 {
		t.Requeued, t.Started = t.Requeued.Add(-lag-startingTime), now
	}
	return t
}

// startingTime allows for the part of such a lag that has passed since the run started.
const startingTime = 5 * time.Minute

// Note is the part of a stored note that this package judges by. Its users embed it.
type Note struct {
	Store    string           `json:"store,omitempty"`
	Launcher string           `json:"launcher,omitempty"` // the `kedge run`, if any
	Job      string           `json:"job,omitempty"`      // the scheduler's, if any
	Inputs   map[string]int64 `json:"inputs,omitempty"`   // the version of each file, by Key; 0 for a directory
	BeganNs  int64            `json:"began_ns,omitempty"` // 0 unless the launch kept the note alive
	AliveNs  int64            `json:"alive_ns,omitempty"` // until when it is known to have lived
	Ended    bool             `json:"ended,omitempty"`    // the program had gone by then
	Strays   bool             `json:"strays,omitempty"`   // ranks of an earlier launch may still write, so it never counts as ended

	// Partial is for its reader to set, if the Inputs may lack files that were there, because they were looked for in another way.
	Partial bool `json:"-"`

	// Base is for its reader to set too, if the paths are relative to some directory.
	Base string `json:"-"`

	dir string // that holds the note
}

// LauncherOf returns what the launches of one `kedge run` have in common. They are named NAME-N.
func LauncherOf(launch string) string { return launch[:max(strings.LastIndex(launch, "-"), 0)] }

// Key is a path as JSON can hold it.
func Key(path string) string {
	if utf8.ValidString(path) {
		return path
	}
	return strconv.Quote(path)
}

// PathOf undoes Key.
func PathOf(key string) string {
	if path, err := strconv.Unquote(key); err == nil && !utf8.ValidString(path) {
		return path
	}
	return key
}

// Begin returns the note of a launch that starts from these versions of files.
func Begin(store string, turn Turn, versions map[string]int64) Note {
	n := Note{Store: store, Launcher: turn.Launcher, Job: turn.Job, Inputs: map[string]int64{}}
	for path, version := range versions {
		n.Inputs[Key(path)] = version
	}
	return n
}

func (n *Note) note() *Note { return n }

// Read fills a struct that embeds a Note, and reports whether the file exists.
func Read(path string, into interface{ note() *Note }) (found bool, err error) {
	file, err := client.OpenNote(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer file.Close()
	text, err := io.ReadAll(file)
	if err != nil {
		return false, err
	}
	values := json.NewDecoder(bytes.NewReader(text))
	if err := values.Decode(into); err != nil {
		return false, errcode.New(errcode.Invalid, "read %s: %w; check the restart files, and delete that file", path, err)
	}
	_, _ = values.Decode(into), values.Decode(into) // what a Toucher has appended, unless that was cut short
	info, err := file.Stat()
	if err == nil {
		n := into.note()
		n.dir, n.AliveNs = filepath.Dir(path), cmp.Or(n.AliveNs, info.ModTime().UnixNano()) // 0.4.0 only touched its notes
		n.Ended = n.Ended && !n.Strays
	}
	return true, err
}

// Writer says who made a change.
type Writer int

// In order of precedence, where one directory has the changes of several.
const (
	User Writer = iota + 1
	Unknown
	Job
)

// WriterOf says who has changed path since the note. A change is the job's if it came while the job is known
// to have had the turn, and the user's if the job is known to have ended by then.
func (n *Note) WriterOf(path string, turn Turn) Writer {
	var stat unix.Stat_t
	switch path = filepath.Join(n.Base, path); {
	case turn.Launcher != "" && turn.Launcher == n.Launcher:
		return Job
	case n.BeganNs == 0 || unix.Lstat(path, &stat) != nil:
		return Unknown
	}
	until := n.AliveNs
	if !n.Ended && turn.Job == n.Job && !turn.Requeued.IsZero() {
		until = max(until, turn.Requeued.UnixNano())
	}
	changed, modified := stat.Ctim.Nano(), stat.Mtim.Nano()
	switch settled := changed <= until && n.settledBy(filepath.Dir(path), until); {
	case settled && !n.Partial:
		return Job
	case !settled && !n.Ended:
		return Unknown // ranks may have written on, and the user may have begun to
	case n.BeganNs <= changed && changed <= until && !n.Partial, n.BeganNs <= modified && modified <= until:
		return Unknown // the job's after a chmod looks like one that was written elsewhere meanwhile, and moved in
	}
	return User
}

// settledBy reports whether dir, and each directory between it and the note's, last changed by then.
// If not, what is in it may have come later, since moving a directory changes only its own inode.
func (n *Note) settledBy(dir string, then int64) bool {
	if below, err := filepath.Rel(n.dir, dir); err != nil || below == "." || !filepath.IsLocal(below) {
		return true
	}
	var stat unix.Stat_t
	return unix.Lstat(dir, &stat) == nil && stat.Ctim.Nano() <= then && n.settledBy(filepath.Dir(dir), then)
}

// Changes are the differences between a note and its directory. Each list is sorted.
type Changes struct {
	Written     []string // new, and the job's. A new directory stands for all that is in it.
	Overwritten []string // input that the job has changed
	Brought     []string // by the user
	Unknown     []string
	Gone        []string // input files, by Key
}

// Compare judges the present versions of a directory's files. New files to which
// setOf gives the same name, other than "", are all the job's if one is.
func (n *Note) Compare(now map[string]int64, turn Turn, setOf func(path string) string) (c Changes) {
	isNew := func(path string) bool {
		_, is := now[path]
		_, was := n.Inputs[Key(path)]
		return is && !was
	}
	topOf := func(path string) string {
		for isNew(filepath.Dir(path)) && path != filepath.Dir(path) {
			path = filepath.Dir(path)
		}
		return path
	}
	groupOf := func(top string) string {
		if set := setOf(top); set != "" {
			return "\x00" + set
		}
		return top
	}
	paths, writers, present := slices.Sorted(maps.Keys(now)), map[string]Writer{}, map[string]bool{}
	for _, path := range paths {
		if present[Key(path)] = true; isNew(path) {
			group := groupOf(topOf(path))
			writers[group] = max(writers[group], n.WriterOf(path, turn))
		}
	}
	for _, path := range paths {
		writer, jobs := writers[groupOf(path)], &c.Written
		if !isNew(path) && now[path] != n.Inputs[Key(path)] {
			writer, jobs = n.WriterOf(path, turn), &c.Overwritten
		} else if !isNew(path) || topOf(path) != path {
			continue
		}
		list := map[Writer]*[]string{Job: jobs, User: &c.Brought, Unknown: &c.Unknown}[writer]
		*list = append(*list, path)
	}
	for _, key := range slices.Sorted(maps.Keys(n.Inputs)) {
		if !present[key] && n.Inputs[key] != 0 {
			c.Gone = append(c.Gone, key)
		}
	}
	return c
}
