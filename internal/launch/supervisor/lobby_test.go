package supervisor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
)

func heldByA(waiting int) *pb.Status {
	return &pb.Status{Allocation: "a", Run: &pb.RunStatus{Connected: 1}, Successors: []*pb.Successor{{Allocation: "b", Nodes: make([]*pb.Hello, waiting)}}}
}

func newLobby(from string) *Lobby {
	return NewLobby(Config{NodeWait: nodeWait, Spares: 1}, Shape{Allocation: "b", Names: []string{"n0", "n1", "n2"}}, from, from != "", start)
}

// await shows a lobby the same glimpse until its wait is over, and says how and when.
func await(l *Lobby, g Glimpse) (string, time.Duration) {
	for g.Now = start; g.Now.Sub(start) < 2*nodeWait; g.Now = g.Now.Add(time.Second) {
		switch e, took := l.Decide(g), g.Now.Sub(start); {
		case e.Enter:
			return "enters", took
		case e.Afresh:
			return "starts afresh", took
		case e.Err != nil:
			return e.Err.Error(), took
		case e.Result != nil:
			return e.Result.Reason, took
		}
	}
	return "waits", 0
}

func TestAnHeirLaunchesOnlyOnceTheOtherModelHasEnded(t *testing.T) {
	claimed := &pb.Status{Allocation: "b", Handover: &pb.HandoverStatus{Donors: []string{"a"}, Unasked: true}}
	revived := &pb.Status{Allocation: "b", Handover: &pb.HandoverStatus{Donors: []string{"a"}, Unasked: true, Nodes: 3}}
	stopping, halted := heldByA(3), heldByA(3)
	stopping.Run.Stop, halted.HaltUnixMs = true, 1
	shared := heldByA(2)
	shared.Nodes = []*pb.NodeStatus{{Hello: &pb.Hello{Name: "n0"}}, {Hello: &pb.Hello{Name: "n1"}, Up: true}}
	const unproven, unchained = "Its model may still run", "does not go on here"
	for name, c := range map[string]struct {
		then           Glimpse
		alone, chained string
	}{
		"handed over":         {Glimpse{Status: &pb.Status{Allocation: "b", Handover: &pb.HandoverStatus{Donors: []string{"a"}}}}, "enters", "enters"},
		"a frozen launcher":   {Glimpse{Status: heldByA(3)}, unproven, unproven},
		"a long last step":    {Glimpse{Status: stopping}, "waits", "waits"},
		"halted":              {Glimpse{Status: halted}, "kedge halt", "kedge halt"},
		"a rival":             {Glimpse{Status: &pb.Status{Allocation: "c"}}, "c has taken", "c has taken"},
		"cut off":             {Glimpse{}, "run again without --take-over", unproven},
		"a shared host":       {Glimpse{Status: shared}, "n1 still", "n1 still"},
		"agents are missing":  {Glimpse{Status: heldByA(1)}, "only 1 of", "only 1 of"},
		"cut off in Slurm":    {Glimpse{Fate: Alive}, unproven, unproven},
		"no agents in Slurm":  {Glimpse{Status: claimed, Fate: Alive}, unproven, unproven},
		"its agents are back": {Glimpse{Status: revived, Fate: Alive}, "enters", "enters"},
		"its script goes on":  {Glimpse{Fate: Alive, Word: SaidFinished}, "finished in a", "finished in a"},
		"killed early":        {Glimpse{Status: &pb.Status{Allocation: "b"}}, "enters", unchained},
		"killed":              {Glimpse{Status: claimed}, "enters", unchained},
		"killed in Slurm":     {Glimpse{Status: claimed, Fate: Died}, "enters", "enters"},
		"a power cut":         {Glimpse{Fate: Died}, "starts afresh", "starts afresh"},
		"requeued":            {Glimpse{Status: claimed, Fate: Retired}, "enters", unchained},
		"stopped, or gave up": {Glimpse{Status: claimed, Fate: Died, Word: SaidStopped}, "enters", unchained},
		"finished":            {Glimpse{Status: claimed, Fate: Alive, Word: SaidFinished}, "finished in a", "finished in a"},
	} {
		for from, want := range map[string]string{"": c.alone, "a": c.chained} {
			l := newLobby(from)
			require.NotNil(t, l.Decide(Glimpse{Now: start, Status: heldByA(3)}).Ask)
			end, took := await(l, c.then)
			require.Contains(t, end, want, name)
			require.False(t, name == "killed" && took == 0, "its ranks need a moment to end")
		}
	}
}

func TestWithNobodyToTakeOverFromAJobJustStarts(t *testing.T) {
	require.True(t, newLobby("").Decide(Glimpse{Now: start, Status: &pb.Status{Allocation: "b"}}).Enter)
}

func TestAnHeirAsksOnlyWithEnoughNodes(t *testing.T) {
	for waiting, want := range map[int][]bool{1: {false, false}, 2: {false, true}, 3: {true, true}} {
		l := newLobby("")
		asks := func(after time.Duration) bool {
			return l.Decide(Glimpse{Now: start.Add(after), Status: heldByA(waiting)}).Ask != nil
		}
		require.Equal(t, want, []bool{asks(0), asks(time.Minute)}, waiting)
	}
}
