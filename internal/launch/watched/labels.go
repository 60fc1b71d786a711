package watched

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// labels checks that steps and times mean what the patterns say: they rise, and each stands for a whole set.
type labels struct {
	recent  []string      // of the newest sets, oldest first
	fronts  map[int]front // by node
	latest  int64         // the newest time of a file of a set that was in order
	behind  []behind      // since then
	run     series
	bursts  bursts
	unclear string // why a label seems to hold a tile's number
}

// front is the first file of the set with the highest label.
type front struct {
	key string
	write
}

// behind is a set that the program has written after one with a higher label.
type behind struct {
	write
	label string
	said  bool
}

func (b behind) String() string {
	text := fmt.Sprintf("%s is not saved: it was written after a set with a higher label; have the labels rise, as steps and year-month-day do, "+
		"or start a new job with a store of its own", b.Path)
	if b.Past != newLabel && b.Past != notPast {
		text += "; if the file was only packed anew, rename the packed file to that name, in the launch that writes the last set"
	}
	return text
}

func newLabels(restored string) labels {
	return labels{recent: []string{restored}, fronts: map[int]front{}}
}

// inOrder reports whether a file can have come before those with higher labels.
func (l *labels) inOrder(node int, n name, w write) bool {
	f := l.fronts[node]
	if n.key > f.key {
		l.fronts[node] = front{n.key, w}
	}
	return n.key >= f.key || w.Listing == f.Listing || w.ModifiedNs < f.ModifiedNs
}

func (l *labels) wentBack(label string, w write) {
	if i := slices.IndexFunc(l.behind, func(b behind) bool { return b.label == label }); i >= 0 {
		l.behind[i].ModifiedNs = max(l.behind[i].ModifiedNs, w.ModifiedNs)
	} else if w.ModifiedNs >= l.latest {
		l.behind = append(l.behind, behind{write: w, label: label})
	}
}

// wentOn supersedes the sets that were out of order before a time.
func (l *labels) wentOn(modifiedNs int64) {
	l.latest = modifiedNs
	l.behind = slices.DeleteFunc(l.behind, func(b behind) bool { return b.ModifiedNs < modifiedNs })
}

// series is labels that differ only in their last number, which counts up by one.
type series struct {
	head        string
	first, last int
	beganNs     int64         // of the last
	longest     time.Duration // between two of them
}

var lastNumber = regexp.MustCompile(`^(.*[0-9])([-_:.T])([0-9]{1,9})$`)

// splits reports whether the pattern would also match a path if only the head of its label were the label.
func (m matcher) splits(path, label, head string) bool {
	other, _ := m.parse(strings.ReplaceAll(path, label, label[:len(head)+1]+"t"+label[len(head)+1:]))
	return other.label == head
}

// met takes the first file of each set. {time} matches all the numbers that follow each other, so it may take in a
// tile's number, and then each tile would count as a set. No one name shows that, but tiles count up by one.
func (l *labels) met(m matcher, n name, w write) {
	l.recent = append(l.recent[max(len(l.recent)-2*keptVersions, 0):], n.label)
	pieces := lastNumber.FindStringSubmatch(n.label)
	if m.naming != byTime || pieces == nil {
		l.run = series{}
		return
	}
	head, separator, before := pieces[1], pieces[2], l.run
	number, _ := strconv.Atoi(pieces[3]) // nine digits fit
	pause := time.Duration(w.ModifiedNs - before.beganNs).Abs()
	follows := head == before.head && number == before.last+1
	if l.run = (series{head, number, number, w.ModifiedNs, 0}); follows {
		l.run.first, l.run.longest = before.first, max(before.longest, pause)
	}
	twoWays := m.splits(w.Path, n.label, head)
	var tiles bool
	if earlier := strings.TrimRight(head, "0123456789"); earlier != "" && earlier != "-" {
		// A date's own numbers share their separators, but for an hour.
		tiles = follows && !strings.HasSuffix(earlier, separator) && (len(pieces[3]) > 2 || twoWays && separator == ".")
	} else if twoWays || separator != "." {
		// A decimal time comes to a 9 before its whole part changes, and takes a while for each step.
		// So do hours, days, weeks and months, which end elsewhere, but with no longer a pause than the others have.
		calendar := slices.Contains([]int{12, 23, 28, 30, 31, 52, 53, 360, 364, 365, 366}, before.last) && pause <= 4*before.longest
		again := separator == "." && head != before.head && number == before.first && before.last > before.first
		tiles = follows && pause < settleFor || again && before.last%10 != 9 && !calendar
	}
	if tiles || l.bursts.repeat(m, n.label, w) {
		l.unclear = fmt.Sprintf("{time} takes %s from %s, whose last number seems to count the tiles of one set; write the pattern so that "+
			"it leaves that number out, as in 'ocn.{time}.{rank}.nc' or 'ocn.{time}.????.nc', or else spell out the text that follows the time", n.label, w.Path)
	}
}
