package placement

import (
	"cmp"
	"math"
	"slices"
)

// Shelf is a keeper.
type Shelf struct {
	Name  string
	Place Place
	Room  int64 // the bytes that it can yet take
	Load  int64 // those that it is fetching already
}

// Parcel is a bundle that keepers are to have.
type Parcel struct {
	Bytes int64
	Held  []Place // by keepers, or on its way to them
}

// Shelving works out which shelves should fetch each parcel, so that it has so many copies, and no more. Every keeper gets about the
// same bytes to fetch, as far as room allows. If not all fits, the first parcels are placed, and the rest as well as can be.
// Among thousands of nodes that takes longer than a leader's step may, so it is done a part at a time.
type Shelving struct {
	To   [][]int // the shelves of each parcel
	Fits bool

	parcels []Parcel
	given   []Shelf
	copies  int
	least   int64 // of the parcels' sizes

	byRoom  bool // and not by load. The zone with the most room then has a part in every parcel, or the others would run out first
	shelves []Shelf
	aisles  []*aisle
	next    int // parcel
}

// aisle is the shelves of one rack that have room left, the best first.
type aisle struct {
	place    Place
	shelves  []int
	zoneRoom *int64 // of all aisles in its zone
}

// StepEffort is the part that one step does: so many looks at a shelf, which take about 15 ms.
const StepEffort = 1 << 20

// Shelve begins a Shelving.
func Shelve(parcels []Parcel, shelves []Shelf, copies int) *Shelving {
	s := &Shelving{parcels: parcels, given: shelves, copies: copies, least: math.MaxInt64}
	for _, p := range parcels {
		s.least = min(s.least, p.Bytes)
	}
	s.begin(false)
	return s
}

func (s *Shelving) begin(byRoom bool) {
	s.To, s.Fits, s.byRoom, s.shelves, s.next = make([][]int, len(s.parcels)), true, byRoom, slices.Clone(s.given), 0
	s.aisles = aislesOf(s.shelves, s.order)
}

// Advance goes on until effort is used up, and reports whether To and Fits are final.
func (s *Shelving) Advance(effort *int) (done bool) {
	for s.next < len(s.parcels) && *effort > 0 {
		if s.place(s.next, effort) {
			s.next++
		} else if s.byRoom {
			s.Fits, s.next = false, s.next+1
		} else {
			s.begin(true)
		}
	}
	return s.next == len(s.parcels)
}

// Settle is Advance for a caller that wants only Fits.
func (s *Shelving) Settle(effort *int) (done bool) { return s.Advance(effort) || !s.Fits }

func (s *Shelving) order(a, b int) int {
	x, y := &s.shelves[a], &s.shelves[b]
	if x.Room != y.Room && (s.byRoom || x.Load == y.Load) {
		return cmp.Compare(y.Room, x.Room)
	} else if x.Load != y.Load {
		return cmp.Compare(x.Load, y.Load)
	}
	return a - b
}

// place reports whether a parcel has got all of its copies.
func (s *Shelving) place(parcel int, effort *int) bool {
	const toMove = 32 // looks that a copy costs beside the search
	p := s.parcels[parcel]
	for cover := NewCover(s.copies, p.Held...); !cover.Suffices(); *effort -= toMove {
		best, at := s.search(p.Bytes, cover, effort)
		if best == nil {
			return false
		}
		chosen := best.shelves[at]
		shelf := &s.shelves[chosen]
		shelf.Room, shelf.Load, *best.zoneRoom = shelf.Room-p.Bytes, shelf.Load+p.Bytes, *best.zoneRoom-p.Bytes
		if best.shelves = slices.Delete(best.shelves, at, at+1); shelf.Room >= s.least {
			at, _ = slices.BinarySearchFunc(best.shelves, chosen, s.order)
			best.shelves = slices.Insert(best.shelves, at, chosen)
		}
		s.To[parcel] = append(s.To[parcel], chosen)
		cover.Add(best.place)
	}
	return true
}

// search returns the best shelf that has the room and adds to cover, by its position in its aisle.
func (s *Shelving) search(bytes int64, cover Cover, effort *int) (best *aisle, at int) {
	for _, a := range s.aisles {
		*effort--
		for i, shelf := range a.shelves {
			if best != nil && cmp.Or(a.rival(best, s.byRoom), s.order(shelf, best.shelves[at])) > 0 {
				break
			} else if s.shelves[shelf].Room >= bytes {
				if cover.Helps(a.place) {
					best, at = a, i
				}
				break
			} else if s.byRoom {
				break
			}
			*effort--
		}
	}
	return best, at
}

// MayFit reports whether the shelves' room adds up to the bytes of the copies that they lack. If not, no Shelving fits.
func MayFit(shelves []Shelf, lacking int64) bool {
	for i := 0; i < len(shelves) && lacking > 0; i++ {
		lacking -= max(0, shelves[i].Room)
	}
	return lacking <= 0
}

// rival is negative if a goes before other for its zone's sake.
func (a *aisle) rival(other *aisle, byRoom bool) int {
	if !byRoom {
		return 0
	}
	return cmp.Compare(*other.zoneRoom, *a.zoneRoom)
}

func aislesOf(shelves []Shelf, order func(a, b int) int) (aisles []*aisle) {
	byPlace, rooms := map[Place]*aisle{}, map[Place]*int64{}
	for i, s := range shelves {
		if rooms[s.Place.widest()] == nil {
			rooms[s.Place.widest()] = new(int64)
		}
		if byPlace[s.Place] == nil {
			byPlace[s.Place] = &aisle{place: s.Place, zoneRoom: rooms[s.Place.widest()]}
			aisles = append(aisles, byPlace[s.Place])
		}
		a := byPlace[s.Place]
		a.shelves, *a.zoneRoom = append(a.shelves, i), *a.zoneRoom+min(max(0, s.Room), mostRoom)
	}
	for _, a := range aisles {
		slices.SortFunc(a.shelves, order)
	}
	return aisles
}

// mostRoom keeps the sum of a zone's room from overflowing, if nodes have no cap.
const mostRoom = 1 << 48

// widest returns the place of the domain whose loss the job is to survive.
func (p Place) widest() Place {
	if p.Zone != "" {
		return Place{Zone: p.Zone}
	}
	return p
}

// Balanced reports whether the loss of any one domain would leave half of the keepers. With fewer, no new epoch could begin by itself.
func Balanced(keepers []Shelf) bool {
	inZone := map[Place]int{}
	for _, s := range keepers {
		if inZone[s.Place.widest()]++; 2*inZone[s.Place.widest()] > len(keepers) {
			return false
		}
	}
	return true
}

// BalancedFrom returns the least count, from the given one on, of the first candidates that are Balanced, or else that of all.
func BalancedFrom(candidates []Shelf, count int) int {
	inZone, most := map[Place]int{}, 0
	for i, s := range candidates {
		inZone[s.Place.widest()]++
		if most = max(most, inZone[s.Place.widest()]); i+1 >= count && 2*most <= i+1 {
			return i + 1
		}
	}
	return len(candidates)
}

// MayJoin reports whether keepers that take in a candidate can still be balanced once they are so many.
func MayJoin(keepers []Shelf, candidate Shelf, wanted int) bool {
	neighbors := 0
	for _, s := range keepers {
		if s.Place.widest() == candidate.Place.widest() {
			neighbors++
		}
	}
	return len(keepers) < wanted && 2*(neighbors+1) <= wanted
}

// Recruit returns the candidates in the order in which they should join the keepers. Each comes from the zone that has the
// fewest so far, and there from the rack that has the fewest. So no domain's loss takes more of them than it must, and no uplink carries more.
func Recruit(keepers, candidates []Shelf) []Shelf {
	inZone, inRack, waiting := map[Place]int{}, map[Place]int{}, map[Place][]Shelf{}
	for _, s := range keepers {
		inZone[s.Place.widest()]++
		inRack[s.Place]++
	}
	var racks []Place
	for _, s := range slices.SortedStableFunc(slices.Values(candidates), func(a, b Shelf) int { return cmp.Compare(b.Room, a.Room) }) {
		if waiting[s.Place] == nil {
			racks = append(racks, s.Place)
		}
		waiting[s.Place] = append(waiting[s.Place], s)
	}
	order := make([]Shelf, 0, len(candidates))
	for len(racks) > 0 {
		rack := slices.MinFunc(racks, func(a, b Place) int { return cmp.Or(inZone[a.widest()]-inZone[b.widest()], inRack[a]-inRack[b]) })
		order, waiting[rack] = append(order, waiting[rack][0]), waiting[rack][1:]
		inZone[rack.widest()]++
		if inRack[rack]++; len(waiting[rack]) == 0 {
			racks = slices.DeleteFunc(racks, func(p Place) bool { return p == rack })
		}
	}
	return order
}
