package coordinator

import (
	"math"
	"slices"
	"time"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/format/pb"
)

// stepSaves marks commits saved, in order, once their records are kept in two
// domains. Keepers get a record only after it is confirmed, so an epoch that was
// replaced leaves nothing for a later one to adopt.
func (c *Coordinator) stepSaves() {
	for _, k := range c.cat.Checkpoints {
		if k.Saved() {
			continue
		}
		if k.Version > c.confirmed || !c.recorded(k) {
			c.misplaced = c.misplaced || slices.ContainsFunc(c.live, func(n *node) bool { return n.keeper && n.up.Unsynced })
			c.routeViaStore(k)
			return
		}
		if k.ViaStore() {
			c.log(&pb.Entry{Op: &pb.Entry_ViaStore_{ViaStore: &pb.Entry_ViaStore{Id: k.Record.Id, Off: true}}})
		}
		c.log(&pb.Entry{Op: &pb.Entry_Save{Save: k.Record.Id}})
		c.announceSave(k)
	}
}

// announceStored tells of the checkpoints that were saved by becoming durable.
func (c *Coordinator) announceStored() {
	c.unannounced = slices.DeleteFunc(c.unannounced, func(k *pb.Checkpoint) bool {
		if k.Durable() {
			c.announceSave(k)
		}
		return k.Durable()
	})
}

func (c *Coordinator) announceSave(k *pb.Checkpoint) {
	if k.Record.Run != 0 {
		event := &pb.Event{Kind: "saved", Id: k.Record.Id, Step: k.Record.Step}
		for _, b := range k.Record.Bundles {
			event.Bytes += b.Bytes
		}
		if t := c.timelines[k.Record.Seq]; t != nil && k.Record.Run == c.cat.Run.Origin {
			event.TookMs, event.PauseUs, event.SlowdownUs = c.since(t.called).Milliseconds(), t.pauseUs, t.slowdownUs
		}
		c.event(event)
	}
}

// syncsRecords reports whether the records that n lists are on its disk.
func (n *node) syncsRecords() bool { return !n.hello.Diskless && !n.up.Unsynced }

// recorded reports whether a commit record would outlive any one domain, and a
// power cut unless no node has a disk.
func (c *Coordinator) recorded(k *pb.Checkpoint) bool {
	var keepers []*node
	synced, disk := false, false
	for _, n := range c.live {
		disk = disk || !n.hello.Diskless
		if n.keepsRecord(k) {
			keepers, synced = append(keepers, n), synced || n.syncsRecords()
		}
	}
	return countDomains(keepers) >= 2 && (synced || !disk)
}

// firstUnsavedSeq returns the current run's oldest commit that its ranks may not yet hear of.
func (c *Coordinator) firstUnsavedSeq() uint64 {
	for _, o := range c.cat.Run.Outcomes {
		if o.Id != 0 && (!c.cat.JobStored() || c.cat.Withheld(o.Id) || awaitsLedger(c.cat.Find(o.Id)) || c.awaitsRecord(o.Id)) {
			return o.Seq
		}
	}
	for _, k := range c.cat.Checkpoints {
		if k.Record.Run == c.cat.Run.Origin && !k.Saved() {
			return k.Record.Seq
		}
	}
	return math.MaxUint64
}

// visible reports whether k may be called saved, or else lost.
func (c *Coordinator) visible(k *pb.Checkpoint) bool {
	// An earlier epoch may have said so already.
	return k.Saved() && !k.Thinned() && !awaitsLedger(k) && c.cat.JobStored() && (catalog.EpochOf(k.Record.Id) < c.cat.Epoch() || !c.cat.Withheld(k.Record.Id)) && (!c.cat.Relic(k) || c.whole(k))
}

// lastSave returns the newest "saved" event, or nil.
func (c *Coordinator) lastSave() *pb.Event {
	for _, e := range slices.Backward(c.cat.Events) {
		if e.Kind == "saved" {
			return e
		}
	}
	return nil
}

// saveTime is how long a save takes: the quicker of the last two, since one may have sat out an outage.
func (c *Coordinator) saveTime() time.Duration {
	var took []int64
	for _, e := range slices.Backward(c.cat.Events) {
		if e.Kind == "saved" {
			if took = append(took, e.TookMs); len(took) == 2 {
				break
			}
		}
	}
	if len(took) == 0 {
		return 0
	}
	return time.Duration(slices.Min(took)) * time.Millisecond
}
