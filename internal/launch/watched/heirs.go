package watched

import (
	"slices"
	"strings"
)

// The files in a set's directory may have the label in their names too, as output_3/amr_3.out1 has. A part then goes by another name in
// each set. No name shows that by itself, since rank_3.dat may be a rank's. So a part's heir is looked for only once the part has gone.

// stems returns a part with one mention of a label taken out, for each mention, and with all of them.
func (n naming) stems(part, label string) (stems []string) {
	if n.reused() || label == "" {
		return nil
	}
	head, tail := cutAtLabel(part)
	all := tail
	for _, m := range slices.Backward(n.mentions(tail, label)) {
		stems, all = append(stems, head+tail[:m.from]+"*"+tail[m.to:]), all[:m.from]+"*"+all[min(m.to, len(all)):]
	}
	if len(stems) > 1 {
		stems = append(stems, head+all)
	}
	return stems
}

// cutAtLabel cuts a part after the last label that its pattern has.
func cutAtLabel(part string) (head, tail string) {
	i := strings.LastIndex(part, "*") + 1
	return part[:i], part[i:]
}

// index lets heirOf find a part of c.
func (c *set) index(n naming, at place) {
	for _, stem := range n.stems(at.part, c.label) {
		if c.stems == nil {
			c.naming, c.stems = n, map[place]place{}
		}
		c.stems[place{at.node, stem}] = at
	}
}

// heirOf returns the part of c that is another set's part: the same, or else one that only has c's label in the place
// of some other, and that is not known from that set.
func (c *set) heirOf(at place, known func(place) bool) (place, bool) {
	if c.has(at) || c.stems == nil {
		return at, c.has(at)
	}
	_, tail := cutAtLabel(at.part)
	numbers := digits.FindAllStringIndex(tail, -1)
	for i, first := range numbers {
		for _, last := range numbers[i:] {
			for _, stem := range c.naming.stems(at.part, tail[first[0]:last[1]]) {
				if heir, ok := c.stems[place{at.node, stem}]; ok && c.has(heir) && !known(heir) {
					return heir, true
				}
			}
		}
	}
	return at, false
}

// follows reports whether c has a part of another set, or its heir.
func (c *set) follows(other *set, at place) bool {
	_, ok := c.heirOf(at, other.has)
	return ok
}

// namedAs returns h with the names that its parts have in c.
func (h history) namedAs(c *set) history {
	if h == nil || c.stems == nil {
		return h
	}
	named := history{}
	for at, sizes := range h {
		heir, _ := c.heirOf(at, func(at place) bool { return h[at] != nil || named[at] != nil })
		named[heir] = sizes
	}
	return named
}
