// Package healthtest makes up statuses of clusters too large to run in a test.
package healthtest

import (
	"fmt"

	"halyard.example/kedge/internal/format/pb"
)

const (
	minute = 60_000
	// Now is the time of every status.
	Now = 1_900_000_000_000
)

// Healthy is a run of 10 hours with a rank on each node and a checkpoint every 5
// minutes. Step 11900 was saved 2 minutes ago, and step 11200 is durable.
func Healthy(nodes, racks int) *pb.Status {
	const state = 40_000_000_000
	bytes := int64(nodes) * state
	s := &pb.Status{
		Epoch: 1, Leader: "node0", NowUnixMs: Now, Job: "ocean", IntervalMs: 5 * minute, Floor: 112,
		Run:       &pb.RunStatus{Id: "a", Size: uint32(nodes), Connected: uint32(nodes), StartedUnixMs: Now - 600*minute},
		Drain:     &pb.DrainStatus{Id: 118, Bytes: bytes, BytesDone: bytes / 4, BytesPerS: bytes / 2000, Slots: 64, SlotsBusy: 64},
		Totals:    &pb.Totals{SinceUnixMs: Now - 600*minute, Saved: 119, PauseUs: 36e6},
		Timesheet: &pb.Timesheet{SinceUnixMs: Now - 600*minute, SpentMs: []int64{pb.Timesheet_WORK: 600*minute - 36_000, pb.Timesheet_CHECKPOINTS: 36_000}},
	}
	for i := range nodes {
		s.Nodes = append(s.Nodes, &pb.NodeStatus{
			Hello: &pb.Hello{Name: fmt.Sprint("node", i), Domain: fmt.Sprint("rack", i*racks/nodes)}, Up: true,
			Usage: &pb.Usage{MemoryUsed: state, MemoryCap: 2 * state, DiskUsed: 6 * state, DiskCap: 20 * state},
			Ranks: []*pb.Span{{First: uint32(i), Count: 1, Stride: 1}}, Connected: 1, Modes: []*pb.ModeCount{{Mode: "cow", Ranks: 1}},
		})
	}
	for id := uint64(100); id < 120; id++ {
		step, taken := int64(id)*100, Now-2*minute-int64(119-id)*5*minute
		Log(s, &pb.Event{Kind: "saved", Id: id, Step: step, UnixMs: taken + 20_000, TookMs: 20_000, PauseUs: 300_000})
		if id == 112 {
			Log(s, &pb.Event{Kind: "drain", Id: id, Step: step, UnixMs: taken + 30_000})
		}
		if id == 118 {
			Log(s, &pb.Event{Kind: "durable", Id: 112, Step: 11200, UnixMs: taken + 30_000, TookMs: 30 * minute})
		}
		if kept := map[uint64]string{112: "durable", 118: "saved", 119: "saved"}[id]; kept != "" {
			s.Checkpoints = append(s.Checkpoints, &pb.CheckpointInfo{Id: id, Step: step, State: kept, TakenUnixMs: taken, Bytes: bytes})
		}
	}
	return Marked(s)
}

// Marked gives a status that a test has made up the marks that a leader would, and returns it.
func Marked(s *pb.Status) *pb.Status {
	s.Choice = 0
	for _, k := range s.Checkpoints {
		k.Candidate = k.State != pb.StateLost && !k.PassedOver && k.Id >= s.Floor
		if k.Whole = k.State != pb.StateLost && k.BundlesUnreachable == 0; k.Candidate && k.Whole {
			s.Choice = k.Id
		}
	}
	return s
}

// Troubled is Healthy with everything going wrong at once: rack1 is dead, the
// last node is out of memory, and every node has a complaint of its own.
func Troubled(nodes, racks int) *pb.Status {
	s := Healthy(nodes, racks)
	s.StoreError = "write /lustre/projects/ocean/run42/checkpoints/1000000118-1000000031/3f/0123456789abcdef.bundle: no space left on device"
	for i, n := range s.Nodes {
		n.Late = 1
		n.Modes = []*pb.ModeCount{{Mode: "copy", Ranks: 1, Reason: fmt.Sprintf("the process uses /dev/infiniband/uverbs%d, which may write to memory without a page fault", i)}}
		if n.Hello.Domain == "rack1" {
			n.Up, n.DownForMs = false, minute
			s.Run.Connected--
			s.Checkpoints[1].BundlesShort += 2
			s.Checkpoints[2].BundlesShort += 2
		}
	}
	Log(s, &pb.Event{Kind: "node-down", UnixMs: Now - minute, Node: "node2", Detail: "node2, node3"})
	s.Totals.Skips = map[string]uint64{"memory": 3, "disk": 1, "stalled": 1, "void": 1, "step": 1, "rank": 1, "partner": 1, "domains": 1, "deadline": 1, "replaced": 1}
	for range 3 {
		Log(s, &pb.Event{
			Kind: "skipped", UnixMs: Now - minute/2, Step: 12000, Cause: "memory", Node: s.Nodes[nodes-1].Hello.Name,
			Detail: "the last checkpoint still holds 38 GiB of this node's 48 GiB for snapshots, because its disk has not finished writing it; checkpoint less often, or raise --memory",
		})
	}
	return s
}

// Log appends an event to s.
func Log(s *pb.Status, e *pb.Event) {
	e.Serial = uint64(3*len(s.Events) + 3)
	s.Events = append(s.Events, e)
}
