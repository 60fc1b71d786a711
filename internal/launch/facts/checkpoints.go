// Package facts reads from a leader's status what has become of a job's nodes and checkpoints. It does no I/O.
package facts

import (
	"fmt"
	"slices"
	"strings"

	"halyard.example/kedge/internal/format/pb"
)

func newestWith(status *pb.Status, test func(*pb.CheckpointInfo) bool) *pb.CheckpointInfo {
	for _, c := range slices.Backward(status.GetCheckpoints()) {
		if test(c) {
			return c
		}
	}
	return nil
}

// Newest returns the newest candidate, or nil. It is as far as the job has got, and a restore takes it unless its nodes are away.
func Newest(status *pb.Status) *pb.CheckpointInfo {
	return newestWith(status, (*pb.CheckpointInfo).GetCandidate)
}

// Choice returns the checkpoint that a restore would take now, or nil.
func Choice(status *pb.Status) *pb.CheckpointInfo {
	return newestWith(status, func(c *pb.CheckpointInfo) bool { return c.Id == status.Choice })
}

// NewestDurable returns the one that a restore would take on other nodes, or nil.
func NewestDurable(status *pb.Status) *pb.CheckpointInfo {
	return newestWith(status, func(c *pb.CheckpointInfo) bool { return c.Candidate && c.State == pb.StateDurable })
}

// WayBack returns the newest checkpoint of the job's own history that passes test, and that a rollback could take now.
func WayBack(status *pb.Status, test func(*pb.CheckpointInfo) bool) *pb.CheckpointInfo {
	return newestWith(status, func(c *pb.CheckpointInfo) bool { return c.Whole && !c.PassedOver && test(c) })
}

// LastSaved returns the last checkpoint that the job has saved and not turned from, even if no restore can take it.
func LastSaved(status *pb.Status) *pb.CheckpointInfo {
	return newestWith(status, func(c *pb.CheckpointInfo) bool { return !c.PassedOver && c.State != pb.StateLost })
}

// UndrainedPins returns the pins that the store lacks.
func UndrainedPins(status *pb.Status) []*pb.CheckpointInfo {
	return slices.DeleteFunc(slices.Clone(status.GetCheckpoints()), func(c *pb.CheckpointInfo) bool { return !c.Pinned || c.State != pb.StateSaved })
}

// Tells reports whether a status shows all that the job has. From any other, nothing follows of what is not there.
func Tells(status *pb.Status) bool { return status != nil && status.Waiting == "" && !status.Gathering }

// Undrained reports whether the store lacks the newest checkpoint, a pin, or one that its rule names.
func Undrained(status *pb.Status) bool { return status.Undrained() }

// OnlyInMemory reports whether a saved checkpoint may end with the agents.
func OnlyInMemory(status *pb.Status) bool {
	return (!Tells(status) || Undrained(status)) && slices.ContainsFunc(status.GetNodes(), func(n *pb.NodeStatus) bool { return n.Hello.GetDiskless() })
}

// NoLongerDurable returns what a drain made durable, which is checkpoint last and the pins before it, but is not so now.
func NoLongerDurable(status *pb.Status, last uint64) []*pb.CheckpointInfo {
	return slices.DeleteFunc(slices.Clone(status.GetCheckpoints()), func(c *pb.CheckpointInfo) bool {
		return c.State == pb.StateDurable || c.Id > last || c.Id < last && !c.Pinned
	})
}

// CountOwed leaves out the pins.
func CountOwed(status *pb.Status) (n int) {
	for _, c := range status.GetCheckpoints() {
		if c.State == pb.StateSaved && !c.Pinned && c.Owed {
			n++
		}
	}
	return n
}

// LastID is the highest of any checkpoint, or 0.
func LastID(status *pb.Status) (id uint64) {
	for _, c := range status.GetCheckpoints() {
		id = max(id, c.Id)
	}
	return id
}

// Progressed reports whether a job got further. One that saves the step it has
// just restored, and then crashes, did not.
func Progressed(before, after *pb.Status) bool {
	old, known, fresh := Newest(before), LastID(before), 0
	for _, c := range after.GetCheckpoints() {
		if c.Id > known && c.State != pb.StateLost && !c.PassedOver {
			fresh++
		}
	}
	return fresh > 1 || fresh == 1 && (old == nil || Newest(after).GetStep() != old.Step)
}

// Advanced reports whether an allocation has got the job further, and has not just saved the step that it began with.
// A program may give all its checkpoints one step, so any saves count beyond the two that it may make as it resumes and stops.
func Advanced(first, last *pb.Status) bool {
	old, newest := Newest(first), Newest(last)
	if newest.GetId() <= old.GetId() || old == nil || newest.Step != old.Step {
		return newest.GetId() > old.GetId()
	}
	return last.Totals.GetSaved() > first.Totals.GetSaved()+2 || last.Totals.GetSaved() < first.Totals.GetSaved()
}

// Describe names checkpoints for the log.
func Describe(checkpoints ...*pb.CheckpointInfo) string {
	names := make([]string, len(checkpoints))
	for i, c := range checkpoints {
		names[i] = fmt.Sprintf("checkpoint %d (step %d)", c.Id, c.Step)
	}
	return List(names)
}

// List joins the first few names for the log.
func List(names []string) string {
	const most = 8
	if len(names) > most {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:most], ", "), len(names)-most)
	}
	return strings.Join(names, ", ")
}
