package supervisor

import (
	"slices"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/facts"
)

// checkDisks refuses to leave checkpoints on nodes that keep none. Each agent has its own settings, so only they can tell.
func (s *supervisor) checkDisks() error {
	if i := slices.IndexFunc(s.Status.Nodes, func(n *pb.NodeStatus) bool { return n.Hello.GetDiskless() }); s.SameNodes && i >= 0 {
		return errcode.New(errcode.Invalid, "--same-nodes leaves the last checkpoint on the nodes' disks, and %s is --diskless; leave one of the two out", s.Status.Nodes[i].Hello.Name)
	}
	return nil
}

// missLeft says, at the first launch, if these nodes lack what the last allocation left on its disks.
func (s *supervisor) missLeft() {
	whole := facts.NewestWith(s.Status, func(c *pb.CheckpointInfo) bool { return c.BundlesUnreachable == 0 })
	if s.launches > 1 || s.Status.Job == "" || whole.GetId() >= s.Left.GetId() {
		return
	}
	nodes := facts.ByName(s.Status)
	why := "too many of those disks have lost it"
	if gone := slices.DeleteFunc(slices.Clone(s.Left.Nodes), func(name string) bool { return nodes[name].GetUp() }); len(gone) > 0 {
		why = "too many of them are gone: " + facts.List(gone)
	}
	instead := "No other checkpoint can be reached; run on those nodes, or start over with `kedge reset`"
	if whole != nil {
		instead = "The work since " + facts.Describe(whole) + " is lost, and is done again"
	}
	s.say("resume", "checkpoint %d (step %d) was left only on the last allocation's nodes, and %s. %s", s.Left.Id, s.Left.Step, why, instead)
}
