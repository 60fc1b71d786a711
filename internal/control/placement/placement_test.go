package placement

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func racks(sizes ...int) (nodes []Node) {
	for r, size := range sizes {
		for i := range size {
			nodes = append(nodes, Node{Name: fmt.Sprintf("r%d-n%03d", r, i), Domain: fmt.Sprint("r", r), Bytes: 40e9})
		}
	}
	return nodes
}

func drawRacks(t *rapid.T) ([]Node, []int) {
	sizes := rapid.SliceOfN(rapid.IntRange(1, 12), 1, 12).Draw(t, "sizes")
	return racks(sizes...), sizes
}

func byName(nodes []Node) map[string]Node {
	index := map[string]Node{}
	for _, node := range nodes {
		index[node.Name] = node
	}
	return index
}

// held returns the bytes of others that each node holds.
func held(nodes []Node, copies int) map[string]int64 {
	partners, load := Partners(nodes, copies), map[string]int64{}
	for _, node := range nodes {
		for _, holder := range partners[node.Name][:copies-1] {
			load[holder] += node.Bytes
		}
	}
	return load
}

func TestPartnersAreSafe(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		nodes, sizes := drawRacks(t)
		copies, diskless := rapid.IntRange(2, 4).Draw(t, "copies"), rapid.IntRange(0, 10).Draw(t, "diskless")
		for i := range nodes {
			nodes[i].Bytes = rapid.Int64Range(0, 5).Draw(t, "bytes")
			nodes[i].Diskless = rapid.IntRange(0, 9).Draw(t, "disk") < diskless
		}
		partners, index := Partners(nodes, copies), byName(nodes)
		require.Equal(t, partners, Partners(rapid.Permutation(nodes).Draw(t, "order"), copies))
		for _, owner := range nodes {
			outside := slices.DeleteFunc(slices.Clone(nodes), func(n Node) bool { return n.Domain == owner.Domain })
			holders, domains := partners[owner.Name], map[string]bool{}
			require.Len(t, holders, min(copies+1, len(outside)))
			for i, name := range holders {
				require.NotEqual(t, owner.Domain, index[name].Domain)
				require.Equal(t, i, slices.Index(holders, name))
				if i < copies-1 {
					domains[index[name].Domain] = true
				}
			}
			require.Len(t, domains, min(copies, len(sizes))-1)
			if owner.Diskless && slices.ContainsFunc(outside, func(n Node) bool { return !n.Diskless }) {
				require.False(t, index[holders[0]].Diskless)
			}
		}
	})
}

// With equal nodes, the least possible peak is set by the largest rack alone.
func TestNoNodeHoldsMoreThanItMust(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		nodes, sizes := drawRacks(t)
		largest := slices.Max(sizes)
		if rest := len(nodes) - largest; rest > 0 {
			peak := slices.Max(slices.Collect(maps.Values(held(nodes, 2))))
			require.EqualValues(t, (largest+rest-1)/rest, peak/40e9)
		}
	})
}

func TestLargeGoesWithSmall(t *testing.T) {
	for _, sizes := range [][]int{{8, 8}, {8, 8, 8}, slices.Repeat([]int{32}, 63), slices.Repeat([]int{1}, 100)} {
		nodes, random := racks(sizes...), rand.New(rand.NewPCG(1, 2))
		var total, peak int64
		for i := range nodes {
			nodes[i].Bytes = 10e9 + random.Int64N(60e9)
			total += nodes[i].Bytes
		}
		load := held(nodes, 2)
		for _, node := range nodes {
			peak = max(peak, node.Bytes+load[node.Name])
		}
		ratio := float64(peak) / (2 * float64(total) / float64(len(nodes)))
		t.Logf("%d racks: the fullest node has %.2f times the mean", len(sizes), ratio)
		require.Less(t, ratio, 1.45)
	}
}

func TestTwoDeadRacksRarelyLoseAShard(t *testing.T) {
	for _, c := range []struct{ racks, dead, fatalPairs int }{{64, 0, 32}, {63, 0, 33}, {64, 1, 36}} {
		nodes := racks(slices.Repeat([]int{32}, c.racks)...)[c.dead:]
		index, fatal := byName(nodes), map[[2]string]bool{}
		for owner, holders := range Partners(nodes, 2) {
			a, b := index[owner].Domain, index[holders[0]].Domain
			fatal[[2]string{min(a, b), max(a, b)}] = true
		}
		t.Logf("%+v: %d pairs of %d", c, len(fatal), c.racks*(c.racks-1)/2)
		require.LessOrEqual(t, len(fatal), c.fatalPairs)
	}
}

func TestALossMovesFewPartners(t *testing.T) {
	nodes := racks(slices.Repeat([]int{32}, 64)...)
	before := Partners(nodes, 2)
	for _, dead := range []int{1, 32} {
		moved := 0
		for rack := range 64 {
			for owner, holders := range Partners(slices.Delete(slices.Clone(nodes), rack*32, rack*32+dead), 2) {
				if holders[0] != before[owner][0] {
					moved++
				}
			}
		}
		t.Logf("losing %d nodes moves %d on average", dead, moved/64)
		require.Less(t, moved/64, len(nodes)/10)
	}
}

func TestSpreadIsEvenAndSteady(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		nodes, sizes := drawRacks(t)
		n, index := rapid.IntRange(0, 9).Draw(t, "n"), byName(nodes)
		current := []string{"dead"}
		for _, node := range rapid.SliceOfN(rapid.SampledFrom(nodes), 0, 7).Draw(t, "current") {
			current = append(current, node.Name)
		}
		chosen, count := Spread(nodes, current, n), map[string]int{}
		require.Len(t, slices.Compact(slices.Sorted(slices.Values(chosen))), min(n, len(nodes)))
		for _, name := range chosen {
			count[index[name].Domain]++
		}
		for _, name := range chosen {
			in := index[name].Domain
			for r, size := range sizes {
				if have := count[fmt.Sprint("r", r)]; have < size {
					require.LessOrEqual(t, count[in], have+1)
				}
			}
			for _, old := range current[1:] {
				// No dropped member could take a newcomer's place and leave the spread as even.
				if out := index[old].Domain; !slices.Contains(chosen, old) && !slices.Contains(current, name) {
					require.True(t, out != in && count[out] >= count[in])
				}
			}
		}
		require.ElementsMatch(t, chosen, Spread(nodes, chosen, n))
	})
}

func TestSpare(t *testing.T) {
	all := racks(3, 3, 2)
	spares := []Node{all[2], all[5], all[7]}
	spare, _ := Spare(spares, all, all[3])
	require.Equal(t, all[5], spare, "the dead node's rack")
	spare, _ = Spare(spares, all, Node{Domain: "gone"})
	require.Equal(t, all[7], spare, "the emptiest rack")
	_, ok := Spare(spares[:1], all, spares[0])
	require.False(t, ok)
}

func BenchmarkPartners(b *testing.B) {
	for name, sizes := range map[string][]int{"racks": slices.Repeat([]int{32}, 313), "lopsided": append(slices.Repeat([]int{1}, 4000), 6000)} {
		nodes := racks(sizes...)
		for i := range nodes {
			nodes[i].Bytes += rand.Int64N(10e9)
		}
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				Partners(nodes, 2)
			}
		})
	}
}
