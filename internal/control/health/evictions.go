package health

import (
	"fmt"
	"strings"
	"time"

	"halyard.example/kedge/internal/format/pb"
)

// eviction says why `kedge run` keeps ranks off a node, or returns "" if it does not.
func eviction(b *pb.Blame, nowMs int64) string {
	verdict := map[pb.Blame_State]string{pb.Blame_ON_TRIAL: "on trial", pb.Blame_BLAMED: "at fault"}[b.State]
	if verdict == "" {
		return ""
	}
	return fmt.Sprintf("evicted %s ago, and %s: %s", Span(max(0, nowMs-b.LastUnixMs)), verdict, b.Why)
}

// evictions has a line for each node that a notice keeps ranks off.
func evictions(n *pb.Notice) (lines []string) {
	for _, b := range n.Blames {
		if why := eviction(b, time.Now().UnixMilli()); why != "" {
			lines = append(lines, b.Node+" was "+why)
		}
	}
	return lines
}

func (s *Suspect) noteEviction(status *pb.Status) {
	blames := status.Blames
	if status.Notice != nil && !status.Supervised {
		blames = status.Notice.Blames
	}
	for _, b := range blames {
		if why := eviction(b, status.NowUnixMs); b.Node == s.Name && why != "" {
			s.Why, s.weight = strings.TrimPrefix(s.Why+"; "+why, "; "), s.weight+weightDisk
		}
	}
}
