package facts

import (
	"slices"

	"halyard.example/kedge/internal/format/pb"
)

// HeldBy reports whether the job is with an allocation.
func HeldBy(status *pb.Status, allocation string) bool {
	return allocation != "" && status.GetAllocation() == allocation
}

// Donates reports whether the job has left an allocation, whose nodes are still needed.
func Donates(status *pb.Status, allocation string) bool {
	return !HeldBy(status, allocation) && slices.Contains(status.GetHandover().GetDonors(), allocation)
}

// StoreIsDown reports whether the leader may be unable to renew its lease.
func StoreIsDown(status *pb.Status) bool {
	return status.GetStoreError() != "" && !status.OnlyDrainFails || status.GetStoreSilentMs() > 0
}

// CanCede reports whether the leader could give the job to another allocation now.
func CanCede(status *pb.Status) bool {
	return status != nil && status.Waiting == "" && (status.StoreError == "" || status.OnlyDrainFails)
}

// ReadySuccessor returns the allocation that has asked to run the job, if any.
func ReadySuccessor(status *pb.Status) string {
	for _, s := range status.GetSuccessors() {
		if s.Ready && !s.Keepers {
			return s.Allocation
		}
	}
	return ""
}

// ReadyKeepers returns the allocation that has asked to keep the job's checkpoints, or nil.
func ReadyKeepers(status *pb.Status) *pb.Successor {
	for _, s := range status.GetSuccessors() {
		if s.Ready && s.Keepers {
			return s
		}
	}
	return nil
}

// WithKeepers reports whether the allocation that has the job is one of keepers.
func WithKeepers(status *pb.Status) bool { return status.GetWithKeepers() }

// SuccessorNamed returns an allocation that waits to take the job over, or nil.
func SuccessorNamed(status *pb.Status, allocation string) *pb.Successor {
	for _, s := range status.GetSuccessors() {
		if s.Allocation == allocation {
			return s
		}
	}
	return nil
}

// Waiting returns the nodes of such an allocation.
func Waiting(status *pb.Status, allocation string) []*pb.Hello {
	return SuccessorNamed(status, allocation).GetNodes()
}

// Own returns a status that lists an allocation's nodes, whether they have the job or wait for it. It is nil if status is.
func Own(status *pb.Status, allocation string) *pb.Status {
	if status == nil || HeldBy(status, allocation) {
		return status
	}
	own := &pb.Status{}
	for _, hello := range Waiting(status, allocation) {
		own.Nodes = append(own.Nodes, &pb.NodeStatus{Hello: hello, Up: true})
	}
	return own
}

// SavesOnDisks reports whether live nodes with disks span two domains. If not, a save waits for the store.
func SavesOnDisks(status *pb.Status) bool {
	domains := map[string]bool{}
	for _, n := range status.GetNodes() {
		if n.Hello.GetDiskless() {
			return false
		} else if n.Up && n.DiskTrouble == "" {
			domains[n.Hello.GetDomain()] = true
		}
	}
	return len(domains) > 1
}

// HasLostPin reports whether a pin can be read from nowhere.
func HasLostPin(status *pb.Status) bool {
	return slices.ContainsFunc(status.GetCheckpoints(), func(c *pb.CheckpointInfo) bool { return c.Pinned && c.State == pb.StateLost })
}

// NamesUp returns the names of the live nodes.
func NamesUp(status *pb.Status) (names []string) {
	for _, n := range status.GetNodes() {
		if n.Up {
			names = append(names, n.Hello.GetName())
		}
	}
	return names
}
