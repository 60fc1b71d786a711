package watched

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// model is what the job's sets are like. It tells a set that the program gave up half written, and went on from.
// Sets may also shrink for good, and sizes do not tell the two apart. So the third such set in a row is
// saved, but the checkpoint before it is held, and a set that lacks much stays in doubt.
type model struct {
	habits
	usual   history // of the newest sets that were saved
	trusted history // of those before a doubt, while it lasts
}

// habits is the part of a model that belongs to no one file. Each checkpoint carries it to the next launch.
type habits struct {
	// Start has the parts of the set that the job first started from, and says which of them the program
	// has written since. That shape is known to restart, so a set that lacks one of those is no restart set.
	Start   map[string]bool `json:"start,omitempty"`
	Known   int             `json:"known,omitempty"`   // how many of them it had written when the history began
	Gap     int             `json:"gap,omitempty"`     // the most sets in a row that lacked one, before a set that did not
	Holds   int             `json:"holds,omitempty"`   // for sets that lacked little
	Held    int64           `json:"held,omitempty"`    // the step of the last trusted set, while there is a doubt
	Doubt   string          `json:"doubt,omitempty"`   // the note of the pin that holds that set
	Alone   bool            `json:"alone,omitempty"`   // no trusted set was saved, so Held is the first in doubt
	Assumed int             `json:"assumed,omitempty"` // sets in a row at which an output's length was only likely
}

// history has each part's sizes in a few sets, oldest first. A part goes back only as far as every set had it.
type history map[place][]int64

const (
	// keptSizes is how many sets a history spans.
	keptSizes = 8
	// fewBytes less mean nothing, unless they are an eighth of the file: headers hold numbers as text.
	fewBytes = 64
	// maxHolds keeps a program whose sets often shrink a little from filling the store with pins.
	maxHolds = 4
)

// shortfall is why a set looks unfinished.
type shortfall struct {
	why    string
	passes int  // how many such sets in a row are passed over
	grave  bool // a program must not be started from it unless the user says so
	firm   bool // it counts even against the last set of a program that has exited with 0
	final  bool // that set is then not saved even in doubt
}

func (f shortfall) worse(g shortfall) shortfall {
	if f.why == "" || g.grave && !f.grave || g.grave == f.grave && g.passes > f.passes {
		f.why = cmp.Or(g.why, f.why)
	}
	return shortfall{f.why, max(f.passes, g.passes), f.grave || g.grave, f.firm || g.firm, f.final || g.final}
}

func (h history) with(sizes map[place]int64) history {
	next := history{}
	for at, bytes := range sizes {
		old := h[at]
		next[at] = append(slices.Clone(old[max(len(old)-keptSizes+1, 0):]), bytes)
	}
	return next
}

// shortfall lets other files' gains explain a loss only if the history is recent. Over many sets, plain growth would pass for a gain.
func (h history) shortfall(c *set, sizes map[place]int64, recent bool) (worst shortfall) {
	var gained, lost int64
	depth, varies := 0, false
	for at, old := range h {
		depth, varies = max(depth, len(old)), varies || !isSteady(old)
		if bytes, ok := sizes[at]; ok {
			gained, lost = gained+gain(old, bytes), lost+max(old[len(old)-1]-bytes, 0)
		}
	}
	// Ranks that hand each other work have files that shrink, while others grow more than they did before.
	moved := recent && 2*gained > lost
	for at, old := range h {
		bytes, ok := sizes[at]
		if !ok {
			worst = worst.worse(shortfall{why: "it has no " + at.part, passes: 2, grave: len(old) == depth && depth > 1, firm: true, final: true})
		} else if f := shorter(old, bytes, moved, varies); f.passes > 0 && (!c.ended[at] || slices.Max(old)-bytes >= excusedLoss) {
			f.why = fmt.Sprintf("%s has %d bytes, and usually %d", c.files[at].path, bytes, old[len(old)-1])
			worst = worst.worse(f)
		}
	}
	return worst
}

// gain is what a file may have taken over from others. Its own growth is not, or that of many files would hide a stump.
func gain(old []int64, bytes int64) int64 {
	last, falls := old[len(old)-1], false
	for i := range old[1:] {
		falls = falls || old[i]-old[i+1] > old[i]/16
	}
	if falls || bytes-last > max(last/16, 4*(last-old[max(len(old)-2, 0)])) {
		return max(bytes-last, 0)
	}
	return 0
}

func isSteady(sizes []int64) bool {
	return slices.Max(sizes)-slices.Min(sizes) <= min(fewBytes, slices.Min(sizes)/8)
}

// expect returns the least size that a file's earlier ones lead one to expect, and how much they vary. Regular growth is no variation.
func expect(old []int64) (least, spread int64) {
	least, spread = slices.Min(old), slices.Max(old)-slices.Min(old)
	if len(old) == 1 {
		return least, spread
	}
	var fall int64
	steps := make([]int64, len(old)-1)
	for i := range steps {
		steps[i], fall = old[i+1]-old[i], max(fall, slices.Max(old[:i+1])-old[i+1])
	}
	if len(old) >= keptSizes/2 {
		spread = min(spread, max(fall, slices.Max(steps)-slices.Min(steps)))
	}
	return max(least, old[len(old)-1]-fall), spread
}

// shorter judges a file's size by how much its earlier ones differed. Among files that vary, a few sizes may agree by chance.
func shorter(old []int64, bytes int64, moved, othersVary bool) shortfall {
	least := slices.Min(old)
	loss, spread, few := least-bytes, slices.Max(old)-least, min(fewBytes, least/8)
	switch {
	case loss <= few:
	case len(old) == 1 && loss > least/2 && !moved:
		return shortfall{passes: 2, grave: true, firm: bytes < least/4, final: bytes == 0}
	case len(old) == 1:
		return shortfall{passes: 1}
	case isSteady(old) && (!othersVary || len(old) >= keptSizes/2):
		much := loss > least/8 && !moved
		return shortfall{passes: 2, grave: much, firm: true, final: much}
	case isClearLoss(bytes, least, spread):
		return shortfall{passes: 2, grave: loss > least/2 && !moved, firm: !moved, final: bytes == 0}
	}
	// A file may also grow for a model's year and then fall back, so this costs no more than two sets and a pin.
	if grown, spread := expect(old); isClearLoss(bytes, grown, spread) && !isSteady(old) {
		return shortfall{passes: 2}
	}
	return shortfall{}
}

func isClearLoss(bytes, usual, spread int64) bool {
	return usual-bytes > min(max(4*spread, usual/8), usual/2)
}

// wrote notes that the program has written a part. One that is needed is required even if the job started without it.
func (m *model) wrote(part string, needed bool) {
	if m.Start == nil {
		m.Start = map[string]bool{}
	}
	// A program that compresses its sets may start from one that is not.
	_, same := m.Start[part]
	if written, plain := m.Start[strings.TrimSuffix(part, ".gz")]; needed || same || plain && !written {
		m.Start[part] = true
	}
}

// required returns the parts that a set needs for the program to start from it.
func (m *model) required() []string {
	return where(slices.Sorted(maps.Keys(m.Start)), func(part string) bool { return m.Start[part] })
}

// judge says what speaks against saving a set, and what the model is once it has been saved all the same.
// With hold, the checkpoint before it must then be pinned.
func (m model) judge(c *set, sizes map[place]int64, known shortfall) (f shortfall, next model, hold bool) {
	m.usual, m.trusted = m.usual.namedAs(c), m.trusted.namedAs(c)
	if required := len(m.required()); required > m.Known && known.why == "" {
		// The sets so far lacked what the program needs to start.
		m.Known, m.usual = required, nil
	}
	if m.Doubt != "" && !m.trusted.shortfall(c, sizes, false).grave && known.why == "" {
		m.usual, m.trusted, m.Doubt = m.trusted, nil, ""
	}
	f = known.worse(m.usual.shortfall(c, sizes, true))
	f.grave = f.grave && (f.firm || !c.last)
	switch {
	case f.grave && m.usual != nil:
		if m.trusted == nil {
			m.trusted = m.usual
		}
		m.usual, hold = nil, true
	case f.passes > 1 && m.usual != nil && m.Holds < maxHolds:
		m.Holds, hold = m.Holds+1, true
	}
	m.usual = m.usual.with(sizes)
	return f, m, hold
}

// vouch ends a doubt, on the user's word.
func (m *model) vouch() {
	m.habits, m.trusted = habits{Holds: m.Holds, Assumed: m.Assumed}, nil
}

// remembered is a node's share of a model, as its record has it. Only the first node's has Habits and Read.
type remembered struct {
	Habits  habits              `json:"habits,omitzero"`
	Read    bool                `json:"read,omitempty"` // the launch was seen to read the set that it was given
	Usual   map[string][]int64  `json:"usual,omitempty"`
	Trusted map[string][]int64  `json:"trusted,omitempty"`
	Rivals  map[string][][]byte `json:"rivals,omitempty"` // of the pointers in its care
}

func (m model) shares(nodes int) []remembered {
	shares := make([]remembered, nodes)
	for i := range shares {
		shares[i] = remembered{Usual: map[string][]int64{}, Trusted: map[string][]int64{}}
	}
	for at, sizes := range m.usual {
		shares[at.node].Usual[at.part] = sizes
	}
	for at, sizes := range m.trusted {
		shares[at.node].Trusted[at.part] = sizes
	}
	shares[0].Habits = m.habits
	shares[0].Habits.Start = maps.Clone(m.Start) // orders are sent while writes are heard
	return shares
}

// recall joins the shares. It also takes the set's sizes, since earlier releases kept no model.
func recall(shares []remembered, sizes map[place]int64) model {
	m := model{habits: shares[0].Habits, usual: history{}}
	if m.Doubt != "" {
		m.trusted = history{}
	}
	for node, share := range shares {
		for part, old := range share.Usual {
			if len(old) > 0 {
				m.usual[place{node, part}] = old
			}
		}
		for part, old := range share.Trusted {
			if len(old) > 0 && m.trusted != nil {
				m.trusted[place{node, part}] = old
			}
		}
	}
	if len(m.usual) == 0 {
		m.usual = m.usual.with(sizes)
	}
	return m
}
