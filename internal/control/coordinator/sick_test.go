package coordinator

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/format/pb"
)

// away ends some nodes' sessions for 4 s.
func (s *story) away(nodes ...int) {
	for _, i := range nodes {
		s.c.Disconnect(uint64(i+1), s.now)
	}
	s.pass(4 * time.Second)
	for _, i := range nodes {
		s.c.Connect(uint64(i+1), proto.CloneOf(s.ups[i]), s.now)
	}
}

func (s *story) sick() map[string]string {
	sick := map[string]string{}
	for _, n := range s.c.reporter.Status(true).Nodes {
		if n.Sick != "" {
			sick[n.Hello.Name] = n.Sick
		}
	}
	return sick
}

func TestANodeThatComesAndGoesIsNotGivenTheLead(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b", "c")
	s.hello.Name = "a"
	voters := []*pb.Voter{{Name: "a", Incarnation: 1}, {Name: "b", Incarnation: 1}}
	s.c.SetVoters(voters)
	s.pass(5 * time.Second)
	s.launch("run1")
	for range 7 {
		s.away(1)
		s.pass(6 * time.Second)
		s.lead(s.c.cat)
		s.c.SetVoters(voters)
		s.pass(6 * time.Second)
	}
	require.Nil(t, s.heir)
	require.Equal(t, map[string]string{"b": "b comes and goes"}, s.sick())
	s.pass(time.Minute)
	require.Empty(t, s.sick())
	require.Same(t, voters[1], s.heir, "it has earned its way back")
}

// inRacks has a rank on each of six nodes, in the racks a, b and c, and on any more.
func inRacks(t *testing.T, more ...string) *story {
	s := newStory(t)
	s.claim("first", append([]string{"a1", "a2", "b1", "b2", "c1", "c2"}, more...)...)
	for i, up := range s.ups {
		up.Hello.Domain = up.Hello.Name[:1]
		up.Report.Runs = []*pb.RunReport{{Id: "run", Job: "job", Size: uint32(len(s.ups)), Ranks: []*pb.Span{{First: uint32(i), Count: 1, Stride: 1}}, Connected: 1, Active: true, StateBytes: 1}}
	}
	s.lead(s.c.cat)
	s.pass(5 * time.Second)
	return s
}

func TestOutagesCountOnlyWhileMostNodesAreHeard(t *testing.T) {
	for _, c := range []struct {
		nodes []int
		want  map[string]string
	}{
		{[]int{2, 3}, map[string]string{"b1": "b comes and goes", "b2": "b comes and goes"}},
		{[]int{2, 3, 4, 5}, map[string]string{}},
	} {
		s := inRacks(t)
		for range 3 {
			s.away(c.nodes...)
			s.pass(4 * time.Second)
		}
		require.Equal(t, c.want, s.sick())
	}
}

func TestARackThatCrawlsIsSickWithinOneSaveAndOneThatStallsIsNot(t *testing.T) {
	for name, c := range map[string]struct {
		from        int // the first of the slow nodes
		stalls      bool
		state, step int64 // theirs, where the others have 1, and move 100 in all
		want        int
	}{
		"a rack crawls":                  {from: 4, state: 1, step: 1, want: 2},
		"it stands still":                {from: 4, state: 1, step: 1, stalls: true},
		"it has five times the state":    {from: 4, state: 5, step: 1},
		"its state packs less well":      {from: 4, state: 1, step: 100},
		"one node crawls":                {from: 5, state: 1, step: 1},
		"it crawls with twice the state": {from: 4, state: 2, step: 20, want: 2},
		"all crawl":                      {state: 1, step: 1},
	} {
		s := inRacks(t)
		for i, up := range s.ups {
			run := up.Report.Runs[0]
			run.Attempts = []*pb.AttemptReport{{Seq: 1, AgeMs: 1000, Progress: 100, Bundle: &pb.Bundle{Id: rand.Uint64(), Ranks: run.Ranks}}}
			if i >= c.from {
				run.StateBytes, run.Attempts[0].Progress = c.state, 0
			}
			for _, holder := range []*pb.Up{s.ups[0], s.ups[2]} {
				if i < c.from {
					holder.Report.Holdings = append(holder.Report.Holdings, &pb.Holding{Bundle: run.Attempts[0].Bundle.Id, Run: "run", Seq: 1, Synced: true})
				}
			}
		}
		for second := range 12 {
			for _, up := range s.ups[c.from:] {
				if !c.stalls || second == 8 {
					up.Report.Runs[0].Attempts[0].Progress += c.step
				}
			}
			s.pass(time.Second)
		}
		require.Len(t, s.sick(), c.want, name)
	}
}

func TestARackIsSickIfItsFewLargeShardsCrawl(t *testing.T) {
	s := inRacks(t, "c3", "c4", "c5")
	large := s.ups[4:6]
	for _, up := range s.ups {
		run := up.Report.Runs[0]
		run.Attempts = []*pb.AttemptReport{{Seq: 1, Progress: 100, Bundle: &pb.Bundle{Id: rand.Uint64(), Ranks: run.Ranks}}}
		if slices.Contains(large, up) {
			run.StateBytes = 8
			continue
		}
		for _, holder := range []*pb.Up{s.ups[0], s.ups[2]} {
			holder.Report.Holdings = append(holder.Report.Holdings, &pb.Holding{Bundle: run.Attempts[0].Bundle.Id, Run: "run", Seq: 1, Synced: true})
		}
	}
	for range 12 {
		for _, up := range large {
			up.Report.Runs[0].Attempts[0].Progress++
		}
		s.pass(time.Second)
	}
	require.Len(t, s.sick(), 5)
}

func TestTwoRacksThatCrawlWithEachOthersCopiesFirstGetOtherPartners(t *testing.T) {
	s := inRacks(t, "d1", "d2")
	partner := func() string { return s.sent["a1"].Orders.Partners[0].Domain }
	first := partner()
	var slow, quick []*pb.Up
	for _, up := range s.ups {
		run := up.Report.Runs[0]
		run.Attempts = []*pb.AttemptReport{{Seq: 1, Progress: 100, Bundle: &pb.Bundle{Id: rand.Uint64(), Ranks: run.Ranks}}}
		if up.Hello.Domain == "a" || up.Hello.Domain == first {
			slow = append(slow, up)
		} else {
			quick = append(quick, up)
		}
	}
	for _, holder := range quick {
		for _, up := range quick {
			holder.Report.Holdings = append(holder.Report.Holdings, &pb.Holding{Bundle: up.Report.Runs[0].Attempts[0].Bundle.Id, Run: "run", Seq: 1, Synced: true})
		}
	}
	for range 20 {
		for _, up := range slow {
			up.Report.Runs[0].Attempts[0].Progress++
		}
		s.pass(time.Second)
	}
	require.Empty(t, s.sick())
	require.NotEqual(t, first, partner())
}

func TestASiteThatDropsAllDatagramsHasNobodySick(t *testing.T) {
	s := inRacks(t)
	for _, up := range s.ups {
		require.NotEmpty(t, s.sent[up.Hello.Name].Orders.Sounded)
		for _, peer := range s.sent[up.Hello.Name].Orders.Sounded {
			up.Report.Paths = append(up.Report.Paths, &pb.Path{From: peer.Name, Quiet: true})
		}
	}
	s.pass(time.Minute)
	require.Empty(t, s.sick())
}

// idleRacks has each node in the rack of its first letter, and the first one leads.
func idleRacks(t *testing.T, names ...string) *story {
	s := newStory(t)
	s.claim("first", names...)
	for _, up := range s.ups {
		up.Hello.Domain = up.Hello.Name[:1]
	}
	s.hello.Name = names[0]
	s.lead(s.c.cat)
	s.pass(5 * time.Second)
	return s
}

// Once such a rack is sick, the voters could be changed only through it.
func TestNoneOfThreeRacksHasMostOfTheVoters(t *testing.T) {
	for names, want := range map[string]int{"c1 a1 b1 c2 c3": 3, "c1 a1 b1 b2 c2 c3": 5, "d1 a1 b1 c1 d2 d3": 5} {
		voters, votes := idleRacks(t, strings.Fields(names)...).c.WantedVoters(), map[byte]int{}
		for _, v := range voters {
			votes[v.Name[0]]++
			require.Less(t, 2*votes[v.Name[0]], len(voters), names)
		}
		require.Len(t, voters, want, names)
	}
}

func TestAVoterThatDropsOutOverALossyPathKeepsItsSeat(t *testing.T) {
	s := idleRacks(t, "c1", "a1", "b1", "c2", "c3")
	s.c.SetVoters(s.c.WantedVoters())
	path := &pb.Path{From: "a1", Lossy: 1}
	s.ups[0].Report.Paths = []*pb.Path{path}
	s.c.Disconnect(2, s.now)
	s.pass(5 * time.Second)
	require.Empty(t, s.c.WantedVoters(), "the leader may be the one that is sick")
	path.Quiet = true
	s.pass(time.Second)
	require.Len(t, s.c.WantedVoters(), 3)
}

func TestALossyRackWithMostOfTheNodesHasOneVoter(t *testing.T) {
	s := idleRacks(t, "a1", "b1", "c1", "c2", "c3")
	for _, up := range s.ups {
		for _, peer := range s.sent[up.Hello.Name].Orders.Sounded {
			if up.Hello.Domain == "c" || peer.Name[0] == 'c' {
				up.Report.Paths = append(up.Report.Paths, &pb.Path{From: peer.Name, Lossy: 8})
			}
		}
	}
	s.pass(5 * time.Second)
	var voters []string
	for _, v := range s.c.WantedVoters() {
		voters = append(voters, v.Name)
	}
	require.ElementsMatch(t, []string{"a1", "b1", "c1"}, voters)
	require.NotEmpty(t, s.c.SickPeers())

	// To trade one sick voter for another takes a fourth, and then each commit needs a sick one.
	seated := []*pb.Voter{{Name: "a1", Incarnation: 1}, {Name: "b1", Incarnation: 1}, {Name: "c3", Incarnation: 1}}
	s.c.SetVoters(seated)
	for range 2 {
		s.pass(5 * time.Second)
		require.True(t, slices.ContainsFunc(s.c.WantedVoters(), func(v *pb.Voter) bool { return proto.Equal(v, seated[2]) }))
		s.c.Disconnect(5, s.now)
	}
}
