package collect

import (
	"cmp"
	"slices"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/format/pb"
)

// The leader has the whole record of each checkpoint that is on the nodes, so its memory is one more tier that can be full.
// It makes room as the others do: the nodes give up what the store has, and then calls are skipped until a drain ends.
const (
	// bundleMemory is what a bundle of such a checkpoint adds to the leader's peak, in bytes.
	bundleMemory = 2300
	// leastRecords and leastBundles fit in what promise 7 allows a node with no state.
	leastRecords = 5
	leastBundles = leastRecords * 8192
	// stateShare is the part of a node's state that the records may take besides.
	stateShare = 8
)

// mostBundles returns how many the records of the checkpoints on the nodes may have in all.
func (co *Collector) mostBundles() int {
	newest := co.runs.NewestSaved().GetBundles()
	most := max(leastBundles, leastRecords*len(newest))
	if len(newest) > 0 {
		most += int(newest[len(newest)/2].Bytes / stateShare / bundleMemory) // they are in order of size
	}
	return cmp.Or(co.term.Config().MostBundles, most)
}

// undrainedBundles counts those of the checkpoints that cannot leave the nodes.
func (co *Collector) undrainedBundles() (count int) {
	for _, k := range co.cat.Checkpoints {
		if !k.Durable() {
			count += len(k.Record.Bundles)
		}
	}
	return count
}

// fitRecords takes the oldest durable checkpoints out of local, as far as the leader lacks the memory for them.
func (co *Collector) fitRecords(local map[uint64]bool) {
	room := co.mostBundles() - co.undrainedBundles()
	for _, k := range slices.Backward(co.cat.Checkpoints) {
		id := k.Record.Id
		if !local[id] || !catalog.Secure(k) {
			continue
		}
		inUse := id >= co.cat.Next.Floor || id == co.cat.Run.GetChosen() || k == co.cat.RollbackSource()
		if room -= k.Record.BundleCount(); room < 0 && !inUse {
			local[id] = false
		}
	}
}

// LeaderFull implements attempts.Room. It is false unless a drain can make room, so that a job is never stopped for good.
func (co *Collector) LeaderFull() bool {
	awaitsDrain := func(k *pb.Checkpoint) bool {
		return k.Record.Id > co.cat.Next.Floor && !k.PassedOver && co.cat.Drainable(k) && co.copies.Whole(k)
	}
	return co.undrainedBundles() >= co.mostBundles() && slices.ContainsFunc(co.cat.Checkpoints, awaitsDrain)
}
