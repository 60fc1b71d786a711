package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/format/pb"
)

const (
	missed  = pb.NodeStatus_MISSED
	awaited = pb.NodeStatus_AWAITED
	lost    = pb.NodeStatus_LOST
)

type verdicts = map[string]pb.NodeStatus_Verdict

// requireVerdictsAfter steps the leader as often as a launcher asks, and then reads the status.
func requireVerdictsAfter(s *story, d time.Duration, want verdicts) {
	s.Helper()
	for end := s.now.Add(d); s.now.Before(end); {
		s.c.Step(s.now)
		s.now = s.now.Add(50 * time.Millisecond)
	}
	s.c.Step(s.now)
	got := verdicts{}
	for _, n := range s.c.reporter.Status(true).Nodes {
		if !n.Up {
			got[n.Hello.Name] = n.Verdict
		}
	}
	require.Equal(s, want, got)
}

func part(s *story, ended bool, nodes ...int) {
	for _, i := range nodes {
		s.c.Part(uint64(i+1), ended, s.now)
	}
}

func reconnect(s *story, nodes ...int) {
	for _, i := range nodes {
		s.c.Connect(uint64(i+1), proto.CloneOf(s.ups[i]), s.now)
	}
}

func TestANodeIsLostOnceItCouldHaveDialledAgain(t *testing.T) {
	s := inRacks(t)
	part(s, false, 2)
	requireVerdictsAfter(s, 250*time.Millisecond, verdicts{"b1": missed})
	requireVerdictsAfter(s, 50*time.Millisecond, verdicts{"b1": lost})
}

func TestNodesOfSeveralRacksThatGoDownTogetherMayReturn(t *testing.T) {
	s := inRacks(t)
	part(s, false, 1, 2, 4)
	requireVerdictsAfter(s, 3*time.Second, verdicts{"a2": awaited, "b1": awaited, "c1": awaited})
	reconnect(s, 1, 2)
	requireVerdictsAfter(s, 3*time.Second, verdicts{"c1": awaited})
	requireVerdictsAfter(s, 4*time.Second, verdicts{"c1": lost})
}

// falter takes no step, as the leader is waiting for a commit.
func falter(s *story, nodes ...string) {
	for _, name := range nodes {
		s.c.Falter(name, s.now)
	}
	s.now = s.now.Add(1100 * time.Millisecond)
}

func TestTheOnlySessionThatALeadersBlipEndsIsWaitedFor(t *testing.T) {
	s := inRacks(t)
	falter(s, "a2", "b1", "c1")
	part(s, false, 2)
	requireVerdictsAfter(s, 7*time.Second, verdicts{"b1": awaited})
	requireVerdictsAfter(s, time.Second, verdicts{"b1": lost})
}

func TestNodesThatAreBackByTheNextStepShowABlipToo(t *testing.T) {
	s := inRacks(t)
	part(s, false, 1, 2, 4)
	reconnect(s, 1, 2)
	requireVerdictsAfter(s, 3*time.Second, verdicts{"c1": awaited})
}

func TestMostVotersShowABlipInTwoRacks(t *testing.T) {
	for voter, want := range map[string]pb.NodeStatus_Verdict{"c1": awaited, "c2": lost} {
		s := inRacks(t)
		s.c.SetVoters([]*pb.Voter{{Name: "a1"}, {Name: "b1"}, {Name: voter}})
		falter(s, "b1", "b2", "c1")
		part(s, false, 3)
		requireVerdictsAfter(s, time.Second, verdicts{"b2": want})
	}
}

func TestANodeDoesNotComeAndGoForItsLeadersBlips(t *testing.T) {
	for voter, sick := range map[string]int{"c1": 0, "c2": 1} {
		s := inRacks(t)
		s.c.SetVoters([]*pb.Voter{{Name: "a1"}, {Name: "b1"}, {Name: voter}})
		for range 3 {
			falter(s, "a2", "b1", "c1")
			s.away(3)
			s.pass(10 * time.Second)
		}
		require.Len(t, s.sick(), sick)
	}
}

func TestNodesThatFalterApartShowNoBlip(t *testing.T) {
	s := inRacks(t)
	falter(s, "a2")
	falter(s, "c1")
	falter(s, "b1")
	part(s, false, 2)
	requireVerdictsAfter(s, 300*time.Millisecond, verdicts{"b1": lost})
}

func TestALeaderThatSucceedsItselfWaitsForStragglers(t *testing.T) {
	s := inRacks(t)
	s.hello.Name, s.ups[0].Hello.ControlAddress, s.ups[0].Failed = "a1", "a1:1", "a1:1"
	s.c = New(s.config, s.c.cat, s.now)
	reconnect(s, 0, 1, 2, 3, 4)
	requireVerdictsAfter(s, 8*time.Second, verdicts{"c2": awaited})
	requireVerdictsAfter(s, time.Second, verdicts{"c2": lost})
}

func TestAgentsOfSeveralRacksThatHaveEndedAreNotWaitedFor(t *testing.T) {
	s := inRacks(t)
	part(s, true, 1, 2, 4)
	requireVerdictsAfter(s, 300*time.Millisecond, verdicts{"a2": lost, "b1": lost, "c1": lost})
}

func TestANewLeaderGivesAllButTheLastOneTimeToFindIt(t *testing.T) {
	s := inRacks(t)
	s.hello.Name, s.ups[0].Failed = "a1", "c2:1"
	s.c = New(s.config, s.c.cat, s.now)
	s.c.SetVoters([]*pb.Voter{{Name: "a1", Address: "a1:1"}, {Name: "c2", Address: "c2:1"}})
	reconnect(s, 0, 1, 2)
	requireVerdictsAfter(s, 1500*time.Millisecond, verdicts{"b2": missed, "c1": missed, "c2": lost})
	require.True(t, s.c.reporter.Status(true).Regrouping)
	reconnect(s, 3)
	requireVerdictsAfter(s, 700*time.Millisecond, verdicts{"c1": missed, "c2": lost})
	requireVerdictsAfter(s, 100*time.Millisecond, verdicts{"c1": lost, "c2": lost})
	require.False(t, s.c.reporter.Status(true).Regrouping)
}

// flapping has a rack that is sick for coming and going, and is up.
func flapping(t *testing.T) *story {
	s := inRacks(t)
	for range 3 {
		s.away(2, 3)
		s.pass(4 * time.Second)
	}
	require.Len(t, s.sick(), 2)
	return s
}

func TestANodeOfASickRackIsWaitedForUnlessItsAgentHasEnded(t *testing.T) {
	s := flapping(t)
	part(s, false, 2)
	part(s, true, 3)
	requireVerdictsAfter(s, time.Second, verdicts{"b1": awaited, "b2": lost})
	requireVerdictsAfter(s, 28*time.Second, verdicts{"b1": awaited, "b2": lost})
	requireVerdictsAfter(s, time.Second, verdicts{"b1": lost, "b2": lost})
}

func TestANodeWhoseSoundingsStillComeIsWaitedFor(t *testing.T) {
	s := flapping(t)
	sound := func(path *pb.Path) {
		for _, up := range s.ups {
			up.Report.Paths = []*pb.Path{path}
		}
		s.pass(2 * time.Second)
	}
	part(s, false, 2)
	sound(&pb.Path{From: "b1", Lossy: 8})
	requireVerdictsAfter(s, time.Minute, verdicts{"b1": awaited})
	sound(&pb.Path{From: "b1", Quiet: true})
	requireVerdictsAfter(s, time.Second, verdicts{"b1": lost})
}
