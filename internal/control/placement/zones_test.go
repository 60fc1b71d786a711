package placement

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// rows returns nodes whose zones are their rows. Each row is given as the sizes of its racks.
func rows(all ...[]int) (nodes []Node) {
	for row, sizes := range all {
		for _, n := range racks(sizes...) {
			prefix := fmt.Sprint("row", row)
			n.Name, n.Domain, n.Zone = prefix+n.Name, prefix+n.Domain, prefix
			nodes = append(nodes, n)
		}
	}
	return nodes
}

func evenRows(count, racks int) []Node {
	return rows(slices.Repeat([][]int{slices.Repeat([]int{32}, racks)}, count)...)
}

func drawRows(t *rapid.T) []Node {
	return rows(rapid.SliceOfN(rapid.SliceOfN(rapid.IntRange(1, 6), 1, 4), 2, 5).Draw(t, "rows")...)
}

func placeOf(n Node) Place { return Place{n.Domain, n.Zone} }

func TestTheFirstPartnersCoverRacksAndZones(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		nodes, copies, split := drawRows(t), rapid.IntRange(2, 3).Draw(t, "copies"), rapid.Bool().Draw(t, "split")
		all := NewCover(copies)
		for i := range nodes {
			nodes[i].Bytes, nodes[i].Diskless = rapid.Int64Range(0, 5).Draw(t, "bytes"), rapid.Bool().Draw(t, "diskless")
			if split && nodes[i].Zone == "row0" {
				nodes[i].Zone = ""
			}
			all.Add(placeOf(nodes[i]))
		}
		partners, index := Partners(nodes, copies), byName(nodes)
		require.Equal(t, partners, Partners(rapid.Permutation(nodes).Draw(t, "order"), copies))
		for _, owner := range nodes {
			cover := NewCover(copies, placeOf(owner))
			for i, name := range partners[owner.Name] {
				require.Equal(t, i, slices.Index(partners[owner.Name], name))
				if i < copies-1 {
					cover.Add(placeOf(index[name]))
				} else {
					require.True(t, NewCover(2, placeOf(owner), placeOf(index[name])).Suffices(), "a hedge is in another zone")
				}
			}
			require.Equal(t, all.Suffices(), cover.Suffices())
		}
	})
}

func TestNoNodeHoldsMoreThanItsRowMust(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		nodes, sizes := drawRows(t), map[string]int{}
		for _, n := range nodes {
			sizes[n.Zone]++
		}
		largest := slices.Max(slices.Collect(maps.Values(sizes)))
		peak := slices.Max(slices.Collect(maps.Values(held(nodes, 2))))
		require.EqualValues(t, dividedUp(largest, len(nodes)-largest), peak/40e9)
	})
}

func TestRowsKeepRacksPairedAndLoadsEven(t *testing.T) {
	for _, c := range []struct {
		name               string
		nodes              []Node
		copies, fatalPairs int
		uneven             bool
		peak               float64
	}{
		{"16 rows", evenRows(16, 4), 2, 32, false, 1},
		{"2 rows", evenRows(2, 32), 2, 32, false, 1},
		{"2 rows, less a node", evenRows(2, 32)[1:], 2, 96, false, 1.5},
		{"3 rows", evenRows(3, 21), 2, 128, false, 1},
		{"2 rows of uneven nodes", evenRows(2, 32), 2, 96, true, 1.45},
		{"16 rows of uneven nodes", evenRows(16, 4), 2, 96, true, 1.45},
		{"2 rows, 3 copies", evenRows(2, 32), 3, 32, false, 1},
		{"16 rows, 3 copies", evenRows(16, 4), 3, 512, false, 1},
	} {
		random, total, peak := rand.New(rand.NewPCG(1, 2)), int64(0), int64(0)
		for i := range c.nodes {
			if c.uneven {
				c.nodes[i].Bytes = 10e9 + random.Int64N(60e9)
			}
			total += c.nodes[i].Bytes
		}
		index, load, fatal := byName(c.nodes), held(c.nodes, c.copies), map[[2]string]bool{}
		for owner, holders := range Partners(c.nodes, c.copies) {
			a, b := index[owner].Domain, index[holders[0]].Domain
			fatal[[2]string{min(a, b), max(a, b)}], peak = true, max(peak, index[owner].Bytes+load[owner])
		}
		ratio := float64(peak) * float64(len(c.nodes)) / float64(int64(c.copies)*total)
		t.Logf("%s: %d pairs of racks share a bundle, and the fullest node has %.2f times the mean", c.name, len(fatal), ratio)
		require.LessOrEqual(t, len(fatal), c.fatalPairs, c.name)
		require.LessOrEqual(t, ratio, c.peak, c.name)
	}
}

func TestVotersSpreadOverZonesAndThenRacks(t *testing.T) {
	nodes := rows([]int{3, 3, 3, 3}, []int{3}, []int{3, 3})
	inZone, inRack := map[string]int{}, map[string]int{}
	for _, name := range Spread(nodes, nil, 5) {
		inZone[byName(nodes)[name].Zone]++
		inRack[byName(nodes)[name].Domain]++
	}
	require.Equal(t, map[string]int{"row0": 2, "row1": 1, "row2": 2}, inZone)
	require.Len(t, inRack, 5)
}

func TestASpareOfTheSameRowComesBeforeAnEmptierRack(t *testing.T) {
	all := rows([]int{2, 3}, []int{1})
	spare, _ := Spare([]Node{all[4], all[5]}, all, all[0])
	require.Equal(t, all[4], spare)
}

func TestAZoneIsTheWidestDomainThatTheOthersCanBear(t *testing.T) {
	const share, plenty = int64(40e9), math.MaxInt64
	rack := func(name string, takers int, room int64, within ...string) Rack {
		return Rack{Name: name, Takers: takers, Room: room, Within: append([]string{"top"}, within...)}
	}
	twoRows := func(a, b int, room int64) []Rack {
		return []Rack{rack("a1", a/2, room, "a"), rack("a2", a-a/2, room, "a"), rack("b1", b, room, "b")}
	}
	both, onlyB := map[string]string{"a1": "a", "a2": "a", "b1": "b"}, map[string]string{"b1": "b"}
	cut := twoRows(64, 64, plenty)
	cut[0].Apart = []string{"b1"}
	for name, c := range map[string]struct {
		racks  []Rack
		shares int
		bytes  int64
		want   map[string]string
	}{
		"even rows need no more room":    {twoRows(64, 64, 0), 128, share, both},
		"spares make up for a large row": {twoRows(66, 62, 0), 124, share, both},
		"four to one":                    {twoRows(128, 32, plenty), 160, share, both},
		"four to one with no room":       {twoRows(128, 32, 5*share), 160, share, onlyB},
		"thirty to one":                  {twoRows(60, 2, plenty), 62, share, onlyB},
		"thirty to one of small states":  {twoRows(60, 2, plenty), 62, 1 << 20, both},
		"a thousand to one of those":     {twoRows(2046, 2, plenty), 2048, 1, onlyB},
		"the other row is sick":          {twoRows(64, 0, plenty), 128, share, onlyB},
		"the other row is down":          {twoRows(64, 0, plenty)[:2], 128, share, map[string]string{}},
		"a rack reaches no other row":    {cut, 128, share, onlyB},
		"nodes that name only their row": {
			append(twoRows(64, 96, plenty), rack("a", 32, plenty)),
			192, share, map[string]string{"a": "a", "a1": "a", "a2": "a", "b1": "b"},
		},
		"the other row has next to no room": {
			append(twoRows(64, 0, plenty)[:2], rack("b1", 64, share/2, "b")), 64, share, onlyB,
		},
		"a large hall is taken by rows": {
			[]Rack{rack("a1", 100, plenty, "h", "a"), rack("b1", 100, plenty, "h", "b"), rack("c1", 4, plenty, "g", "c")},
			204, share, map[string]string{"a1": "a", "b1": "b", "c1": "g"},
		},
	} {
		require.Equal(t, c.want, Zones(c.racks, Load{c.shares, int64(c.shares) * c.bytes, 2}), name)
	}
}

func BenchmarkPartnersInRows(b *testing.B) {
	nodes := evenRows(2, 128)
	for _, copies := range []int{2, 3} {
		b.Run(fmt.Sprint(copies), func(b *testing.B) {
			for b.Loop() {
				Partners(nodes[1:], copies)
			}
		})
	}
}
