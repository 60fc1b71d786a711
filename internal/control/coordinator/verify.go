package coordinator

import (
	"slices"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/storejob"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/pb"
)

// check is one copy that `kedge verify` has yet to read.
type check struct {
	checkpoint *pb.Checkpoint
	position   int
	node       *node // nil: the store
	second     bool  // one node has failed to read the store's
}

// verification reads every copy of some checkpoints, then waits for the damage to be mended.
type verification struct {
	queue            []check
	running          int
	bytes, bytesDone int64
	findings         []*pb.Finding
	damaged          map[*pb.Finding]bool // as opposed to unread
	quiet            time.Time            // since when nothing has been checked
	unable           []*node              // to read the store
	mended           motion
	furthest         map[*pb.Finding]int64 // that a try at mending each has got
}

// verify first looks for what was lost, and then reads every copy of the rest.
func (c *Coordinator) verify(r *request) (poll, error) {
	id, asked := r.command.Id, c.now
	if _, err := c.cat.Named(r.command, c.reach()); id != 0 && err != nil {
		return nil, err
	}
	return func() *pb.Answer {
		if r.verification == nil {
			checkpoints := slices.DeleteFunc(slices.Clone(c.cat.Checkpoints), func(k *pb.Checkpoint) bool {
				return !c.visible(k) || id != 0 && k.Record.Id != id
			})
			if c.searching(checkpoints, asked) {
				return nil
			} else if c.cat.Find(id).Lost() {
				return failure(errcode.New(errcode.Lost, "checkpoint %d is lost; `kedge list` shows the others", id))
			}
			r.verification = c.newVerification(slices.DeleteFunc(checkpoints, (*pb.Checkpoint).Lost))
		}
		if !c.stepVerification(r.verification) || slices.ContainsFunc(c.cat.Checkpoints, c.cat.AwaitsMendingEntry) {
			return nil
		}
		all := slices.DeleteFunc(c.list(), func(info *pb.CheckpointInfo) bool { return id != 0 && info.Id != id })
		return &pb.Answer{Findings: r.verification.findings, Checkpoints: all}
	}, nil
}

// checksOf returns a check for each copy of one of k's bundles.
func (c *Coordinator) checksOf(k *pb.Checkpoint, position int) (checks []check) {
	for _, h := range c.holders(k.Record.Bundles[position]) {
		checks = append(checks, check{checkpoint: k, position: position, node: h.node})
	}
	if inStore(k, position) {
		checks = append(checks, check{checkpoint: k, position: position})
	}
	return checks
}

func (c *Coordinator) newVerification(checkpoints []*pb.Checkpoint) *verification {
	v := &verification{damaged: map[*pb.Finding]bool{}, furthest: map[*pb.Finding]int64{}}
	c.mendFiles(v, &storejob.Mend{Stored: c.cat.Stored})
	for _, k := range checkpoints {
		if k.InStore() {
			c.mendFiles(v, &storejob.Mend{Dir: k.Dir, Record: k.Record})
		}
		for position, b := range k.Record.Bundles {
			checks := c.checksOf(k, position)
			if v.queue = append(v.queue, checks...); len(checks) == 0 {
				v.findings = append(v.findings, &pb.Finding{Id: k.Record.Id, Bundle: b.Id, Node: b.Holders[0], Detail: "no copy is in reach"})
			}
		}
	}
	for _, k := range v.queue {
		v.bytes += k.checkpoint.Record.Bundles[k.position].Bytes
	}
	return v
}

// newStoreVerification leaves out the nodes' copies.
func (c *Coordinator) newStoreVerification(checkpoints []*pb.Checkpoint) *verification {
	v := c.newVerification(checkpoints)
	v.queue = slices.DeleteFunc(v.queue, func(k check) bool {
		if k.node != nil {
			v.bytes -= k.checkpoint.Record.Bundles[k.position].Bytes
		}
		return k.node != nil
	})
	return v
}

// mendFiles checks files that the leader can write again from its catalog.
func (c *Coordinator) mendFiles(v *verification, job *storejob.Mend) {
	v.running++
	c.mendings[job] = v
	c.askStore(job)
}

func (c *Coordinator) finishMend(job *storejob.Mend, err error) {
	v, id := c.mendings[job], job.Record.GetId()
	delete(c.mendings, job)
	v.running--
	for _, key := range job.Mended {
		if id == 0 || c.cat.Find(id) != nil {
			v.findings = append(v.findings, &pb.Finding{Id: id, Detail: key + " was missing or damaged", Mended: true})
		}
	}
	if err == nil && c.cat.Find(id).GetHealth().GetNoManifest() {
		c.log(catalog.Mended(&pb.Upkeep_Files{Id: id, Manifest: true}))
	}
	if err != nil {
		v.findings = append(v.findings, &pb.Finding{Id: id, Detail: "it could not be read: " + err.Error()})
	}
}

// creditMend tells the open verifications that a node has replaced its copy. That the leader
// knows of no damage there proves nothing, since it forgets that when the node goes down.
func (c *Coordinator) creditMend(at place) {
	for _, r := range c.requests {
		if r.verification == nil {
			continue
		}
		for f := range r.verification.damaged {
			f.Mended = f.Mended || at == place{f.Bundle, f.Node}
		}
	}
}

// stepVerification reports whether v is over.
func (c *Coordinator) stepVerification(v *verification) bool {
	v.queue = slices.DeleteFunc(v.queue, func(k check) bool { return c.startCheck(v, k) })
	unmended := false
	for f := range v.damaged {
		k := c.cat.Find(f.Id)
		if f.Node == "" {
			f.Mended = !k.Lost() && !c.isDamaged(f.Bundle, "")
		} else if c.needed != nil && !c.needed[f.Bundle] && !k.Lost() {
			f.Mended = true // the copy goes anyway
		}
		unmended = unmended || !f.Mended && !k.Lost()
	}
	mending := false
	for _, f := range v.findings {
		for _, t := range c.tasks {
			if !t.ended && f.Bundle == t.bundle().Id && (t.kind == pb.Task_DRAIN && f.Node == "" || t.kind == pb.Task_FETCH && f.Node == t.node.name()) {
				mending = true
				v.mended.add(t.done-v.furthest[f], c.now)
				v.furthest[f] = max(v.furthest[f], t.done)
			}
		}
	}
	if len(v.queue) > 0 || v.running > 0 {
		return false
	}
	v.quiet = earliest(v.quiet, c.now)
	return !unmended || !mending && c.since(v.quiet) > 3*timing.TaskRetry || c.still(v.mended, v.quiet) > c.attemptDeadline()
}

// storeReader returns the node that reads the store's file for one of v's checks.
func (c *Coordinator) storeReader(v *verification, k check) *node {
	able := c.live
	if len(v.unable) > 0 {
		able = slices.DeleteFunc(slices.Clone(c.live), func(n *node) bool { return slices.Contains(v.unable, n) })
	}
	if len(able) == 0 {
		able = c.live
	}
	if k.second { // a whole rack may have lost its mount
		apart := slices.DeleteFunc(slices.Clone(able), func(n *node) bool {
			return slices.ContainsFunc(v.unable, func(u *node) bool { return u.domain() == n.domain() })
		})
		if len(apart) > 0 {
			able = apart
		}
	}
	return able[k.position%len(able)]
}

// startCheck reports whether the check has left the queue.
func (c *Coordinator) startCheck(v *verification, k check) bool {
	b := k.checkpoint.Record.Bundles[k.position]
	t := &task{kind: pb.Task_CHECK, node: k.node, checkpoint: k.checkpoint, position: k.position}
	finding := &pb.Finding{Id: k.checkpoint.Record.Id, Bundle: b.Id}
	if k.node != nil {
		if k.node.live() && len(c.checksOf(k.checkpoint, k.position)) > 0 && !slices.ContainsFunc(c.copies[b.Id], func(h held) bool { return h.node == k.node }) {
			v.bytesDone += b.Bytes // the node has given its copy up since the check was queued
			return true
		}
		finding.Node = k.node.name()
	} else if !c.slotFree(k.position) || len(c.live) == 0 {
		return false
	} else {
		t.kind, t.node = pb.Task_CHECK_STORE, c.storeReader(v, k)
	}
	if t.node.live() && !c.rested(t.node, t.kind, 1) {
		return false
	}
	v.running++
	t.finish = func(report *pb.TaskReport) {
		v.running, v.bytesDone = v.running-1, v.bytesDone+b.Bytes
		collected := c.cat.Find(finding.Id) == nil || k.node != nil && !c.needed[b.Id]
		switch {
		case collected:
			return
		case report != nil && report.Error == "":
			c.noteGood(k)
			return
		case k.node == nil && !k.second && !report.GetCorrupt() && len(c.live) > 1:
			// The fault may be the node's, as when it has lost its mount.
			k.second, v.unable = true, append(v.unable, t.node)
			v.queue, v.bytesDone, c.again = append(v.queue, k), v.bytesDone-b.Bytes, true
			return
		case k.checkpoint.Lost():
			return // what it was lost for stays marked as bad
		case report == nil:
			finding.Detail = "it could not be read: " + t.node.name() + " went down"
		case report.Corrupt:
			finding.Detail, v.damaged[finding] = report.Error, true
			if k.node != nil {
				c.noteDamage(place{b.Id, finding.Node}, report.Error)
			} else if c.noteFlaws(k.checkpoint, []uint32{uint32(k.position)}, false, report.Error); len(c.holders(b)) == 0 {
				c.noteRotten(k.checkpoint, b.Id, t.started)
			}
		default:
			finding.Detail = "it could not be read: " + report.Error
		}
		v.findings = append(v.findings, finding)
	}
	t.orphaned = !t.node.live()
	c.startTask(t)
	return true
}
