package health

import (
	"cmp"
	"slices"
	"strings"

	"halyard.example/kedge/internal/format/pb"
)

// Workplace is where some agents work while their ranks compute.
type Workplace struct {
	Seating string `json:"seating"` // free-cores, idle-threads, ranks-cores or unbound
	Nodes   int    `json:"nodes"`
	Text    string `json:"text"`
}

// Seatings has the words for where an agent works. One with no ranks has none.
var Seatings = map[pb.Seating]string{
	pb.Seating_FREE_CORES: "free cores", pb.Seating_IDLE_THREADS: "idle threads", pb.Seating_RANKS_CORES: "the ranks' cores", pb.Seating_UNBOUND: "any core",
}

// workplaces lists the commonest first.
func workplaces(s *pb.Status) []Workplace {
	nodes, all := map[pb.Seating]int{}, []Workplace{}
	for _, n := range s.Nodes {
		if seating := n.Usage.GetWorkplace().GetSeating(); n.Up && Seatings[seating] != "" {
			nodes[seating]++
		}
	}
	for seating, count := range nodes {
		all = append(all, Workplace{strings.ToLower(strings.ReplaceAll(seating.String(), "_", "-")), count, Seatings[seating]})
	}
	slices.SortFunc(all, func(a, b Workplace) int { return cmp.Or(b.Nodes-a.Nodes, cmp.Compare(a.Seating, b.Seating)) })
	return all
}
