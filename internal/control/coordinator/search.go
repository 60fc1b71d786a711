package coordinator

import (
	"slices"
	"time"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/storejob"
	"halyard.example/kedge/internal/format/pb"
)

// search reads again what made a checkpoint unusable, since a file that was missing may be
// back. It reads no more than that: whoever then uses the checkpoint verifies the rest.
type search struct {
	verification
	started time.Time
}

func (s *search) over() bool { return len(s.queue) == 0 && s.running == 0 }

// reconsidering reports whether a round that was asked for at the given time
// should wait, because a checkpoint newer than its choice may be whole again.
func (c *Coordinator) reconsidering(asked time.Time) bool {
	var newer []*pb.Checkpoint
	for _, k := range slices.Backward(c.cat.Checkpoints) {
		if !k.Saved() || k.PassedOver || k.Record.Id < c.cat.Next.Floor {
			continue
		} else if c.whole(k) {
			break
		}
		newer = append(newer, k)
	}
	return c.searching(newer, asked) && c.since(asked) < c.restoreWait()
}

// searching has each of the checkpoints searched for once since the given time, and reports whether that goes on.
func (c *Coordinator) searching(checkpoints []*pb.Checkpoint, since time.Time) (busy bool) {
	if c.searches == nil {
		c.searches = map[uint64]*search{}
	}
	for _, k := range checkpoints {
		s := c.searches[k.Record.Id]
		if s == nil || s.over() && s.started.Before(since) {
			s = c.startSearch(k)
			c.searches[k.Record.Id] = s
		}
		busy = busy || !s.over() || k.Health.Unsearched && !k.Lost()
	}
	return busy
}

func (c *Coordinator) startSearch(k *pb.Checkpoint) *search {
	s := &search{verification{damaged: map[*pb.Finding]bool{}}, c.now}
	for position, b := range k.Record.Bundles {
		if k.Lost() && b.Id == k.Health.LostBundle || c.isRotten(k, position) || catalog.IsBad(k, position) && len(c.holders(b)) == 0 {
			s.queue = append(s.queue, c.checksOf(k, position)...)
		}
	}
	switch {
	case catalog.Unread(k):
		s.running++
		c.askStore(&storejob.ReadManifest{Entry: &pb.DurableEntry{Id: k.Record.Id, Dir: k.Dir}})
	case k.Lost() && k.Health.LostBundle == 0 && c.healthOf(k).unreachable == 0:
		c.noteFound(k.Record)
	}
	c.again = c.again || len(s.queue) > 0
	return s
}

func (c *Coordinator) finishReread(job *storejob.ReadManifest) {
	if s := c.searches[job.Entry.Id]; s != nil {
		s.running--
	}
	if job.Record != nil && c.cat.Find(job.Entry.Id).Lost() {
		c.log(catalog.Mended(&pb.Upkeep_Files{Id: job.Entry.Id, Manifest: true}))
		c.noteFound(job.Record)
	}
}

func (c *Coordinator) stepSearches() {
	for _, k := range c.cat.Checkpoints {
		if s := c.searches[k.Record.Id]; s != nil {
			s.queue = slices.DeleteFunc(s.queue, func(k check) bool { return c.startCheck(&s.verification, k) })
		}
	}
	for id := range c.searches {
		if c.cat.Find(id) == nil {
			delete(c.searches, id)
		}
	}
}

// noteGood takes in that one copy of a bundle has verified.
func (c *Coordinator) noteGood(good check) {
	k := good.checkpoint
	bundle := k.Record.Bundles[good.position].Id
	if dirs := c.rotten[bundle]; len(dirs) > 0 {
		c.rotten[bundle] = slices.DeleteFunc(dirs, func(dir string) bool { return good.node != nil || dir == k.Dir })
		c.stale = true
	}
	if k.Lost() && k.Health.LostBundle == bundle {
		c.noteFound(k.Record)
	}
	if good.node == nil {
		c.noteMended(k, good.position)
	}
}

func (c *Coordinator) noteFound(record *pb.Record) {
	c.log(catalog.Upkeep(&pb.Upkeep{Op: &pb.Upkeep_Regained{Regained: record}}))
	c.event(&pb.Event{Kind: "found", Id: record.Id, Step: record.Step})
	c.committed, c.again = nil, true
}
