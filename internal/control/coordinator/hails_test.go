package coordinator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/control/coordinator/triage"
	"halyard.example/kedge/internal/format/pb"
)

// hosts answers a story's hails. A node's address is its name, and a host with no sign here answers.
type hosts struct {
	*story
	signs map[string]triage.Sign
	open  map[triage.Hail]time.Time
	calls int
}

func withHosts(t *testing.T, more ...string) *hosts {
	s := inRacks(t, more...)
	for _, up := range s.ups {
		up.Hello.ControlAddress = up.Hello.Name
	}
	s.lead(s.c.cat)
	s.pass(5 * time.Second)
	return &hosts{story: s, signs: map[string]triage.Sign{}, open: map[triage.Hail]time.Time{}}
}

// requireAfter is requireVerdictsAfter for a leader whose hails are made.
func (h *hosts) requireAfter(d time.Duration, want verdicts) {
	h.Helper()
	for end := h.now.Add(d); h.now.Before(end); h.now = h.now.Add(50 * time.Millisecond) {
		h.c.Step(h.now)
		for _, hail := range h.c.Hails() {
			h.open[hail], h.calls = h.now.Add(hail.Wait), h.calls+1
		}
		for hail, ends := range h.open {
			sign, given := h.signs[hail.Address]
			if !given {
				sign = triage.Answers
			}
			if sign != triage.Silent || !h.now.Before(ends) {
				h.c.Hailed(hail, sign, h.now)
				delete(h.open, hail)
			}
		}
	}
	requireVerdictsAfter(h.story, 0, want)
}

// succeed has a1 take over from c2.
func (h *hosts) succeed() {
	h.hello.Name, h.ups[0].Failed = "a1", "c2"
	h.c = New(h.config, h.c.cat, h.now)
	h.c.SetVoters([]*pb.Voter{{Name: "a1", Address: "a1"}, {Name: "c2", Address: "c2"}})
}

func TestAStalledAgentIsWaitedForWhileItsHostAnswers(t *testing.T) {
	for sign, after := range map[triage.Sign]time.Duration{triage.Answers: 5100 * time.Millisecond, triage.Silent: 2100 * time.Millisecond, triage.Refuses: time.Second} {
		h := withHosts(t)
		h.c.Stall(3, h.now)
		h.requireAfter(4900*time.Millisecond, verdicts{"b1": awaited})
		h.signs["b1"] = sign
		h.requireAfter(after, verdicts{"b1": lost})
		require.LessOrEqual(t, h.calls, 10, "one for each heartbeat")
	}
}

func TestAStalledAgentGetsATenthOfARelaunch(t *testing.T) {
	h := withHosts(t)
	for _, up := range h.ups {
		up.Report.Runs[0].Rounds = []*pb.RoundReport{{}}
	}
	h.c.Command(1, &pb.Command{Verb: pb.Command_STATUS, Launcher: &pb.Launcher{Launch: "run", LaunchAgeMs: 300_000}})
	h.pass(150 * time.Second)
	h.c.Stall(3, h.now)
	h.requireAfter(44*time.Second, verdicts{"b1": awaited})
	h.requireAfter(2*time.Second, verdicts{"b1": lost})
}

func TestStallsMakeANodeSickOnlyWhenTheyAddUp(t *testing.T) {
	h := withHosts(t)
	stall := func(times int) {
		for range times {
			h.c.Stall(3, h.now)
			h.requireAfter(3*time.Second, verdicts{"b1": awaited})
			reconnect(h.story, 2)
			h.pass(time.Second)
		}
	}
	stall(4)
	require.Empty(t, h.sick())
	stall(6)
	require.Len(t, h.sick(), 1)
}

func TestStragglersDoNotPutOffTheVerdictOnTheLastLeadersRack(t *testing.T) {
	h := withHosts(t, "d1", "d2", "e1", "e2", "f1", "f2")
	h.signs["c1"], h.signs["c2"] = triage.Silent, triage.Silent
	h.succeed()
	reconnect(h.story, 0, 1, 2, 6, 8, 10, 11)
	h.requireAfter(400*time.Millisecond, verdicts{"b2": missed, "d2": missed, "e2": missed, "c1": missed, "c2": lost})
	h.requireAfter(400*time.Millisecond, verdicts{"b2": awaited, "d2": awaited, "e2": awaited, "c1": lost, "c2": lost})
}

func TestANewLeaderThatHearsNothingOfThreeRacksWaitsForThem(t *testing.T) {
	h := withHosts(t, "d1", "d2")
	h.signs["b2"], h.signs["c1"], h.signs["d2"] = triage.Silent, triage.Silent, triage.Silent
	h.succeed()
	reconnect(h.story, 0, 1, 2, 5, 6)
	h.requireAfter(800*time.Millisecond, verdicts{"b2": awaited, "c1": awaited, "d2": awaited})
	h.requireAfter(8300*time.Millisecond, verdicts{"b2": lost, "c1": lost, "d2": lost})
}

func TestALeaderThatHasOnlyStalledIsWaitedFor(t *testing.T) {
	h := withHosts(t)
	h.succeed()
	reconnect(h.story, 0, 1, 2, 3, 4)
	h.now = h.now.Add(time.Second) // a large cluster's first step waits for most nodes
	h.requireAfter(0, verdicts{"c2": missed})
	h.requireAfter(8*time.Second, verdicts{"c2": awaited})
	h.requireAfter(time.Second, verdicts{"c2": lost})
}

func TestWhileNodesStreamInOnlyTheLastLeadersRackIsHailed(t *testing.T) {
	var more []string
	for i := range 600 {
		more = append(more, fmt.Sprint("d", i))
	}
	h := withHosts(t, more...)
	h.succeed()
	reconnect(h.story, 0, 1, 2, 3)
	h.c.Step(h.now)
	var addresses []string
	for _, hail := range h.c.Hails() {
		addresses = append(addresses, hail.Address)
	}
	require.Equal(t, []string{"c1", "c2"}, slices.Sorted(slices.Values(addresses)))
	h.c.Step(h.now.Add(time.Second))
	require.Len(t, h.c.Hails(), 254, "they have stopped coming")
}

func TestAmongThousandsTheElectionCountsTowardsASilence(t *testing.T) {
	h := withHosts(t)
	h.hello.Settings.Nodes, h.signs["c1"], h.signs["c2"] = 2048, triage.Silent, triage.Silent
	h.succeed()
	reconnect(h.story, 0, 1, 2, 3)
	h.requireAfter(700*time.Millisecond, verdicts{"c1": missed, "c2": lost})
	h.requireAfter(200*time.Millisecond, verdicts{"c1": lost, "c2": lost})
}

func TestTheFirstOfSeveralSilentHailsShowsABlip(t *testing.T) {
	h := withHosts(t, "d1", "d2")
	h.succeed()
	reconnect(h.story, 0, 1, 2, 5, 6)
	h.c.Step(h.now)
	hails := h.c.Hails()
	h.now = h.now.Add(hails[0].Wait)
	h.c.Hailed(hails[0], triage.Silent, h.now)
	requireVerdictsAfter(h.story, 0, verdicts{"b2": awaited, "c1": missed, "d2": missed})
}

func TestTheLastLeadersRackIsLoggedAsDownOnceItIsHailed(t *testing.T) {
	h := withHosts(t)
	h.hello.Settings.Nodes, h.signs["c1"], h.signs["c2"] = 2048, triage.Silent, triage.Silent
	h.succeed()
	reconnect(h.story, 0, 1, 2, 3)
	h.requireAfter(time.Second, verdicts{"c1": lost, "c2": lost})
	require.Len(t, h.events("node-down"), 1)
	require.Equal(t, "c1, c2", h.events("node-down")[0].Detail)
}

func TestNodesDoNotStandByAVoterThatIsDown(t *testing.T) {
	h := withHosts(t)
	h.hello.Settings.Nodes = 2048
	h.succeed()
	h.c.SetVoters([]*pb.Voter{{Name: "a1", Address: "a1", Incarnation: 1}, {Name: "c2", Address: "c2", Incarnation: 1}, {Name: "b1", Address: "b1", Incarnation: 1}})
	reconnect(h.story, 0, 1, 2, 3, 4)
	for _, down := range h.c.Step(h.now).Downs {
		require.Equal(t, []string{"a1", "b1", "c2"}, down.Message.Voters)
		return
	}
	require.Fail(t, "no orders")
}
