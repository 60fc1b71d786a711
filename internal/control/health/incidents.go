package health

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/format/pb"
)

// wakeMs is how long before the leader misses a node that other ranks can die of its loss.
const wakeMs = 3000

// Incidents returns the events that are not routine, and the job's last failures, which outlast an epoch.
// They are in the order in which they happened, which is not always that in which a leader learned of them.
func Incidents(events []*pb.Event, t *pb.Timesheet) []*pb.Event {
	var all []*pb.Event
	for _, e := range events {
		if e.Kind == "saved" || e.Kind == "drain" || e.Kind == "durable" {
			continue
		}
		e = proto.CloneOf(e)
		if e.UnixMs = cmp.Or(e.SinceUnixMs, e.UnixMs); e.Kind == "node-down" {
			for _, earlier := range slices.Backward(all) {
				if earlier.Kind == "rank-died" && earlier.UnixMs > e.UnixMs-wakeMs {
					e.UnixMs = min(e.UnixMs, earlier.UnixMs)
					break
				}
			}
		}
		all = append(all, e)
	}
	for i, f := range t.GetLastFailures() {
		number := t.Failures - uint64(len(t.LastFailures)-1-i)
		all = append(all, &pb.Event{Kind: "failure", Serial: number, UnixMs: f.UnixMs, Detail: f.Detail, TookMs: f.LostMs})
	}
	cause := func(e *pb.Event) int { return slices.Index([]string{"node-down"}, e.Kind) }
	slices.SortStableFunc(all, func(a, b *pb.Event) int { return cmp.Or(cmp.Compare(a.UnixMs, b.UnixMs), cause(b)-cause(a)) })
	return all
}

// Outcomes returns a function that says how an event of damage or loss is over, or "" if it is not.
func Outcomes(s *pb.Status) func(*pb.Event) string {
	kept, whole := map[uint64]*pb.CheckpointInfo{}, s.Waiting == "" && !s.Gathering
	for _, k := range s.Checkpoints {
		kept[k.Id] = k
		whole = whole && k.State != pb.StateLost && k.BundlesShort+k.BundlesUnreachable == 0
	}
	return func(e *pb.Event) string {
		switch k := kept[e.Id]; {
		case e.Kind != "damage" && e.Kind != "lost":
		case e.Id == 0 && e.Kind == "damage" && whole: // a node's copy, which may have been of several checkpoints
			return "all kept checkpoints are whole again"
		case k.GetState() == pb.StateDurable:
			return "mended"
		}
		return ""
	}
}
