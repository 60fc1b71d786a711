package catalog

import (
	"slices"

	"halyard.example/kedge/internal/format/pb"
)

// NodesMayConfirm reports whether every later epoch that could matter waits for half of the roster. One of another allocation does not,
// and a donor's may begin at any time.
func NodesMayConfirm(stored *pb.Ledger) bool {
	return stored.RosterAllocation == stored.Allocation && stored.Handover == nil
}

// HasDonors reports whether other allocations' agents are to be heard.
func (c Catalog) HasDonors() bool { return c.Next.Handover != nil }

// LacksHanded reports whether no node has brought the record of the checkpoint with which the job was handed over, or of a later one.
func (c History) LacksHanded() bool {
	id := c.Next.Handover.GetNewest()
	i, _ := c.cat().position(id)
	return !slices.ContainsFunc(c.Checkpoints[i:], (*pb.Checkpoint).Saved) && id > c.Next.ResetAt && !InGap(c.Next.Gaps, id)
}

// disownRoster keeps a donor that takes the job back from waiting for the first few nodes of this epoch, as if they were its own.
func (c editor) disownRoster() {
	if c.NewAllocation && c.Next.Handover != nil {
		c.Next.RosterAllocation = "the first nodes of " + c.Next.Allocation
	}
}
