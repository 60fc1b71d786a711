package health

import (
	"fmt"
	"strings"

	"halyard.example/kedge/internal/format/pb"
)

// Survival is what the newest checkpoint would survive. See pb.Survival.
type Survival struct {
	Racks    uint32   `json:"racks"`
	Domains  []string `json:"domains"`
	Fatal    []string `json:"not_domains"`
	AllNodes bool     `json:"all_nodes"`
	Text     string   `json:"text"`
}

// Plain reports whether it says no more than the work at risk does.
func (s *Survival) Plain() bool { return s == nil || s.Racks < 2 && len(s.Domains)+len(s.Fatal) == 0 }

func survival(of *pb.Survival) *Survival {
	if of == nil {
		return nil
	}
	var losses []string
	if of.Racks > 0 {
		losses = append(losses, "any "+Count(int(of.Racks), "rack"))
	}
	if len(of.Domains) > 0 {
		losses = append(losses, eitherOf(of.Domains))
	}
	if of.AllNodes {
		losses = append(losses, "all nodes (it is durable)")
	}
	text := "the loss of " + strings.Join(losses, ", or ")
	if len(losses) == 0 {
		text = "no rack's loss for sure, until it is repaired or durable"
	} else if len(of.Fatal) > 0 && !of.AllNodes {
		text += "; not of " + eitherOf(of.Fatal) + " until it is durable"
	}
	return &Survival{of.Racks, append([]string{}, of.Domains...), append([]string{}, of.Fatal...), of.AllNodes, text}
}

func eitherOf(domains []string) string {
	const most = 3
	switch n := len(domains); {
	case n == 1:
		return domains[0]
	case n <= most:
		return "one of " + strings.Join(domains[:n-1], ", ") + " and " + domains[n-1]
	default:
		return fmt.Sprintf("one of %s and %d more", strings.Join(domains[:most-1], ", "), n-most+1)
	}
}
