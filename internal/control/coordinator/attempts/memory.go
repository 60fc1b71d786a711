package attempts

import (
	"cmp"
	"time"

	"halyard.example/kedge/internal/base/sizing"
	"halyard.example/kedge/internal/control/coordinator/copies"
	"halyard.example/kedge/internal/control/diskless"
	"halyard.example/kedge/internal/format/pb"
)

// memoryState is how a job saves on diskless nodes. That is judged when its size is known, and again at each call.
type memoryState struct {
	route     diskless.Route
	judgedRun string    // of the last call
	judgedSeq uint64    // 0 for a run's start
	size      int64     // of the state, until the run's first call
	sized     time.Time // when that last changed; zero once it has been judged
}

// judgeMemory takes in a call whose bundles are all sealed, or that is skipped. With nil it takes in the run's start.
func (at *Attempts) judgeMemory(a *Attempt) {
	run, seq := at.cat.Run.Id, uint64(0)
	if a != nil {
		seq = a.seq
	}
	if at.judgedRun == run && at.judgedSeq >= max(1, seq) || at.fleet.Domains() < 2 || a == nil && !at.sizeSettled() {
		return
	}
	at.judgedRun, at.judgedSeq = run, seq
	var nodes []diskless.Node
	for _, p := range at.runs.Parts() {
		if room := p.Node.MemoryRoom(); room > 0 && p.StateBytes > 0 {
			nodes = append(nodes, diskless.Node{Name: p.Node.Name(), State: p.StateBytes, Room: room})
		}
	}
	at.addLoads(nodes)
	if a != nil && len(nodes) > 0 {
		var raw, packed int64
		for _, p := range a.pieces {
			if bytes := copies.PackedBytes(at.copies.Of(p.Bundle.GetId())); bytes > 0 {
				raw, packed = raw+p.Bundle.Bytes, packed+bytes
			}
		}
		at.route.Measure(raw, packed)
	} else if len(nodes) > 0 {
		at.route.Measure(at.newestSizes())
	}
	if len(nodes) > 0 {
		at.roles.NotePacking(at.route.Ratio())
	}
	job := diskless.Job{Keep: at.fleet.Keep(), Copies: at.fleet.CopiesWanted(), DrainRate: at.term.Settings().DrainBytesPerS, LastDrain: at.work.LastDrain()}
	if at.route.Judge(job, nodes) {
		at.term.Event(&pb.Event{Kind: "keep", Detail: cmp.Or(at.route.Note(), "the nodes have the memory to save every call in two domains")})
	}
	at.FollowMemory()
}

// addLoads goes by where the newest checkpoint's copies were when it was committed.
func (at *Attempts) addLoads(nodes []diskless.Node) {
	if len(nodes) == 0 {
		return
	}
	k, _ := at.cat.Choose(at.copies.Whole)
	own, others, drains, largest := map[string]int64{}, map[string]int64{}, map[string]int64{}, map[string]int64{}
	for _, b := range k.GetRecord().GetBundles() {
		bytes := copies.PackedBytes(at.copies.Of(b.Id))
		drains[at.copies.Drainer(k, b)] += bytes
		for i, name := range b.Holders[:min(len(b.Holders), at.fleet.CopiesWanted())] {
			if largest[name] = max(largest[name], b.Bytes); i == 0 {
				own[name] += bytes
			} else {
				others[name] += bytes
			}
		}
	}
	for i, n := range nodes {
		nodes[i].Load = diskless.Load{Own: own[n.Name], Others: others[n.Name], Drains: drains[n.Name], Largest: largest[n.Name]}
	}
}

// newestSizes returns those of the newest checkpoint, as far as its copies or the store tell.
func (at *Attempts) newestSizes() (raw, packed int64) {
	k, _ := at.cat.Choose(at.copies.Whole)
	var all int64
	for _, b := range k.GetRecord().GetBundles() {
		all += b.Bytes
		if bytes := copies.PackedBytes(at.copies.Of(b.Id)); bytes > 0 {
			raw, packed = raw+b.Bytes, packed+bytes
		}
	}
	if packed == 0 && k.Durable() {
		return all, k.StoredBytes
	}
	return raw, packed
}

// MemoryJudged is false until this leader has chosen a mode.
func (at *Attempts) MemoryJudged() bool { return at.judgedRun != "" }

// sizeSettled is true once for each size of the diskless nodes' state that lasts. Ranks protect their regions one by one.
func (at *Attempts) sizeSettled() bool {
	var size int64
	for _, p := range at.runs.Parts() {
		if p.Node.MemoryRoom() > 0 {
			size += p.StateBytes
		}
	}
	if size != at.size {
		at.size, at.sized = size, at.term.Now()
	}
	if at.sized.IsZero() || at.term.Since(at.sized) < time.Second || !at.roles.AllSized() {
		return false
	}
	at.sized = time.Time{}
	return true
}

// FollowMemory takes the partners away while the job saves through the store. It tries two domains for as long as the store fails.
func (at *Attempts) FollowMemory() {
	unpaired := at.route.Mode() == sizing.ThroughStore && at.term.StoreError() == ""
	if !at.roles.Unpair(unpaired) {
		return
	}
	at.copies.Invalidate()
	at.term.StepAgain()
	for seq, t := range at.timelines {
		t.storeOnly = t.storeOnly || unpaired && seq > at.cat.Run.SettledSeq
	}
}

// MemoryMode returns how the job saves on diskless nodes.
func (at *Attempts) MemoryMode() sizing.Mode { return at.route.Mode() }

// MemoryNews returns how the job saves in fact, and explains that to people. The mode assumes that each node takes as many copies as it sends.
func (at *Attempts) MemoryNews() (sizing.Mode, string) {
	if note := at.route.CrampedNote(); note != "" && at.roles.Cramped() && at.route.Mode() != sizing.ThroughStore {
		return sizing.ThroughStore, note
	}
	return at.route.Mode(), at.route.Note()
}
