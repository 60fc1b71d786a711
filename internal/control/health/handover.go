package health

import (
	"fmt"
	"strings"

	"halyard.example/kedge/internal/base/units"
	"halyard.example/kedge/internal/format/pb"
)

// handover says how a change of allocation stands, if one is under way.
func handover(s *pb.Status) string {
	var parts []string
	if h := s.Handover; h != nil {
		text := fmt.Sprintf("from %s, with %s still held", strings.Join(h.Donors, ", "), Count(h.Nodes, "node"))
		parts = append(parts, strings.TrimSuffix(text+": "+h.Waiting, ": "))
	}
	if k := s.Keepers; k.GetWaiting() != "" {
		parts = append(parts, fmt.Sprintf("to %s, with %s of %s: %s", Count(len(k.Nodes), "keeper"), units.Size(k.BytesDone), units.Size(k.Bytes), k.Waiting))
	} else if k.GetReleased() {
		parts = append(parts, fmt.Sprintf("to %s; the other nodes have gone", Count(len(k.Nodes), "keeper")))
	}
	for _, next := range s.Successors {
		state := "starting"
		switch {
		case next.Refusal != "":
			state = "refused"
		case next.Ready && next.StandsBy:
			state = "standing by"
		case next.Ready:
			state = "ready"
		}
		kind := map[bool]string{false: "node", true: "keeper"}[next.Keepers]
		parts = append(parts, fmt.Sprintf("to %s, which is %s with %s", next.Allocation, state, Count(len(next.Nodes), kind)))
	}
	return strings.Join(parts, "; ")
}
