package catalog

import (
	"cmp"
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

// LacksHanded reports whether no node has brought the record of a checkpoint that was handed over, and that the job has not left.
func (c History) LacksHanded() bool {
	id := c.Next.Handover.GetNewest()
	i, _ := c.cat().position(id)
	return !slices.ContainsFunc(c.Checkpoints[i:], (*pb.Checkpoint).Saved) && c.stands(id) || len(c.unbrought()) > 0
}

func (c History) stands(id uint64) bool { return id > c.Next.ResetAt && !InGap(c.Next.Gaps, id) }

func (c History) unbrought() []uint64 {
	return slices.DeleteFunc(slices.Clone(c.Next.Handover.GetKept()), func(id uint64) bool {
		return c.cat().Find(id) != nil || slices.Contains(c.Collected, id) || id <= c.Next.ResetAt
	})
}

// Usable reports whether a restore or a rollback could take k, given its copies. One that was passed over counts for as long as it is kept.
func (c History) Usable(k *pb.Checkpoint) bool {
	return k.Saved() && !k.Lost() && !k.SingleCopy()
}

// OnNodesOnly returns the saved checkpoints that the store lacks, with those of which only the last hand-over has told.
func (c History) OnNodesOnly() []uint64 {
	ids := c.unbrought()
	for _, k := range c.Checkpoints {
		if c.Usable(k) && !k.InStore() && !c.cat().Relic(k) {
			ids = append(ids, k.Record.Id)
		}
	}
	return ids
}

// disownRoster keeps a donor that takes the job back from waiting for the first few nodes of this epoch, as if they were its own.
func (c editor) disownRoster() {
	if c.NewAllocation && c.Next.Handover != nil {
		c.Next.RosterAllocation = "the first nodes of " + c.Next.Allocation
	}
}

// recallDonors takes up again a hand-over that had ended without some of its donors.
func (c editor) recallDonors() {
	next := c.Next
	next.Handover = cmp.Or(next.Handover, &pb.Handover{})
	next.Handover.Donors = slices.Compact(slices.Sorted(slices.Values(append(next.Handover.Donors, next.MissedDonors...))))
	next.Handover.Donors = slices.DeleteFunc(next.Handover.Donors, func(a string) bool { return a == next.Allocation })
	next.MissedDonors, c.NextChanged = nil, true
}
