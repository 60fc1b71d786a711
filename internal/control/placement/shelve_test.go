package placement

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func shelvesIn(racks, count int, room int64) (shelves []Shelf) {
	for i := range count {
		shelves = append(shelves, Shelf{Name: fmt.Sprint("node", i), Place: Place{Rack: fmt.Sprint("rack", i%racks)}, Room: room})
	}
	return shelves
}

// inParts places one parcel at a time.
func inParts(parcels []Parcel, shelves []Shelf, copies int) *Shelving {
	shelving := Shelve(parcels, shelves, copies)
	for !shelving.Advance(new(1)) {
	}
	return shelving
}

// loads checks that each parcel has just its copies, far enough apart and within the room, and returns what each shelf has to fetch.
func loads(t *testing.T, parcels []Parcel, shelves []Shelf, copies int) []int64 {
	shelving := inParts(parcels, shelves, copies)
	require.True(t, shelving.Fits)
	taken := make([]int64, len(shelves))
	for i, p := range parcels {
		cover := NewCover(copies, p.Held...)
		for _, s := range shelving.To[i] {
			require.False(t, cover.Suffices(), "a copy too many")
			cover.Add(shelves[s].Place)
			taken[s] += p.Bytes
			require.LessOrEqual(t, taken[s], shelves[s].Room)
		}
		require.True(t, cover.Suffices())
	}
	return taken
}

func TestKeepersGetEvenLoads(t *testing.T) {
	for _, c := range []struct{ nodes, keepers, racks, copies int }{{2048, 180, 32, 2}, {2048, 180, 2, 2}, {2048, 181, 3, 2}, {8192, 360, 128, 3}} {
		var parcels []Parcel
		var all int64
		for i := range c.nodes {
			parcels = append(parcels, Parcel{Bytes: int64(60e9 - 40e9*i/c.nodes)})
			all += int64(c.copies) * parcels[i].Bytes
		}
		require.Less(t, float64(slices.Max(loads(t, parcels, shelvesIn(c.racks, c.keepers, 1<<50), c.copies))), 1.03*float64(all)/float64(c.keepers), "%+v", c)
	}
}

func TestTheRoomiestZoneHasAPartInEveryParcel(t *testing.T) {
	shelves := shelvesIn(3, 3, 5)
	shelves[2].Room = 10
	require.Equal(t, []int64{5, 5, 10}, loads(t, slices.Repeat([]Parcel{{Bytes: 1}}, 10), shelves, 2))
}

func TestCopiesGoToTwoZones(t *testing.T) {
	shelves := shelvesIn(4, 4, 100)
	for i := range shelves {
		shelves[i].Place.Zone = fmt.Sprint("row", i/3)
	}
	require.Equal(t, []int64{2, 2, 2, 6}, loads(t, slices.Repeat([]Parcel{{Bytes: 1}}, 6), shelves, 2))
}

func TestWhatKeepersHaveIsNotFetchedAgain(t *testing.T) {
	shelves := shelvesIn(2, 2, 1)
	parcels := []Parcel{{1, []Place{shelves[0].Place}}, {1, []Place{shelves[0].Place, shelves[1].Place}}}
	require.Equal(t, []int64{0, 1}, loads(t, parcels, shelves, 2))
}

func TestWhatDoesNotFitIsSaidSo(t *testing.T) {
	parcels := slices.Repeat([]Parcel{{Bytes: 2}}, 3)
	for name, shelves := range map[string][]Shelf{"one rack": shelvesIn(1, 9, 100), "too small": shelvesIn(9, 99, 1), "too few": shelvesIn(2, 2, 5), "none": nil} {
		require.False(t, inParts(parcels, shelves, 2).Fits, name)
	}
}

func TestRecruitsComeFromEveryZoneAndRackInTurn(t *testing.T) {
	nodes := shelvesIn(5, 50, 1)
	for i := range nodes {
		nodes[i].Place.Zone = fmt.Sprint("row", i%5/3)
	}
	racks := map[string]int{}
	for _, s := range append(Recruit(nodes[:1], nodes[1:])[:11], nodes[0]) {
		racks[s.Place.Rack]++
	}
	require.Equal(t, map[string]int{"rack0": 2, "rack1": 2, "rack2": 2, "rack3": 3, "rack4": 3}, racks)
}

func TestHalyardEndsOnAbout180Keepers(t *testing.T) {
	e := Ending{Nodes: 2048, Bytes: 80e12, Copies: 2, Rate: 10e9, Drain: 1024 * time.Second}
	require.InDelta(t, 180, e.Best(), 5)
	require.Less(t, e.NodeSeconds(e.Best()), e.NodeSeconds(e.Nodes)/6)
	e.Bytes *= 2
	require.InDelta(t, 253, e.Best(), 5, "with both checkpoints that are kept by default")
	require.Less(t, e.NodeSeconds(e.Best()), e.NodeSeconds(e.Nodes)/4)
	e.Drain = time.Second
	require.InEpsilon(t, e.NodeSeconds(e.Nodes), e.NodeSeconds(e.Best()), 0.05, "the drain ends about as soon as any gathering would")
}
