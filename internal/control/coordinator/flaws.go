package coordinator

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/patrol"
	"halyard.example/kedge/internal/control/storejob"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/pb"
)

const (
	looksAtOnce = 8
	// lookRetry leaves the store to other work, which every failure holds up for a moment.
	lookRetry = 4 * timing.StoreRetry
)

// flawState serves to find what the store lacks of the checkpoints that it should have, and to write that again.
type flawState struct {
	patrol  patrol.Patrol
	looks   map[uint64]*look // by checkpoint
	looking int
	flawed  time.Time        // when a bad file was last found
	writers map[uint64]*node // of the bundles of the drain in hand
}

// look is the leader's listings of one checkpoint's directory.
type look struct {
	running       bool
	began, failed time.Time
	proves        time.Time // when the last that succeeded began
	suspected     time.Time // when the patrol missed a first file; a purge seldom takes just one
}

func (s *flawState) lookOf(k *pb.Checkpoint) *look {
	if s.looks[k.Record.Id] == nil {
		s.looks[k.Record.Id] = &look{}
	}
	return s.looks[k.Record.Id]
}

// lookedAt reports whether k's directory has been listed since the given time, and sees to that if not.
func (c *Coordinator) lookedAt(k *pb.Checkpoint, since time.Time) bool {
	l := c.lookOf(k)
	if !k.Health.Unsearched && !l.proves.Before(since) {
		return true
	}
	if !l.running && c.looking < looksAtOnce && c.storeUsable() && c.since(l.failed) > lookRetry {
		l.running, l.began = true, c.now
		if c.looking++; k.InStore() {
			c.askStore(&storejob.Look{Dir: k.Dir, Record: k.Record})
		} else {
			c.askStore(&storejob.Resume{Dir: k.Dir, Record: k.Record})
		}
	}
	return false
}

// listOnceLookedAt answers with the checkpoints, when the files of those that are durable so far have been looked for.
func (c *Coordinator) listOnceLookedAt() poll {
	asked, newest := c.now, c.cat.LastId
	return func() *pb.Answer {
		looked := true
		for _, k := range c.cat.Checkpoints {
			if k.Record.Id <= newest && catalog.Secure(k) && !c.lookedAt(k, asked) {
				looked = false
			}
		}
		if !looked && c.storeError == "" {
			return nil
		}
		return &pb.Answer{Checkpoints: c.list()}
	}
}

// endLook returns the checkpoint that was looked at, or nil if there is nothing to take in.
func (c *Coordinator) endLook(id uint64, err error) *pb.Checkpoint {
	l := c.looks[id]
	c.looking--
	if l.running = false; err != nil {
		l.failed = c.now
		return nil
	}
	l.proves = l.began
	return c.cat.Find(id)
}

func (c *Coordinator) finishResume(job *storejob.Resume, err error) {
	if k := c.endLook(job.Record.Id, err); k.GetHealth().GetUnsearched() {
		c.noteSearched(k, job.Positions)
		c.drainMoved = c.now
	}
}

func (c *Coordinator) finishLook(job *storejob.Look, err error) {
	if k := c.endLook(job.Record.Id, err); k != nil {
		c.noteFlaws(k, job.Missing, job.NoManifest, spoiledDetail)
		if k.Health.Unsearched {
			c.noteSearched(k, nil)
		}
	}
}

func (c *Coordinator) noteSearched(k *pb.Checkpoint, found []uint32) {
	c.log(catalog.Upkeep(&pb.Upkeep{Op: &pb.Upkeep_Resumed_{Resumed: &pb.Upkeep_Resumed{Id: k.Record.Id, Positions: found}}}))
}

// noteFlaws logs that files of k are missing from the store, or damaged there.
func (c *Coordinator) noteFlaws(k *pb.Checkpoint, positions []uint32, manifest bool, detail string) {
	positions = slices.DeleteFunc(positions, func(p uint32) bool { return catalog.IsBad(k, int(p)) })
	if manifest = manifest && !k.Health.NoManifest; len(positions) == 0 && !manifest {
		return
	}
	c.flawed = c.now
	c.log(catalog.Flawed(&pb.Upkeep_Files{Id: k.Record.Id, Positions: positions, Manifest: manifest}))
	c.event(&pb.Event{Kind: "damage", Id: k.Record.Id, Step: k.Record.Step, Detail: describeFiles(k, positions) + ": " + detail})
}

func describeFiles(k *pb.Checkpoint, positions []uint32) string {
	switch len(positions) {
	case 0:
		return "the manifest"
	case 1:
		return fmt.Sprintf("bundle %016x", k.Record.Bundles[positions[0]].Id)
	}
	return fmt.Sprint(len(positions), " bundles")
}

// noteMended takes in that the store's file of a bundle of k is good.
func (c *Coordinator) noteMended(k *pb.Checkpoint, position int) {
	if catalog.IsBad(k, position) && c.cat.Find(k.Record.Id) == k {
		c.log(catalog.Mended(&pb.Upkeep_Files{Id: k.Record.Id, Positions: []uint32{uint32(position)}}))
	}
}

// stepFlaws searches the directories of which nothing is known, and has bad files written again, the newest
// checkpoint's first. That goes before any drain, since the nodes must keep their copies until it is done.
func (c *Coordinator) stepFlaws() {
	maps.DeleteFunc(c.looks, func(id uint64, l *look) bool { return !l.running && c.cat.Find(id) == nil })
	if job := c.patrol.Next(c.now, c.cat); job != nil {
		c.askStore(job)
	}
	for _, k := range slices.Backward(c.cat.Checkpoints) {
		if l := c.looks[k.Record.Id]; l != nil && !k.Lost() {
			c.lookedAt(k, l.suspected)
		}
		switch {
		case k.Lost():
			c.regaining(k)
		case k.Health.Unsearched:
			c.lookedAt(k, c.now)
		case len(k.Health.Bad) > 0:
			c.rewrite(k)
		case k.Health.NoManifest:
			c.writeManifest(k)
		}
	}
}

// regaining has a lost checkpoint searched for if a node here has what it lacks, and reports whether that goes on. Other nodes may have found it lost.
func (c *Coordinator) regaining(k *pb.Checkpoint) bool {
	return k.Lost() && k.InStore() && c.lacking[k.Health.LostBundle] && len(c.copies[k.Health.LostBundle]) > 0 && c.searching([]*pb.Checkpoint{k}, c.started)
}

// rewrite replaces k's bad files from the nodes' copies. One that no node has is read once more, since it may be back.
func (c *Coordinator) rewrite(k *pb.Checkpoint) {
	busy := map[int]bool{}
	for _, t := range c.tasks {
		if t.kind == pb.Task_DRAIN && !t.ended && t.checkpoint.Dir == k.Dir {
			busy[t.position] = true
		}
	}
	for _, bad := range k.Health.Bad {
		position := int(bad)
		if busy[position] || !c.slotFree(position) || c.isRotten(k, position) {
			continue
		}
		if n := c.drainer(k.Record.Bundles[position], nil); n != nil {
			c.startMending(&task{kind: pb.Task_DRAIN, node: n, checkpoint: k, position: position})
		}
	}
	if c.shareRateCap(); k.InStore() && !c.whole(k) && c.cat.Recalled && c.gathered() {
		c.searching([]*pb.Checkpoint{k}, c.flawed)
	}
}
