package inspect

import (
	"slices"
	"time"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/coordinator/copies"
	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/control/coordinator/tasks"
	"halyard.example/kedge/internal/control/coordinator/term"
	"halyard.example/kedge/internal/control/storejob"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/pb"
)

// check is one copy that `kedge verify` has yet to read.
type check struct {
	checkpoint *pb.Checkpoint
	position   int
	node       *fleet.Node // nil: the store
	second     bool        // some node has failed to read the store's
}

// Verification reads every copy of some checkpoints, then waits for the damage to be mended.
type Verification struct {
	queue            []check
	running          int
	reading          map[*tasks.Task]bool // the checks among those, and whether the store's file has been marked bad during each
	inStore          int                  // the checks among those that have a slot
	begun            map[uint64]bool      // the checkpoints of which it has begun to read a file in the store
	missed           map[uint64]bool      // the checkpoints that were deleted before they were read
	bytes, bytesDone int64
	findings         []*pb.Finding
	damaged          map[*pb.Finding]bool // as opposed to unread
	quiet            time.Time            // since when nothing has been checked
	unable           []*fleet.Node        // to read the store
	mended           term.Motion
	furthest         map[*pb.Finding]int64 // that a try at mending each has got
}

// Bytes returns how much there is to read.
func (v *Verification) Bytes() int64 { return v.bytes }

// BytesDone returns how much has been read.
func (v *Verification) BytesDone() int64 {
	done := v.bytesDone
	for t := range v.reading {
		done += min(t.Done(), t.Bundle().Bytes)
	}
	return done
}

// Missed reports whether a checkpoint was deleted before all of it had been read.
func (v *Verification) Missed(id uint64) bool { return v.missed[id] }

func newVerification() *Verification {
	return &Verification{
		reading: map[*tasks.Task]bool{}, begun: map[uint64]bool{}, missed: map[uint64]bool{},
		damaged: map[*pb.Finding]bool{}, furthest: map[*pb.Finding]int64{},
	}
}

// Findings returns what is wrong so far.
func (v *Verification) Findings() []*pb.Finding { return v.findings }

// checksOf returns a check for each copy of one of k's bundles.
func (in *Inspector) checksOf(k *pb.Checkpoint, position int) (checks []check) {
	for _, h := range in.copies.Holders(k.Record.Bundles[position]) {
		checks = append(checks, check{checkpoint: k, position: position, node: h.Node})
	}
	if copies.Written(k, position) {
		checks = append(checks, check{checkpoint: k, position: position})
	}
	return checks
}

// NewVerification starts to read every copy of some checkpoints, the newest first, since that stays longest. It must be closed.
func (in *Inspector) NewVerification(checkpoints []*pb.Checkpoint) *Verification {
	v := newVerification()
	in.open = append(in.open, v)
	in.mendFiles(v, &storejob.Mend{Stored: in.cat.Stored})
	for _, k := range slices.Backward(checkpoints) {
		if k.InStore() {
			in.mendFiles(v, &storejob.Mend{Dir: k.Dir, Record: k.Record})
		}
		for position, b := range k.Record.Bundles {
			checks := in.checksOf(k, position)
			if v.queue = append(v.queue, checks...); len(checks) == 0 {
				v.findings = append(v.findings, &pb.Finding{Id: k.Record.Id, Bundle: b.Id, Node: b.Holders[0], Detail: "no copy is in reach", Unread: true})
			}
		}
	}
	for _, k := range v.queue {
		v.bytes += k.checkpoint.Record.Bundles[k.position].Bytes
	}
	return v
}

// NewStoreVerification leaves out the nodes' copies.
func (in *Inspector) NewStoreVerification(checkpoints []*pb.Checkpoint) *Verification {
	v := in.NewVerification(checkpoints)
	v.queue = slices.DeleteFunc(v.queue, func(k check) bool {
		if k.node != nil {
			v.bytes -= k.checkpoint.Record.Bundles[k.position].Bytes
		}
		return k.node != nil
	})
	return v
}

// mendFiles checks files that the leader can write again from its catalog.
func (in *Inspector) mendFiles(v *Verification, job *storejob.Mend) {
	v.running++
	in.mendings[job] = v
	in.term.AskStore(job)
}

func (in *Inspector) FinishMend(job *storejob.Mend, err error) {
	v, id := in.mendings[job], job.Record.GetId()
	delete(in.mendings, job)
	v.running--
	for _, key := range job.Mended {
		if id == 0 || in.cat.Find(id) != nil {
			v.findings = append(v.findings, &pb.Finding{Id: id, Detail: key + " was missing or damaged", Mended: true})
		}
	}
	if err == nil && in.cat.Find(id).GetHealth().GetNoManifest() {
		in.term.Log(catalog.Mended(&pb.Upkeep_Files{Id: id, Manifest: true}))
	}
	if err != nil {
		v.findings = append(v.findings, &pb.Finding{Id: id, Detail: "it could not be read: " + err.Error(), Unread: true})
	}
}

// creditMend tells the open verifications that a node has replaced its copy. That the leader
// knows of no damage there proves nothing, since it forgets that when the node goes down.
func (in *Inspector) creditMend(at copies.Place) {
	for _, v := range in.open {
		for f := range v.damaged {
			f.Mended = f.Mended || at == copies.Place{Bundle: f.Bundle, Node: f.Node}
		}
	}
}

// StepChecks asks for the slots that searches and verifications need. Verifications get even shares.
func (in *Inspector) StepChecks() {
	in.StepSearches()
	in.tasks.Offer(tasks.Search, func(room tasks.Room) {
		for _, k := range in.cat.Checkpoints {
			if s := in.searches[k.Record.Id]; s != nil {
				in.startChecks(room, s.Verification, 1)
			}
		}
	})
	in.tasks.Offer(tasks.Verify, func(room tasks.Room) {
		inStore := func(k check) bool { return k.node == nil }
		waiting := slices.DeleteFunc(slices.Clone(in.open), func(v *Verification) bool { return !room.Free() || !slices.ContainsFunc(v.queue, inStore) })
		for _, v := range waiting {
			in.startChecks(room, v, len(waiting))
		}
	})
}

// startChecks starts those that need no slot, and others while v has less than one of so many shares of the room.
func (in *Inspector) startChecks(room tasks.Room, v *Verification, shares int) {
	v.queue = slices.DeleteFunc(v.queue, func(k check) bool {
		if v.inStore*shares >= room.Most() {
			room = tasks.Room{}
		}
		return in.startCheck(room, v, k)
	})
}

// Step reports whether v is over.
func (in *Inspector) Step(v *Verification) bool {
	in.startChecks(tasks.Room{}, v, 1)
	for t := range v.reading {
		v.reading[t] = v.reading[t] || catalog.IsBad(t.Checkpoint, t.Position)
	}
	unmended := false
	for f := range v.damaged {
		k := in.cat.Find(f.Id)
		if f.Node == "" {
			f.Mended = !k.Lost() && !in.copies.IsDamaged(f.Bundle, "")
		} else if in.copies.Retaining() && !in.copies.IsNeeded(f.Bundle) && !k.Lost() {
			f.Mended = true // the copy goes anyway
		}
		unmended = unmended || !f.Mended && !k.Lost()
	}
	mending := false
	for _, f := range v.findings {
		for _, t := range in.tasks.All() {
			if !t.Ended() && f.Bundle == t.Bundle().Id && (t.Kind == pb.Task_DRAIN && f.Node == "" || t.Kind == pb.Task_FETCH && f.Node == t.Node.Name()) {
				mending = true
				v.mended.Add(t.Done()-v.furthest[f], in.term.Now())
				v.furthest[f] = max(v.furthest[f], t.Done())
			}
		}
	}
	if len(v.queue) > 0 || v.running > 0 {
		return false
	}
	v.quiet = term.Earliest(v.quiet, in.term.Now())
	return !unmended || !mending && in.term.Since(v.quiet) > 3*timing.TaskRetry || in.term.Still(v.mended, v.quiet) > in.term.AttemptDeadline()
}

// storeReader returns the node that reads the store's file for one of v's checks.
func (in *Inspector) storeReader(v *Verification, k check) *fleet.Node {
	able := in.fleet.Live()
	if len(v.unable) > 0 {
		able = slices.DeleteFunc(slices.Clone(in.fleet.Live()), func(n *fleet.Node) bool { return slices.Contains(v.unable, n) })
	}
	if len(able) == 0 {
		able = in.fleet.Live()
	}
	if k.second { // a whole rack may have lost its mount
		apart := slices.DeleteFunc(slices.Clone(able), v.failedBeside)
		if len(apart) > 0 {
			able = apart
		}
	}
	return able[k.position%len(able)]
}

// hasUntriedDomain reports whether there is one in which no node has failed to read the store, as last just has.
func (in *Inspector) hasUntriedDomain(v *Verification, last *fleet.Node) bool {
	return slices.ContainsFunc(in.fleet.Live(), func(n *fleet.Node) bool { return n.Domain() != last.Domain() && !v.failedBeside(n) })
}

func (v *Verification) failedBeside(n *fleet.Node) bool {
	return slices.ContainsFunc(v.unable, func(u *fleet.Node) bool { return u.Domain() == n.Domain() })
}

// startCheck reports whether the check has left the queue.
func (in *Inspector) startCheck(room tasks.Room, v *Verification, k check) bool {
	b := k.checkpoint.Record.Bundles[k.position]
	t := &tasks.Task{Kind: pb.Task_CHECK, Node: k.node, Checkpoint: k.checkpoint, Position: k.position}
	finding := &pb.Finding{Id: k.checkpoint.Record.Id, Bundle: b.Id}
	if in.cat.Find(finding.Id) == nil {
		v.bytesDone, v.missed[finding.Id] = v.bytesDone+b.Bytes, true
		return true
	} else if k.node != nil {
		if in.givenUp(k) {
			v.bytesDone += b.Bytes
			return true
		}
		finding.Node = k.node.Name()
	} else if !room.Free() || len(in.fleet.Live()) == 0 {
		return false
	} else {
		t.Kind, t.Node = pb.Task_CHECK_STORE, in.storeReader(v, k)
	}
	if t.Node.Live() && !in.tasks.Rested(t.Node, t.Kind, 1) {
		return false
	}
	v.count(t, 1)
	wasBad := catalog.IsBad(k.checkpoint, k.position)
	t.Finish = func(report *pb.TaskReport) {
		seenBad := v.reading[t]
		v.count(t, -1)
		v.bytesDone += b.Bytes
		switch {
		case in.cat.Find(finding.Id) == nil:
			v.missed[finding.Id] = true
			return
		case k.node != nil && (!in.copies.IsNeeded(b.Id) || !report.GetCorrupt() && in.givenUp(k)):
			return
		case t.Interrupted():
			v.queue, v.bytesDone = slices.Insert(v.queue, 0, k), v.bytesDone-b.Bytes
			return
		case report != nil && report.Error == "":
			// The reader tells of damage at once, and tries again. The file may have been written anew by then.
			if k.node == nil && seenBad && !wasBad {
				finding.Detail, finding.Mended = "it did not verify at first", true
				v.findings = append(v.findings, finding)
			}
			in.copies.NoteVerified(k.checkpoint, k.position, k.node != nil)
			return
		case k.node == nil && (!k.second || report != nil && in.hasUntriedDomain(v, t.Node)) && !report.GetCorrupt() && len(in.fleet.Live()) > 1:
			// The fault may be the node's, as when it has lost its mount.
			k.second, v.unable = true, append(v.unable, t.Node)
			v.queue, v.bytesDone = append(v.queue, k), v.bytesDone-b.Bytes
			in.term.StepAgain()
			return
		case k.checkpoint.Lost():
			return // what it was lost for stays marked as bad
		case report == nil:
			finding.Detail = "it could not be read: " + t.Node.Name() + " went down"
		case report.Corrupt:
			finding.Detail, v.damaged[finding] = report.Error, true
			if k.node != nil {
				in.copies.NoteDamage(copies.Place{Bundle: b.Id, Node: finding.Node}, report.Error)
			} else if in.copies.NoteFlaws(k.checkpoint, []uint32{uint32(k.position)}, false, report.Error); len(in.copies.Holders(b))+len(in.copies.Caches.Of(b)) == 0 {
				in.copies.NoteRotten(k.checkpoint, b.Id, t.Started())
			}
		default:
			if finding.Detail = "it could not be read: " + report.Error; report.Unreadable { // a restore reads it again, since a part of the store may only be away
				in.copies.NoteFlaws(k.checkpoint, []uint32{uint32(k.position)}, false, report.Error)
			}
		}
		finding.Unread, v.findings = !v.damaged[finding], append(v.findings, finding)
	}
	if k.node == nil {
		room.Start(t)
	} else {
		in.tasks.Start(t)
	}
	return true
}

// givenUp reports whether a node has dropped its copy since k was queued, and another is left to check.
func (in *Inspector) givenUp(k check) bool {
	holds := func(h copies.Held) bool { return h.Node == k.node }
	return k.node.Live() && len(in.checksOf(k.checkpoint, k.position)) > 0 && !slices.ContainsFunc(in.copies.Of(k.checkpoint.Record.Bundles[k.position].Id), holds)
}

// Reading returns the durable checkpoints whose files an open verification has begun to read, and has more to read of.
// A read takes as long as a drain, so retention would otherwise delete each before its end.
func (in *Inspector) Reading() (ids []uint64) {
	for _, v := range in.open {
		left := map[uint64]bool{}
		for _, k := range v.queue {
			left[k.checkpoint.Record.Id] = true
		}
		for t := range v.reading {
			left[t.Checkpoint.Record.Id] = true
		}
		for id := range v.begun {
			if left[id] && in.cat.Find(id).Durable() {
				ids = append(ids, id)
			}
		}
	}
	return ids
}

// count takes a check in or out.
func (v *Verification) count(t *tasks.Task, change int) {
	if v.running += change; t.Kind == pb.Task_CHECK_STORE {
		v.inStore, v.begun[t.Checkpoint.Record.Id] = v.inStore+change, true
	}
	if v.reading[t] = false; change < 0 {
		delete(v.reading, t)
	}
}

// Close takes in that nobody waits for v, which may be nil.
func (in *Inspector) Close(v *Verification) {
	in.open = slices.DeleteFunc(in.open, func(other *Verification) bool { return other == v })
}
