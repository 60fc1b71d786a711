package fitness

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/control/placement"
	"halyard.example/kedge/internal/format/pb"
)

var start = time.Unix(1e9, 0)

// network gives the share of packets that a path loses.
type network func(from, to Node) float64

// sounded returns what racks of a size would report after eight beats.
func sounded(seed uint64, racks, size int, loss network, down ...string) (s Survey) {
	var nodes []placement.Node
	positions := map[string]int{}
	for i := range racks * size {
		n := placement.Node{Name: fmt.Sprint("n", i), Domain: fmt.Sprint("r", i/size)}
		nodes, positions[n.Name] = append(nodes, n), i
		s.Nodes = append(s.Nodes, Node{Name: n.Name, Domain: n.Domain, Live: !slices.Contains(down, n.Domain), Works: i/size < racks-1})
	}
	mesh, random := placement.Mesh(nodes), rand.New(rand.NewPCG(seed, 0))
	for to, n := range s.Nodes {
		for _, peer := range mesh[n.Name] {
			share := loss(s.Nodes[positions[peer]], n)
			state := &pb.Path{Quiet: share == 1, Cut: share == 1}
			for beat := 0; beat < 8 && share < 1; beat++ {
				if random.Float64() > math.Pow(1-share, 12) {
					state.Lossy++
				}
			}
			if n.Live {
				s.Paths = append(s.Paths, Path{positions[peer], to, state})
			}
		}
	}
	return s
}

func around(share, others float64, names ...string) network {
	return func(from, to Node) float64 {
		if slices.ContainsFunc([]string{from.Name, from.Domain, to.Name, to.Domain}, func(name string) bool { return slices.Contains(names, name) }) {
			return share
		}
		return others
	}
}

func behindOneSwitch(racks ...string) network {
	return func(from, to Node) float64 {
		if slices.Contains(racks, from.Domain) != slices.Contains(racks, to.Domain) {
			return 0.33
		}
		return 0
	}
}

func parted(one string, others ...string) network {
	return func(from, to Node) float64 {
		if from.Domain == one && slices.Contains(others, to.Domain) || to.Domain == one && slices.Contains(others, from.Domain) {
			return 1
		}
		return 0
	}
}

func verdicts(s Survey) (all []string) {
	for _, f := range Recall(nil, start).Diagnose(s) {
		all = append(all, Explain(&pb.Ailment{Name: f.Name, Cause: f.Cause, Apart: f.Apart}))
	}
	return all
}

func TestWhoIsBlamedForBadPaths(t *testing.T) {
	for name, c := range map[string]struct {
		racks, size int
		loss        network
		down        []string
		want        []string
	}{
		"a rack at 5%":          {4, 8, around(0.05, 0, "r1"), nil, []string{"r1 loses packets"}},
		"a rack at 50%":         {3, 2, around(0.5, 0, "r1"), nil, []string{"r1 loses packets"}},
		"a rack of many":        {64, 16, around(0.05, 0.001, "r9"), nil, []string{"r9 loses packets"}},
		"two of many":           {32, 8, around(0.2, 0, "r3", "r9"), nil, []string{"r3 loses packets", "r9 loses packets"}},
		"two of five":           {5, 2, around(0.33, 0, "r1", "r2"), nil, []string{"r1 loses packets", "r2 loses packets"}},
		"three of eight":        {8, 4, around(0.33, 0, "r1", "r2", "r6"), nil, []string{"r1 loses packets", "r2 loses packets", "r6 loses packets"}},
		"half of them":          {4, 4, around(0.33, 0, "r1", "r2"), nil, nil},
		"two behind one switch": {5, 2, behindOneSwitch("r1", "r2"), nil, []string{"r1 loses packets", "r2 loses packets"}},
		"a rack that drops out": {4, 4, around(0.5, 0, "r1"), []string{"r1"}, []string{"r1 loses packets"}},
		"one node":              {4, 2, around(0.3, 0, "n3"), nil, []string{"n3 loses packets"}},
		"one in two racks":      {2, 4, around(0.3, 0, "n3"), nil, []string{"n3 loses packets"}},
		"one in the only rack":  {1, 12, around(0.3, 0, "n3"), nil, []string{"n3 loses packets"}},
		"one of two racks":      {2, 4, around(0.3, 0, "r1"), nil, []string{"r1 loses packets on its link with r0"}},
		"two racks at 1%":       {2, 4, around(0.01, 0, "r1"), nil, nil},
		"a dead rack":           {4, 4, around(1, 0, "r1"), []string{"r1"}, nil},
		"cut from two":          {5, 4, parted("r1", "r0", "r2"), nil, []string{"r1 is cut off from r0, r2"}},
		"cut from the leader's": {4, 4, parted("r1", "r3"), []string{"r1"}, []string{"r1 is cut off from r3"}},
		"cut from the spares":   {4, 4, parted("r1", "r3"), nil, []string{"r3 is cut off from r1"}},
		"cut from one of many":  {64, 32, parted("r7", "r40"), []string{"r7"}, []string{"r7 is cut off from r40"}},
	} {
		for seed := range uint64(10) {
			require.ElementsMatch(t, c.want, verdicts(sounded(seed, c.racks, c.size, c.loss, c.down...)), "%s, seed %d", name, seed)
		}
	}
}

func TestAGeneralLossBlamesNobody(t *testing.T) {
	for _, shape := range [][3]int{{3, 1, 500}, {3, 2, 500}, {4, 2, 500}, {5, 1, 500}, {5, 2, 500}, {8, 1, 500}, {8, 2, 200}, {4, 8, 100}, {64, 32, 3}} {
		for _, share := range []float64{0.001, 0.005, 0.01, 0.02, 0.05, 0.2, 0.5, 1} {
			for seed := range uint64(shape[2]) {
				require.Empty(t, verdicts(sounded(seed, shape[0], shape[1], around(0, share))), "%v at %v, seed %d", shape, share, seed)
			}
		}
	}
}

func TestTheWayBackIsLongerEachTimeUntilItIsForgotten(t *testing.T) {
	r, now := Recall(nil, start), start
	rest := func() time.Duration {
		began := now
		for r.Note(Finding{Subject: Subject{"r1", true}, Cause: pb.Ailment_LOSS}, now); r.Of("n1", "r1").Sick != nil; r.Mend(now) {
			now = now.Add(time.Second)
		}
		return now.Sub(began)
	}
	require.Equal(t, []time.Duration{firstRest, 2 * firstRest, 4 * firstRest}, []time.Duration{rest(), rest(), rest()})
	require.Equal(t, Standing{Troubles: 3}, r.Of("n1", "r1"))
	now = now.Add(time.Hour)
	r.Mend(now)
	require.Equal(t, firstRest, rest())
}

func BenchmarkDiagnose(b *testing.B) {
	s, r := sounded(1, 64, 128, around(0.3, 0.001, "r9")), Recall(nil, start)
	for b.Loop() {
		r.Diagnose(s)
	}
}
