package supervisor

import (
	"fmt"
	"slices"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/facts"
)

// checkDisks refuses to leave checkpoints on nodes that keep none. Each agent has its own settings, so only they can tell.
func checkDisks(c Config, status *pb.Status) error {
	if i := slices.IndexFunc(status.Nodes, func(n *pb.NodeStatus) bool { return n.Hello.GetDiskless() }); c.SameNodes && i >= 0 {
		return errcode.New(errcode.Invalid, "--same-nodes leaves the last checkpoint on the nodes' disks, and %s is --diskless; leave one of the two out", status.Nodes[i].Hello.Name)
	}
	return nil
}

// missLeft returns what to say, if these nodes lack what the last allocation left on its disks.
func missLeft(left *pb.Left, status *pb.Status) []Event {
	whole := facts.Choice(status)
	if status.Job == "" || status.Fork != "" || status.RollingBack || whole.GetId() >= left.GetId() {
		return nil
	}
	nodes := facts.ByName(status)
	why := "too many of those disks have lost it"
	if gone := slices.DeleteFunc(slices.Clone(left.Nodes), func(name string) bool { return nodes[name].GetUp() }); len(gone) > 0 {
		why = "too many of them are gone: " + facts.List(gone)
	}
	instead := "No other checkpoint can be reached; run on those nodes, or start over with `kedge reset`"
	if whole != nil {
		instead = "The work since " + facts.Describe(whole) + " is lost, and is done again"
	}
	text := fmt.Sprintf("checkpoint %d (step %d) was left only on the last allocation's nodes, and %s. %s", left.Id, left.Step, why, instead)
	return []Event{{Kind: "resume", Text: text}}
}
