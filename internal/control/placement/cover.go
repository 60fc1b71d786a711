package placement

import "slices"

// Place is where a node stands.
type Place struct {
	Rack string
	// Zone is the widest domain around the rack whose loss the job is to survive. It is empty if that is the rack itself.
	Zone string
}

// mostCopies is the largest --copies.
const mostCopies = 3

// Cover collects the places of the holders of one bundle or record, and says whether they are far enough apart.
// They are if they lie in as many racks as there are to be copies, and in two zones.
type Cover struct {
	copies   int
	racks    [mostCopies]string
	count    int // of racks
	first    Place
	twoZones bool
}

// NewCover returns a Cover for two or three copies, with the holders that it has so far.
func NewCover(copies int, holders ...Place) Cover {
	c := Cover{copies: copies}
	for _, p := range holders {
		c.Add(p)
	}
	return c
}

// Add takes in a holder.
func (c *Cover) Add(p Place) {
	if c.hasRack(p) {
		return
	}
	if c.count == 0 {
		c.first = p
	} else if p.Zone == "" || p.Zone != c.first.Zone {
		c.twoZones = true
	}
	if c.count < len(c.racks) {
		c.racks[c.count] = p.Rack
		c.count++
	}
}

// Lacks returns the fewest further holders that would suffice.
func (c Cover) Lacks() int {
	if c.twoZones {
		return max(0, c.copies-c.count)
	}
	return max(1, c.copies-c.count)
}

// Racks counts those of the holders, up to the most copies that there can be.
func (c Cover) Racks() int { return c.count }

// Suffices reports whether the holders are far enough apart.
func (c Cover) Suffices() bool { return c.Lacks() == 0 }

// Helps reports whether a holder at p would leave fewer lacking. Once none is, a holder in any further rack helps.
func (c Cover) Helps(p Place) bool {
	if c.Suffices() {
		return !c.hasRack(p)
	}
	lacked := c.Lacks()
	c.Add(p)
	return c.Lacks() < lacked
}

func (c Cover) hasRack(p Place) bool { return slices.Contains(c.racks[:c.count], p.Rack) }
