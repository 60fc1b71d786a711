package watched

import (
	"strings"
	"time"
)

// bursts tells tiles whose numbers do not count up by one. They are begun at once, and the same
// numbers come again after a much longer pause.
type bursts struct {
	labels  []string // of this burst
	lastNs  int64
	longest time.Duration // between two labels of this burst

	head    string          // what the labels of the burst before share, up to a separator
	tails   map[string]bool // and the rest of each
	repeats int             // of those, in this burst
}

// repeat takes the first file of a set, and reports whether it seems to be a tile.
func (b *bursts) repeat(m matcher, label string, w write) bool {
	pause := time.Duration(w.ModifiedNs - b.lastNs).Abs()
	if b.lastNs = w.ModifiedNs; pause <= rewriteGap {
		b.longest = max(b.longest, pause)
	} else if pause > 4*b.longest {
		head, tails := splitLabels(b.labels)
		*b = bursts{lastNs: b.lastNs, head: head, tails: tails}
	} else {
		*b = bursts{lastNs: b.lastNs}
	}
	if len(b.labels) < keptStates {
		b.labels = append(b.labels, label)
	}
	for i := range len(label) {
		if b.tails[label[i:]] && i > 0 && label[:i] != b.head && m.splits(w.Path, label, label[:i]) {
			b.repeats++
		}
	}
	return b.repeats > 1
}

// splitLabels returns the numbers that labels begin with alike, and the rest of each with its separator.
func splitLabels(labels []string) (head string, tails map[string]bool) {
	if len(labels) < 2 {
		return "", nil
	}
	head, tails = labels[0], map[string]bool{}
	for _, label := range labels {
		for head != "" && (!strings.HasPrefix(label, head) || len(label) == len(head) || isDigit(label, len(head)) || !isDigit(head, len(head)-1)) {
			head = head[:len(head)-1]
		}
	}
	if head == "" {
		return "", nil
	}
	for _, label := range labels {
		tails[label[len(head):]] = true
	}
	return head, tails
}
