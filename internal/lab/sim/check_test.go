package sim

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
)

// fact is what the world knows of one committed checkpoint.
type fact struct {
	id       uint64
	record   *pb.Record
	call     *call
	saved    time.Time // when a client first heard so
	durable  time.Time
	lone     bool  // committed without two domains and a synced copy, so only the store can save it
	logged   bool  // a leader marked it saved
	pinned   bool  // as acknowledged, and no unpin was asked since
	excused  bool  // faults took all copies of one of its bundles, or of its record
	expired  bool  // it was collected, as retention allows
	passed   bool  // a run went on from an older one, or an operator asked to drop it
	revived  bool  // pinned when only the nodes still had it, and not drained again yet
	forStudy bool  // a pin that was drained after it was passed over
	donated  bool  // it depended on donors when its manifest had been written
	buriedBy *fact // a rank has heard of this checkpoint of that run
	lastAway time.Time

	logEntry   uint64 // the last that its leader knew the store to have
	allocation string
}

// truth is the record that the promises are checked against.
type truth struct {
	facts     []*fact
	made      map[uint64]bundleCopy
	callOf    map[uint64]*call
	short     map[uint64]bool // bundles that lacked those at their commit
	harmed    map[uint64]bool
	settled   map[copyOn]string // the domain, once it has been synced, or held by a diskless node
	drained   map[string]bool
	resetAt   time.Time // when a reset was last in doubt
	amnesia   time.Time // when a node last lost its disk or was left behind
	witnessed []*pb.Gap // by most nodes
	resumed   uint64    // what a run has just gone back to
	released  uint64    // up to which an operator has left checkpoints to the store
	debts     []*call   // pinned calls that have returned, and that the store log has yet to list
	restores  int
	thinned   int
	fork      *fork
	forgotten map[string]time.Time // when a leader last dropped each node
	told      map[[2]string]bool   // the first node has had the second's name on its disk
	reverted  time.Time            // when a node last came back with an old disk
}

func (w *world) violate(format string, args ...any) {
	if w.violation == "" {
		w.violation = fmt.Sprintf("at %v: ", w.now.Sub(epochStart)) + fmt.Sprintf(format, args...)
		w.logf("VIOLATION %s", w.violation)
	}
}

func (w *world) fact(id uint64) *fact {
	for _, f := range slices.Backward(w.facts) {
		if f.id == id {
			return f
		}
	}
	return nil
}

func (w *world) goodInStore(key string) bool { return string(w.files[key]) == "good" }

func checkClaim(w *world, g *group) {
	for _, k := range g.cat.Checkpoints {
		w.fact(k.Record.Id).logged = true // some are found in the store
	}
	for _, other := range w.groups {
		if other.cat.Epoch() == g.cat.Epoch() {
			w.violate("epoch %d was claimed twice", g.cat.Epoch())
		}
	}
}

func checkEntry(w *world, g *group, entry *pb.Entry) {
	if e := entry.GetEvent(); e != nil {
		w.logf("epoch %d: %s %d %s %s", g.cat.Epoch(), e.Kind, e.Id, e.Node, e.Detail)
	}
	checkOnce(w, g, entry)
	if record := entry.GetAdopt(); record != nil {
		// After a backup, two checkpoints can have one ID. It now means this one.
		i := slices.IndexFunc(w.facts, func(f *fact) bool { return f.id == record.Id && f.record.EpochNonce == record.EpochNonce })
		f := w.facts[i]
		if f.logged = true; w.fact(f.id) != f {
			w.facts = append(slices.Delete(w.facts, i, i+1), f)
		}
	}
	id := entry.GetSave()
	if f := w.fact(entry.GetManifest()); f != nil && g.cat.Find(f.id).ViaStore() {
		id = f.id
	}
	if id != 0 {
		w.fact(id).logged = true
		wentOnFrom(w, w.fact(id))
	}
	for _, gap := range entry.GetNotices().GetGaps() {
		checkGap(w, gap)
	}
	record := entry.GetCommit().GetRecord()
	if record == nil {
		return
	}
	f := &fact{id: g.cat.LastId, record: record, call: w.callOf[record.Bundles[0].Id], logEntry: g.cat.Stored.Number, allocation: g.cat.Stored.Allocation}
	if w.fact(f.id) != nil {
		w.violate("ID %d was used twice", f.id)
	}
	if w.fork != nil && slices.ContainsFunc(w.fork.before, func(lost *fact) bool { return lost.id > f.id }) {
		w.violate("ID %d is lower than one from before the backup was put back", f.id)
	}
	w.facts = append(w.facts, f)
	for _, b := range record.Bundles {
		if w.callOf[b.Id] != f.call || len(record.Bundles) != w.size {
			w.violate("checkpoint %d is not one whole call", f.id)
		}
		f.lone = f.lone || w.short[b.Id] && entry.GetCommit().CopyOf == 0
		// Every copy can rot, or die with its node, between its verification and the commit.
		f.excused = f.excused || w.harmed[b.Id] && !w.heldGood(b.Id)
	}
}

func checkSaved(w *world, c *call, o *pb.Outcome) {
	f := w.fact(o.Id)
	if f.call != c {
		w.violate("call %d of %s was given checkpoint %d, which is another call's", c.seq, c.run.id, o.Id)
	}
	if f.saved.IsZero() {
		// Its files can be spoiled between its manifest and its log entry. It has then been durable, and is no more.
		if floor := w.ledger().Floor; f.lone && !o.Durable && (floor < f.id || floor == f.id && !spoiledInStore(w, f)) {
			w.violate("checkpoint %d was called saved with one domain, before it was durable", f.id)
		}
		f.saved, f.pinned = w.now, c.pin && !w.unpinned[f.id]
		checkNotReplaced(w, f)
		w.bury(f)
		for _, other := range w.facts {
			if !other.saved.IsZero() && other.saved.Before(c.at) && other.id > f.id && !w.beforeFork(other) {
				w.violate("checkpoint %d was taken after %d was saved", f.id, other.id)
			}
		}
	}
	if o.Durable && f.durable.IsZero() {
		f.durable = w.now
		if !slices.ContainsFunc(c.bundles, func(b uint64) bool { return everDrained(w, b) }) || w.ledger().Floor < f.id && w.resetAt.Before(c.at) {
			w.violate("checkpoint %d was called durable, but the store does not have it", f.id)
		}
	}
}

func spoiledInStore(w *world, f *fact) bool {
	return slices.ContainsFunc(w.ledger().Durable, func(d *pb.DurableEntry) bool {
		return d.Id == f.id && slices.ContainsFunc(f.call.bundles, func(b uint64) bool { return everDrained(w, b) && !w.goodInStore(w.keyOf(d.Dir, b)) })
	})
}

func everDrained(w *world, bundle uint64) bool {
	for key := range w.drained {
		if strings.Contains(key, fmt.Sprintf("%016x", bundle)) {
			return true
		}
	}
	return false
}

func checkNotReplaced(w *world, f *fact) {
	if r := f.call.run; !r.fenced.IsZero() && f.call.at.After(r.fenced) {
		w.violate("checkpoint %d was taken by %s after it was replaced", f.id, r.id)
	}
}

func checkResumed(w *world, p *part, choice *pb.Choice) {
	r := p.run
	w.logf("%s rank %d resumes from %d", r.id, p.rank, choice.Id)
	checkCalmResume(w, r, choice.Id)
	for _, other := range w.runs {
		// A run is surely earlier if it had its own answer before this one was launched.
		if answered, ok := w.answeredAt[other]; ok && answered.Before(r.launched) && other.fenced.IsZero() {
			other.fenced = w.now
		}
	}
	if _, ok := w.answeredAt[r]; !ok {
		w.answeredAt[r] = w.now
	}
	if before, ok := r.restored[choice.Round]; ok && before != choice.Id && r.fenced.IsZero() && w.resetAt.Before(r.launched) {
		w.violate("ranks of %s resumed from both %d and %d", r.id, before, choice.Id)
	}
	r.restored[choice.Round], r.base = choice.Id, choice.Id
	if f := w.fact(choice.Id); f != nil {
		w.restores++
		w.bury(f)
		checkNotReplaced(w, f)
		w.resumed = f.id
		if f.call.bundles[p.rank] != p.got {
			w.violate("rank %d of %s got bytes that are not of checkpoint %d", p.rank, r.id, f.id)
		}
	}
	for _, f := range w.facts {
		switch {
		case f.id <= choice.Id, f.saved.IsZero(), !f.saved.Before(r.launched), !f.call.at.After(w.resetAt):
		case choice.Id == 0:
			w.violate("%s found no checkpoint, though %d was saved", r.id, f.id)
		case !f.durable.IsZero() && f.durable.Before(r.launched):
			w.violate("%s resumed from %d, behind durable %d", r.id, choice.Id, f.id)
		case !f.excused && !f.passed && (!f.expired || f.pinned) && !w.waitedFor(f, r):
			w.violate("%s resumed from %d, though %d was whole and within reach in time", r.id, choice.Id, f.id)
		}
	}
}

// waitedFor reports whether f was out of reach for about as long as a restore must wait.
func (w *world) waitedFor(f *fact, r *run) bool {
	const reconnect = 3 * time.Second
	wait := time.Duration(w.settings.RestoreWaitMs) * time.Millisecond
	return f.lastAway.Add(reconnect).After(r.launched) && (w.now.Sub(r.launched) >= wait || w.now.Sub(w.lastCalm) >= wait)
}

// survey notes which checkpoints the faults have destroyed, or put out of reach.
func (w *world) survey() {
	calm := !slices.ContainsFunc(w.nodes, func(n *node) bool { return !w.idle(n) && (!n.up || n.frozen || n.side != 0 || n.cutFromStore) })
	if calm {
		w.lastCalm = w.now
	}
	for i, f := range w.facts {
		if !calm && (f.pinned || i >= len(w.facts)-12) {
			f.lastAway = w.now
		}
	}
}

// keyOf finds a bundle's file without its manifest, which may be the damaged thing.
func (w *world) keyOf(dir string, bundle uint64) string {
	for position := range w.size {
		if key := ledger.BundleKey(dir, position, bundle); w.files[key] != nil {
			return key
		}
	}
	return ""
}

func (w *world) heldGood(bundle uint64) bool {
	return slices.ContainsFunc(w.nodes, func(n *node) bool { c, has := n.copies[bundle]; return has && !c.corrupt && !w.idle(n) })
}

// excuse is called after a fault has destroyed data.
func (w *world) excuse() {
	stored := w.ledger()
	for _, f := range w.facts {
		entry := slices.IndexFunc(stored.Durable, func(d *pb.DurableEntry) bool { return d.Id == f.id })
		recorded := entry >= 0 || slices.ContainsFunc(w.nodes, func(n *node) bool { return n.records[f.id] != nil && !w.idle(n) })
		f.excused = f.excused || !recorded && f.logged
		for _, b := range f.call.bundles {
			f.excused = f.excused || !w.heldGood(b) && (entry < 0 || !w.goodInStore(w.keyOf(stored.Durable[entry].Dir, b)))
		}
	}
}

func (w *world) ledger() *pb.Ledger {
	entry, err := ledger.Read(context.Background(), &storeClient{w: w})
	if err != nil {
		w.violate("the store log cannot be read: %v", err)
		return &pb.Ledger{}
	}
	return entry
}

// newer counts the checkpoints after f that a leader has marked saved.
func (w *world) newer(f *fact) int {
	count := 0
	for _, other := range w.facts {
		if other.id > f.id && other.logged && !w.beforeFork(other) {
			count++
		}
	}
	return count
}

// spare reports whether n's copy is beyond those that the record says must stay,
// each of which has been safe in a domain of its own.
func (w *world) spare(n *node, f *fact, bundle uint64) bool {
	holders := f.record.Bundles[slices.IndexFunc(f.record.Bundles, func(b *pb.Bundle) bool { return b.Id == bundle })].Holders
	domains := map[string]bool{}
	for _, name := range holders[:min(len(holders), int(w.settings.Copies))] {
		if domain := w.settled[copyOn{name, bundle}]; name != n.name && domain != "" {
			domains[domain] = true
		}
	}
	return len(domains) == int(w.settings.Copies)
}

type copyOn struct {
	node   string
	bundle uint64
}

// needing returns the checkpoints that must be kept, and that have the bundle on the nodes alone.
func (w *world) needing(bundle uint64) (facts []*fact) {
	for _, f := range w.facts {
		if f.call != w.callOf[bundle] || f.saved.IsZero() || f.excused || !f.call.at.After(w.resetAt) {
			continue
		}
		if slices.ContainsFunc(w.ledger().Durable, func(d *pb.DurableEntry) bool { return d.Id == f.id }) {
			continue
		}
		if f.pinned || !f.passed && w.newer(f) < int(w.settings.Keep) {
			facts = append(facts, f)
		}
	}
	return facts
}

func checkDrop(w *world, n *node, bundle uint64) {
	if _, has := n.copies[bundle]; !has {
		return
	}
	for _, f := range w.needing(bundle) {
		if !w.spare(n, f, bundle) {
			w.violate("%s was told to drop a bundle of checkpoint %d (pinned: %v), which must be kept", n.name, f.id, f.pinned)
		}
	}
}

func checkDelete(w *world, key string) {
	if key == "job" && !slices.ContainsFunc(w.stamped, func(c *pb.Command) bool { return c.Verb == pb.Command_RESET }) {
		w.violate("the job's mark was deleted, though nobody asked for a reset")
	}
	if !strings.HasPrefix(key, "checkpoints/") && !strings.HasPrefix(key, "log/") && !strings.HasPrefix(key, "lease/") && key != "job" || strings.HasSuffix(key, "theirs") {
		w.violate("%s was deleted, which Kedge did not write", key)
	}
	for _, dir := range ledger.Dirs(w.ledger()) {
		if strings.HasPrefix(key, dir+"/") {
			w.violate("%s was deleted while the store log names its directory", key)
		}
	}
	// A drain may have begun since the sweep did, under its leader or a later one, and the store log may not name it yet.
	for _, g := range w.groups {
		if k := g.cat.Find(g.cat.Drain.GetId()); k != nil && g.cat.Epoch() == w.ledger().Epoch && strings.HasPrefix(key, k.Dir+"/") {
			w.violate("%s was deleted while its checkpoint was being drained", key)
		}
	}
}

// checkStore holds the store log to the durable checkpoints that must survive.
func checkStore(w *world) {
	stored := w.ledger()
	settleDebts(w, stored)
	match := func() error { return ledger.Match(context.Background(), &storeClient{w: w}, stored) }
	if w.location != stored.Location && match() != nil {
		undoPurges(w) // a store that has moved and lacks files looks like an unfinished copy, which needs a person
	}
	if err := match(); err != nil {
		w.violate("agents would refuse a store that only they have written: %v", err)
	}
	for _, d := range stored.Durable {
		if d.Lost && w.beforeFork(w.fact(d.Id)) {
			continue // it was being deleted under a later log
		}
		if d.PassedOver && d.Id == stored.Floor && w.fact(d.Id).forStudy {
			w.violate("checkpoint %d became the floor after it was passed over", d.Id)
		}
		record, err := ledger.ReadManifest(context.Background(), &storeClient{w: w}, d)
		if err != nil {
			w.violate("the store log lists %d without its manifest: %v", d.Id, err)
			continue
		}
		for position, b := range record.Bundles {
			if key := ledger.BundleKey(d.Dir, position, b.Id); w.files[key] == nil && w.taken[key] == nil {
				w.violate("the store log lists %d without all its bundles", d.Id)
			}
		}
	}
	for _, f := range w.facts {
		listed := slices.ContainsFunc(stored.Durable, func(d *pb.DurableEntry) bool { return d.Id == f.id })
		if f.revived = f.revived && !listed; listed || f.durable.IsZero() || f.excused || !f.call.at.After(w.resetAt) {
			continue
		}
		later := slices.DeleteFunc(slices.Clone(stored.Durable), func(d *pb.DurableEntry) bool { return d.Id < f.id })
		if f.pinned && !f.revived || len(later) < int(w.settings.KeepDurable) {
			w.violate("durable checkpoint %d (pinned: %v) was collected", f.id, f.pinned)
		}
	}
}
