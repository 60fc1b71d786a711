package recall

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/control/coordinator/roles"
	"halyard.example/kedge/internal/control/coordinator/term"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/ranks"
)

// leader is as much of one as a Recaller needs. Node i has session i+1, and racks have rack nodes.
type leader struct {
	*Recaller
	nodes []*fleet.Node
}

func newLeader(nodes, rack int) *leader {
	hello := func(i int) *pb.Hello {
		return &pb.Hello{Name: fmt.Sprint("n", i), Domain: fmt.Sprint("r", i/rack), DataAddress: fmt.Sprint("n", i, ":1"), Incarnation: 1, Settings: &pb.Settings{Copies: 2}}
	}
	now := time.Unix(1000, 0)
	tm := term.New(term.Config{Hello: hello(0)}, catalog.New(&pb.Ledger{}, nil), now)
	fl := fleet.New(tm)
	l := &leader{Recaller: New(tm, fl, roles.New(tm, fl))}
	for i := range nodes {
		n, _ := fl.Greet(hello(i))
		fl.Connect(n, uint64(i+1), &pb.Up{Hello: hello(i)}, now)
		fl.Hear(n, &pb.Up{}, now)
		l.nodes = append(l.nodes, n)
	}
	l.step()
	return l
}

func (l *leader) step() {
	l.term.Advance(l.term.Now().Add(time.Second))
	if l.fleet.Step() {
		l.roles.NoteFleetMoved()
	}
	l.roles.Place()
	l.Step()
}

func (l *leader) lose(i int) {
	l.fleet.Disconnect(l.nodes[i], l.term.Now())
	l.NoteSession()
}

func block(node, each int) []*pb.Span {
	return []*pb.Span{{First: uint32(node * each), Count: uint32(each), Stride: 1}}
}

func holding(set *pb.MemoSet, own []*pb.Span, copies ...*pb.Span) *pb.MemoReport {
	return &pb.MemoReport{Floor: 10, Launch: set.Launch, Run: set.Run, Holdings: []*pb.MemoHolding{{Set: set, Own: own, Ranks: slices.Concat(own, copies)}}}
}

// remember has the first nodes compute a set, and then make the copies that they are told to.
func (l *leader) remember(set *pb.MemoSet, each int) {
	working := int(set.Size) / each
	for i := range working {
		l.Take(l.nodes[i], holding(set, block(i, each)))
	}
	l.step()
	for i, n := range l.nodes {
		var own, copies []*pb.Span
		if i < working {
			own = block(i, each)
		}
		for _, fetch := range l.Fetches(n) {
			copies = append(copies, fetch.Ranks...)
		}
		l.Take(n, holding(set, own, copies...))
	}
	l.step()
}

func TestASpareReadsAheadWhatALostNodeHad(t *testing.T) {
	l, set := newLeader(5, 1), &pb.MemoSet{Launch: 10, Run: 1, Size: 8}
	l.remember(set, 2)
	for _, n := range l.nodes {
		require.Empty(t, l.Fetches(n), "each memo is in two domains")
	}
	lost := slices.IndexFunc(l.nodes[:4], func(n *fleet.Node) bool { return l.roles.Partners(n)[0] != l.nodes[4] })
	l.lose(lost)
	l.Hear(&pb.Command{Verb: pb.Command_STAGE, Stages: []*pb.Stage{{Node: "n4", Ranks: block(lost, 2)}}})
	l.step()
	require.Len(t, l.Orders().Whole, 1)
	first := l.Fetches(l.nodes[4])[0]
	require.True(t, first.Urgent)
	require.Equal(t, ranks.String(block(lost, 2)), ranks.String(first.Ranks))

	l.lose(slices.IndexFunc(l.nodes, func(n *fleet.Node) bool { return n.Hello().DataAddress == first.DataAddress }))
	l.step()
	require.Empty(t, l.Orders().Whole, "both holders have gone")
}

func TestACopyThatIsUnderWayKeepsItsTarget(t *testing.T) {
	l, set := newLeader(9, 1), &pb.MemoSet{Launch: 10, Run: 1, Size: 8}
	targets := func() map[string]*fleet.Node {
		l.step()
		found := map[string]*fleet.Node{}
		for _, n := range l.nodes {
			for _, fetch := range l.Fetches(n) {
				found[fetch.DataAddress] = n
			}
		}
		return found
	}
	for i := range 8 {
		l.Take(l.nodes[i], holding(set, block(i, 1)))
	}
	before := targets()
	for i, n := range l.nodes {
		l.fleet.Hear(n, &pb.Up{Report: &pb.Report{Runs: []*pb.RunReport{{StateBytes: int64(i*5%9+1) << 30}}}}, l.term.Now())
	}
	l.roles.PlaceAgain()
	after := targets()
	require.Len(t, after, 8)
	require.True(t, slices.ContainsFunc(l.nodes[:8], func(n *fleet.Node) bool { return l.roles.Partners(n)[0] != before[n.Hello().DataAddress] }))
	require.True(t, maps.Equal(before, after))
}

func TestTwoProgramsOfOneLaunchDropTheMemos(t *testing.T) {
	l := newLeader(4, 1)
	l.remember(&pb.MemoSet{Launch: 10, Run: 1, Size: 4}, 2)
	require.Len(t, l.Orders().Whole, 1)
	l.Take(l.nodes[3], &pb.MemoReport{Floor: 10, Launch: 10, Run: 2})
	l.step()
	require.Empty(t, l.Orders().Whole)
	require.EqualValues(t, 11, l.Orders().Floor)
}

// Nodes vote in any order, and leaders come and go, each with only some of the reports.
func TestAllLeadersGiveOneVerdict(t *testing.T) {
	const nodes, each = 4, 3
	of := &pb.MemoSet{Launch: 12, Run: 1, Size: nodes * each}
	for seed := range uint64(300) {
		random, l, unanimous := rand.New(rand.NewPCG(seed, 0)), newLeader(nodes, 1), true
		reports, verdicts := make([]*pb.MemoReport, nodes), map[bool]bool{}
		hear := func(i int) {
			l.Take(l.nodes[i], reports[i])
			l.step()
			for _, v := range l.Orders().GetVerdicts() {
				verdicts[v.Recalled] = true
			}
		}
		sets := []uint64{10, 10, 10, 10}
		if random.IntN(4) == 0 {
			sets[random.IntN(nodes)], unanimous = 11, false
		}
		for _, rank := range random.Perm(nodes * each) {
			i := rank / each
			vote := &pb.MemoVote{Of: of, Set: &pb.MemoSet{Launch: sets[i]}}
			for _, old := range reports[i].GetVotes() {
				vote.Verified, vote.Lacking = old.Verified, old.Lacking
			}
			if random.IntN(20) == 0 {
				vote.Lacking, unanimous = true, false
			} else {
				vote.Verified++
			}
			require.NotContains(t, verdicts, true, "seed %d: a rank has yet to vote", seed)
			reports[i] = &pb.MemoReport{Floor: 10, Launch: 12, Run: 1, Votes: []*pb.MemoVote{vote}}
			if random.IntN(4) == 0 {
				l = newLeader(nodes, 1)
			}
			hear(random.IntN(nodes))
		}
		for i := range nodes {
			hear(i)
		}
		require.Equal(t, map[bool]bool{unanimous: true}, verdicts, "seed %d", seed)
	}
}

func TestAVoteThatStandsStillEndsInCompute(t *testing.T) {
	of := &pb.MemoSet{Launch: 12, Run: 1, Size: 2}
	voted := &pb.MemoReport{Floor: 10, Launch: 12, Run: 1, Votes: []*pb.MemoVote{{Of: of, Set: &pb.MemoSet{Launch: 10}, Verified: 1}}}
	verdictsAfter := func(l *leader, wait time.Duration) []*pb.MemoVerdict {
		for range wait / time.Second {
			l.step()
		}
		return l.Orders().Verdicts
	}

	l := newLeader(2, 1)
	l.Take(l.nodes[0], voted)
	require.Empty(t, verdictsAfter(l, mostPatience), "an earlier leader may have had both votes")

	l = newLeader(2, 1)
	l.Take(l.nodes[0], nil)
	l.Take(l.nodes[0], voted)
	l.Take(l.nodes[1], &pb.MemoReport{Floor: 10, Launch: 12, Run: 1, Wanted: block(1, 1)})
	require.Empty(t, verdictsAfter(l, mostPatience), "the other rank is fetching its memo")
	l.Take(l.nodes[1], &pb.MemoReport{Floor: 10, Launch: 12, Run: 1})
	require.Empty(t, verdictsAfter(l, leastPatience))
	require.False(t, verdictsAfter(l, time.Second)[0].Recalled)
	l.Take(l.nodes[1], voted)
	require.False(t, verdictsAfter(l, time.Second)[0].Recalled, "the late vote changes nothing")
}

// BenchmarkStep is what one report costs the leader, with 128 ranks on each node.
func BenchmarkStep(b *testing.B) {
	for _, nodes := range []int{2048, 8192} {
		l, set := newLeader(nodes, 32), &pb.MemoSet{Launch: 10, Run: 1, Size: uint32(nodes * 128)}
		l.remember(set, 128)
		require.Len(b, l.Orders().Whole, 1)
		for name, change := range map[string]*bool{"vote": &l.voted, "holding": &l.moved} {
			b.Run(fmt.Sprint(nodes, "/", name), func(b *testing.B) {
				for b.Loop() {
					*change = true
					l.Step()
				}
			})
		}
	}
}
