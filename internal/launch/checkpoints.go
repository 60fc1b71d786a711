package launch

import (
	"fmt"
	"slices"
	"strings"

	"halyard.example/kedge/internal/format/pb"
)

// newestWith returns the newest checkpoint that a restore may take and that passes test, or nil.
func newestWith(status *pb.Status, test func(*pb.CheckpointInfo) bool) *pb.CheckpointInfo {
	for _, c := range slices.Backward(status.GetCheckpoints()) {
		if c.State != "lost" && !c.PassedOver && test(c) {
			return c
		}
	}
	return nil
}

func newest(status *pb.Status) *pb.CheckpointInfo {
	return newestWith(status, func(*pb.CheckpointInfo) bool { return true })
}

func newestDurable(status *pb.Status) *pb.CheckpointInfo {
	return newestWith(status, func(c *pb.CheckpointInfo) bool { return c.State == "durable" })
}

func undrainedPins(status *pb.Status) []*pb.CheckpointInfo {
	return slices.DeleteFunc(slices.Clone(status.GetCheckpoints()), func(c *pb.CheckpointInfo) bool { return !c.Pinned || c.State != "saved" })
}

// onlyInMemory reports whether a saved checkpoint may end with the agents.
func onlyInMemory(status *pb.Status) bool {
	undrained := newest(status) != newestDurable(status) || len(undrainedPins(status))+countOwed(status) > 0
	return undrained && slices.ContainsFunc(status.GetNodes(), func(n *pb.NodeStatus) bool { return n.Hello.GetDiskless() })
}

// noLongerDurable returns what a drain made durable, which is checkpoint last and the pins before it, but is not so now.
func noLongerDurable(status *pb.Status, last uint64) []*pb.CheckpointInfo {
	return slices.DeleteFunc(slices.Clone(status.GetCheckpoints()), func(c *pb.CheckpointInfo) bool {
		return c.State == "durable" || c.Id > last || c.Id < last && !c.Pinned
	})
}

// countOwed leaves out the pins.
func countOwed(status *pb.Status) (n int) {
	for _, c := range status.GetCheckpoints() {
		if c.State == "saved" && !c.Pinned && c.Owed {
			n++
		}
	}
	return n
}

func lastID(status *pb.Status) (id uint64) {
	for _, c := range status.GetCheckpoints() {
		id = max(id, c.Id)
	}
	return id
}

// progressed reports whether a job got further. One that saves the step it has
// just restored, and then crashes, did not.
func progressed(before, after *pb.Status) bool {
	old, known, fresh := newest(before), lastID(before), 0
	for _, c := range after.GetCheckpoints() {
		if c.Id > known && c.State != "lost" && !c.PassedOver {
			fresh++
		}
	}
	return fresh > 1 || fresh == 1 && (old == nil || newest(after).GetStep() != old.Step)
}

func describe(checkpoints ...*pb.CheckpointInfo) string {
	names := make([]string, len(checkpoints))
	for i, c := range checkpoints {
		names[i] = fmt.Sprintf("checkpoint %d (step %d)", c.Id, c.Step)
	}
	return list(names)
}

func list(names []string) string {
	const most = 8
	if len(names) > most {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:most], ", "), len(names)-most)
	}
	return strings.Join(names, ", ")
}
