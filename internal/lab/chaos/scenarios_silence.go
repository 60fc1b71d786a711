package chaos

import (
	"slices"
	"time"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/facts"
	"halyard.example/kedge/internal/launch/local"
)

// silenceAfterStalls has two nodes answer late, until the leader bears a long silence. Then one is cut off, just as the other's
// agent stands still. The leader must give up the first well before the second.
func silenceAfterStalls(r *runner) {
	const ms, longBorne, lead = time.Millisecond, 8 * time.Second, 2 * time.Second
	warmUp(r)
	r.settle()
	others := r.except(r.voters())
	cutOff, frozen := others[0], others[len(others)-1]
	for _, stall := range []time.Duration{1100 * ms, 1100 * ms, 1100 * ms, 1700 * ms, 2900 * ms} {
		r.freezeAgent(cutOff)
		r.freezeAgent(frozen)
		r.sleep(stall)
		r.heal()
		r.sleep(200 * ms)
	}
	r.settle()
	leader, struck := r.leader(), time.Now()
	isolate(r, cutOff)
	r.freezeAgent(frozen)
	var first, second *pb.NodeStatus
	r.awaitStatus("the node that is cut off to be lost", func(s *pb.Status) string {
		nodes := facts.ByName(s)
		first, second = nodes[local.NodeName(cutOff)], nodes[local.NodeName(frozen)]
		if first.GetDownForMs() < lead.Milliseconds() {
			return "it has not been down for long"
		}
		return ""
	})
	// On a busy machine the stalls may have ended sessions, and earned no patience. The order then shows nothing.
	borne := time.Since(struck) - time.Duration(second.GetDownForMs())*ms
	inOrder := second.GetUp() || first.DownForMs-second.GetDownForMs() >= lead.Milliseconds()
	leaderMoved := !slices.Equal(r.leader(), leader)
	r.expect(inOrder || borne < longBorne || leaderMoved, "a silent host to get none of the leeway", first)
	r.heal()
	r.recovered()
	r.conclude()
}
