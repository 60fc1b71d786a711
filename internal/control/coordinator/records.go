package coordinator

import (
	"maps"
	"slices"
	"time"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/pb"
)

// The nodes get a lone checkpoint's record only once it is durable. Without that record, their copies could not stand in
// for the store's, so those who wait for the checkpoint also wait until one disk has it. They do without if no disk is well.
type recordState struct {
	unrecorded map[uint64]time.Time // the checkpoints that wait so, and since when
}

// shouldKeep reports whether n is to hold k's record.
func (c *Coordinator) shouldKeep(n *node, k *pb.Checkpoint) bool {
	stays := c.local[k.Record.Id] || c.local == nil && catalog.EpochOf(k.Record.Id) == c.cat.Epoch() // retention has not begun
	wanted := k.Saved() && stays || !k.Saved() && k.Version <= c.confirmed
	// Until a lone or thinned one is durable, a later epoch that found its record would take it for saved.
	return wanted && !k.Thinned() && (!k.Lone() || k.Durable()) && (n.keeper || c.vouches(n, k))
}

// mayRecord reports whether n is to hold k's record, on a disk that is in use.
func (c *Coordinator) mayRecord(n *node, k *pb.Checkpoint) bool {
	return !c.behind && !n.hello.Diskless && !n.diskTrouble() && c.shouldKeep(n, k)
}

// awaitRecord is called as k becomes durable, before anyone has heard so. A disk that has yet to take an earlier record is not waited for.
func (c *Coordinator) awaitRecord(k *pb.Checkpoint) {
	if k.Lone() && !catalog.IsRollback(k) && slices.ContainsFunc(c.live, func(n *node) bool { return n.syncsRecords() && c.mayRecord(n, k) }) {
		c.unrecorded[k.Record.Id] = c.now
	}
}

func (c *Coordinator) awaitsRecord(id uint64) bool {
	_, waits := c.unrecorded[id]
	return waits
}

// stepRecords ends each wait that is over, or in vain.
func (c *Coordinator) stepRecords() {
	maps.DeleteFunc(c.unrecorded, func(id uint64, began time.Time) bool {
		k := c.cat.Find(id)
		return k == nil || c.since(began) > timing.TaskStall ||
			slices.ContainsFunc(c.live, func(n *node) bool { return n.syncsRecords() && n.keepsRecord(k) }) ||
			!slices.ContainsFunc(c.live, func(n *node) bool { return c.mayRecord(n, k) })
	})
}

// broughtRecords are those that a node had when it connected, and still has: the nonces of their epochs, by ID. After a backup
// of the store was put back, one of them may have the ID of another checkpoint.
type broughtRecords map[uint64]uint64

func bring(records []*pb.Record) broughtRecords {
	brought := broughtRecords{}
	for _, record := range records {
		brought[record.Id] = record.EpochNonce
	}
	return brought
}

func (b broughtRecords) keepOnly(ids []uint64) {
	maps.DeleteFunc(b, func(id, _ uint64) bool { return !slices.Contains(ids, id) })
}

// mistakes reports whether the node's record of k's ID is not k's. k may be nil.
func (b broughtRecords) mistakes(k *pb.Checkpoint) bool {
	nonce, has := b[k.GetRecord().GetId()]
	return has && !catalog.Unread(k) && nonce != k.Record.EpochNonce
}

// keepsRecord reports whether n lists k's record.
func (n *node) keepsRecord(k *pb.Checkpoint) bool {
	return slices.Contains(n.up.Records, k.Record.Id) && !n.brought.mistakes(k)
}
