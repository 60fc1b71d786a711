package coordinator

import (
	"cmp"
	"slices"

	"halyard.example/kedge/internal/control/diskless"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/node/need"
)

// memoryState is how a job saves on diskless nodes. That is judged when its size is known, and again at each call.
type memoryState struct {
	route    diskless.Route
	judged   call // the last; its seq is 0 for a run's start
	unpaired bool // the nodes have no partners for want of memory
}

// judgeMemory takes in a call whose bundles are all sealed, or that is skipped. With nil it takes in the run's start.
func (c *Coordinator) judgeMemory(a *attempt) {
	at := call{run: c.cat.Run.Id}
	if a != nil {
		at.seq = a.seq
	}
	if c.judged.run == at.run && c.judged.seq >= at.seq || c.domains < 2 || a == nil && !c.allSized() {
		return
	}
	c.judged = at
	var nodes []diskless.Node
	for _, p := range c.parts {
		if room := p.node.memoryRoom(); room > 0 && p.StateBytes > 0 {
			nodes = append(nodes, diskless.Node{Name: p.node.name(), State: p.StateBytes, Room: room})
		}
	}
	if a != nil && len(nodes) > 0 {
		var raw, packed int64
		for _, p := range a.pieces {
			if bytes := packedBytes(c.copies[p.Bundle.GetId()]); bytes > 0 {
				raw, packed = raw+p.Bundle.Bytes, packed+bytes
			}
		}
		c.route.Measure(raw, packed)
	}
	job := diskless.Job{Keep: c.keep, Copies: c.copiesWanted(), DrainRate: c.settings().DrainBytesPerS, LastDrain: c.lastDrain}
	if c.route.Judge(job, nodes) {
		c.event(&pb.Event{Kind: "keep", Detail: cmp.Or(c.route.Note(), "the nodes have the memory to save every call in two domains")})
	}
	c.followMemory()
}

// followMemory takes the partners away while the job saves through the store. It tries two domains for as long as the store fails.
func (c *Coordinator) followMemory() {
	unpaired := c.route.Mode() == need.ThroughStore && c.storeError == ""
	if unpaired == c.unpaired {
		return
	}
	c.unpaired, c.misplaced, c.stale, c.again = unpaired, true, true, true
	for seq, t := range c.timelines {
		t.storeOnly = t.storeOnly || unpaired && seq > c.cat.Run.SettledSeq
	}
}

// noRoomForPartners reports whether checkpoints are saved through the store, though there are several domains.
func (c *Coordinator) noRoomForPartners() bool { return c.cramped || c.unpaired }

// memoryRoom is 0 for a node with a disk.
func (n *node) memoryRoom() int64 {
	if !n.hello.Diskless {
		return 0
	}
	return n.up.GetReport().GetUsage().GetMemoryRoom()
}

// packedBytes is what a bundle takes in memory, or 0 if none of these copies says.
func packedBytes(copies []held) (bytes int64) {
	for _, h := range copies {
		bytes = max(bytes, h.PackedBytes)
	}
	return bytes
}

// thinDrain leaves one copy of a checkpoint that stays only for its drain, if it takes a diskless node's memory.
func (c *Coordinator) thinDrain() {
	inMemory := func(b *pb.Bundle) bool {
		return slices.ContainsFunc(c.copies[b.Id], func(h held) bool { return h.node.hello.Diskless })
	}
	if entry := c.cat.Thinning(c.kept); entry != nil && c.gathered() && slices.ContainsFunc(c.live, func(n *node) bool { return n.hello.Diskless }) &&
		slices.ContainsFunc(c.cat.Find(c.cat.Drain.Id).Record.Bundles, inMemory) {
		c.log(entry)
	}
	if c.route.Mode() != need.EveryCall && (c.restoring() || c.cat.Running().GetStop()) {
		c.giveUpThinned() // it lies where the buffers have to go
	}
}

// giveUpThinned frees the memory of a thinned checkpoint. The drain starts again with the newest.
func (c *Coordinator) giveUpThinned() {
	if k := c.cat.Find(c.cat.Drain.Id); k.Thinned() && slices.Contains(k.Written, false) && c.cat.NextDrain(c.whole) != k {
		c.setDrain(nil, false)
		c.again = true
	}
}

// secondCopy reports whether n has in memory a copy of b that comes after another good one. The order is fixed, so no two drops can cross.
func (c *Coordinator) secondCopy(n *node, b *pb.Bundle) bool {
	place := func(n *node) uint { return uint(slices.Index(b.Holders, n.name())) } // strangers last
	return n.hello.Diskless && slices.ContainsFunc(c.holders(b), func(h held) bool {
		return cmp.Or(cmp.Compare(place(h.node), place(n)), cmp.Compare(h.node.name(), n.name())) < 0 && !h.Lent && !c.isDamaged(b.Id, h.node.name())
	})
}

// vacancies returns the room that the diskless nodes have for more copies of k.
func (c *Coordinator) vacancies(k *pb.Checkpoint) diskless.Vacancies[*node] {
	var all []diskless.Vacancy[*node]
	for _, n := range c.live {
		if !n.hello.Diskless {
			continue
		}
		var held int64
		for _, h := range n.up.GetReport().GetHoldings() {
			held += h.PackedBytes
		}
		all = append(all, diskless.Vacancy[*node]{Node: n, Bytes: diskless.Vacant(n.memoryRoom(), held, k.Record.Bundles[0].Bytes)}) // the first is the largest
	}
	return diskless.Sorted(all)
}

// holderInMemory returns a rested node with room for b, in a domain that lacks it. A kept checkpoint's second copy goes before a thinned one's only copy.
func (c *Coordinator) holderInMemory(b *pb.Bundle, vacancies diskless.Vacancies[*node]) *node {
	holders := c.holders(b)
	n, full := vacancies.Take(cmp.Or(packedBytes(holders), b.Bytes),
		func(n *node) bool { return !c.domainHas(n, b, holders) }, func(n *node) bool { return c.rested(n, pb.Task_FETCH, 1) })
	if full && c.domains > 1 {
		c.giveUpThinned()
	}
	return n
}
