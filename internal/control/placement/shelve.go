package placement

import (
	"cmp"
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

// Shelve returns the shelves that should fetch each parcel, so that it has so many copies, and no more. Every keeper gets
// about the same bytes to fetch, as far as room allows. If not all fits, the first parcels are placed, and the rest as well as can be.
func Shelve(parcels []Parcel, shelves []Shelf, copies int) (to [][]int, fits bool) {
	if to, fits = shelve(parcels, shelves, copies, false); fits {
		return to, true
	}
	return shelve(parcels, shelves, copies, true)
}

// aisle is the shelves of one rack, the best first.
type aisle struct {
	place    Place
	shelves  []int
	zoneRoom *int64 // of all aisles in its zone
}

// shelve goes by load, or else by room. The zone with the most room must then have a part in every parcel, or the others run out first.
func shelve(parcels []Parcel, shelves []Shelf, copies int, byRoom bool) (to [][]int, fits bool) {
	shelves = slices.Clone(shelves)
	order := func(a, b int) int {
		byLoad, bySpace := cmp.Compare(shelves[a].Load, shelves[b].Load), cmp.Compare(shelves[b].Room, shelves[a].Room)
		if byRoom {
			return cmp.Or(bySpace, byLoad, a-b)
		}
		return cmp.Or(byLoad, bySpace, a-b)
	}
	aisles := aislesOf(shelves, order)
	to, fits = make([][]int, len(parcels)), true
	for i, p := range parcels {
		for cover := NewCover(copies, p.Held...); !cover.Suffices(); {
			var best *aisle
			var at int
			for _, a := range aisles {
				j := slices.IndexFunc(a.shelves, func(s int) bool { return shelves[s].Room >= p.Bytes })
				if j < 0 || !cover.Helps(a.place) {
					continue
				}
				if best == nil || cmp.Or(a.rival(best, byRoom), order(a.shelves[j], best.shelves[at])) < 0 {
					best, at = a, j
				}
			}
			if best == nil {
				fits = false
				break
			}
			s := best.shelves[at]
			shelves[s].Room, shelves[s].Load, *best.zoneRoom = shelves[s].Room-p.Bytes, shelves[s].Load+p.Bytes, *best.zoneRoom-p.Bytes
			best.shelves = slices.Delete(best.shelves, at, at+1)
			at, _ = slices.BinarySearchFunc(best.shelves, s, order)
			best.shelves, to[i] = slices.Insert(best.shelves, at, s), append(to[i], s)
			cover.Add(best.place)
		}
	}
	return to, fits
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
