package health

import (
	"fmt"
	"strings"

	"halyard.example/kedge/internal/format/pb"
)

// handover says how a change of allocation stands, if one is under way.
func handover(s *pb.Status) string {
	var parts []string
	if h := s.Handover; h != nil {
		text := fmt.Sprintf("from %s, with %s still held", strings.Join(h.Donors, ", "), Count(h.Nodes, "node"))
		parts = append(parts, strings.TrimSuffix(text+": "+h.Waiting, ": "))
	}
	for _, next := range s.Successors {
		state := "starting"
		if next.Ready {
			state = "ready"
		}
		parts = append(parts, fmt.Sprintf("to %s, which is %s with %s", next.Allocation, state, Count(len(next.Nodes), "node")))
	}
	return strings.Join(parts, "; ")
}
