package ensemble

import (
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/facts"
)

// ShouldRegroup reports whether a member whose spares cannot join is to give up the nodes that its leader hears.
// Of the unheard ones, so many are alive. They must be the larger side, and with the store they must have every saved checkpoint.
func ShouldRegroup(status *pb.Status, alive, unheard int) bool {
	up, domains := 0, map[string]bool{}
	for _, n := range status.GetNodes() {
		if n.Up {
			up, domains[n.Hello.GetDomain()] = up+1, true
		}
	}
	losesOneDomain := len(domains) == 1 && alive == unheard && !facts.OnlyInMemory(status)
	return alive > up && (losesOneDomain || !facts.Undrained(status))
}
