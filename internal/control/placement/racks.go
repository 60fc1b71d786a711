package placement

import "slices"

// Partners plans by zones, as if each were one rack. This file has what is left to do for a zone of several racks.

// splitRacks returns the members of each of d's racks.
func (d *domain) splitRacks() (racks [][]*member) {
	first := 0
	for i, m := range d.members {
		if i+1 == len(d.members) || d.members[i+1].Domain != m.Domain {
			racks, first = append(racks, d.members[first:i+1]), i+1
		}
	}
	return racks
}

// shareOut returns the incoming bundles of each of d's racks, in their order. Owners that are neighbours go
// to the same rack, so that a rack shares bundles with only a few others, and two dead racks rarely lose one.
func (d *domain) shareOut(weight func(*member) float64) [][]*member {
	if len(d.racks) == 1 {
		return [][]*member{d.incoming}
	}
	quotas, rackOf := d.rackQuotas(weight), make(map[*member]int, len(d.incoming))
	rack, left := 0, quotas[0]
	for _, owner := range slices.SortedFunc(slices.Values(d.incoming), func(a, b *member) int { return a.position() - b.position() }) {
		const rounding = 1.001 // or a quota of one and a half would go either way, and two of those could both get two
		for rack+1 < len(quotas) && left < rounding*weight(owner)/2 {
			rack++
			left += quotas[rack]
		}
		rackOf[owner], left = rack, left-weight(owner)
	}
	shares := make([][]*member, len(d.racks))
	for _, owner := range d.incoming {
		shares[rackOf[owner]] = append(shares[rackOf[owner]], owner)
	}
	return shares
}

// rackQuotas finds the level of load a node at which d's racks take all that comes in.
func (d *domain) rackQuotas(weight func(*member) float64) []float64 {
	sum := func(members []*member) (total float64) {
		for _, m := range members {
			total += weight(m)
		}
		return total
	}
	own, quotas, incoming := make([]float64, len(d.racks)), make([]float64, len(d.racks)), sum(d.incoming)
	for i, rack := range d.racks {
		own[i] = sum(rack)
	}
	raiseLevel(incoming+sum(d.members), func(level float64) bool {
		taken := 0.0
		for i, rack := range d.racks {
			quotas[i] = max(0, level*float64(len(rack))-own[i])
			taken += quotas[i]
		}
		return taken >= incoming
	})
	return quotas
}

// addRack gives each member a holder in a further rack, of any zone. All look equally far along the ring, so that each node gets one
// bundle. Of a few distances, it takes the one at which the fewest find a rack that they have already.
func addRack(ring []*member, domains []*domain) {
	widest := 0
	for _, d := range domains {
		for _, rack := range d.racks {
			widest = max(widest, len(rack))
		}
	}
	best, fewest := 0, len(ring)+1
	for _, distance := range []int{widest, 2 * widest, 3 * widest, len(ring) - widest} {
		clashes := 0
		for i, m := range ring {
			if m.hasRackOf(ring[(i+distance)%len(ring)]) {
				clashes++
			}
		}
		if clashes < fewest {
			best, fewest = distance, clashes
		}
	}
	extra := map[*member]int{}
	for i, m := range ring {
		holder := ring[(i+best)%len(ring)]
		if m.hasRackOf(holder) {
			if holder = m.leastBurdened(ring, i+best, extra); holder == nil {
				continue
			}
			extra[holder]++
		}
		m.holders = append(m.holders, holder)
	}
}

// leastBurdened returns the first node from a place in the ring that has the fewest extra bundles, and is in a rack that m lacks.
func (m *member) leastBurdened(ring []*member, from int, extra map[*member]int) (best *member) {
	for i := range ring {
		next := ring[(from+i)%len(ring)]
		if m.hasRackOf(next) {
			continue
		} else if extra[next] == 0 {
			return next
		} else if best == nil || extra[next] < extra[best] {
			best = next
		}
	}
	return best
}

func (m *member) hasRackOf(other *member) bool {
	return other.Domain == m.Domain || slices.ContainsFunc(m.holders, func(h *member) bool { return h.Domain == other.Domain })
}

// inFurtherRack returns a node of a holder's zone, if that is not m's own, in a rack that has no copy yet.
func (m *member) inFurtherRack() *member {
	for _, holder := range m.holders {
		racks := holder.domain.racks
		for step := 1; step < len(racks) && holder.domain != m.domain; step++ {
			if rack := racks[(holder.rack+step)%len(racks)]; !m.hasRackOf(rack[0]) {
				return rack[holder.index%len(rack)]
			}
		}
	}
	return nil
}
