package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/control/epoch"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

type bundleCopy struct {
	bundle  *pb.Bundle
	run     string
	seq     uint64
	synced  bool
	corrupt bool
	heir    bool // see pb.Holding.Inherited
	thinned bool
}

type disk struct {
	id      uint64
	copies  map[uint64]bundleCopy
	records map[uint64]*pb.Record
	notices *pb.Notices
	cached  map[uint64]bundleCopy
}

func (w *world) newDisk() disk {
	w.serial++
	return disk{w.serial, map[uint64]bundleCopy{}, map[uint64]*pb.Record{}, nil, map[uint64]bundleCopy{}}
}

// afterPowerCut returns what a process would find on the disk.
func (d disk) afterPowerCut() disk {
	d = disk{d.id, maps.Clone(d.copies), maps.Clone(d.records), d.notices, maps.Clone(d.cached)}
	maps.DeleteFunc(d.copies, func(_ uint64, c bundleCopy) bool { return !c.synced })
	return d
}

// node is a model of an agent.
type node struct {
	name, domain string
	row          string // if the world has any
	disk
	backup       *disk
	allocation   *allocation // in a chain
	diskless     bool
	keeperRoom   int64 // 0 unless it may become one
	slow, deaf   bool  // its disk takes no copies, or no notices
	up, frozen   bool
	died         time.Time // when it was last killed
	side         int
	cutFromStore bool
	memory
	process
}

// process is what a kill loses.
type process struct {
	hello             *pb.Hello
	watcher           *epoch.Watcher
	look              *routine
	epoch, term       uint64
	waiting, released bool
	left              bool // it saw that its epoch is fenced
	seeking           int  // ticks without a session
	leader            *leader
	session           *session
	sent              *pb.Up
	down              *pb.Down
	fence, confirm    uint64
	lineage           *pb.Lineage
	lastCall          *pb.LastCall
	parts             []*part
	tasks             map[uint64]*pb.TaskReport
	damage            []*pb.Damage
}

func (w *world) start(n *node) {
	if n.up || w.idle(n) {
		return
	}
	w.logf("start %s", n.name)
	hello := &pb.Hello{Name: n.name, Domain: n.domain, Within: n.within(), Incarnation: w.rand.Uint64() | 1, ControlAddress: n.name, Allocation: w.allocation, Diskless: n.diskless, Disk: n.id, Settings: w.settings}
	hello.Gateway = hello.Incarnation % max(1, w.gateways)
	n.up = true
	n.process = process{hello: hello, watcher: &epoch.Watcher{Hello: hello, Rand: w.rand, SpareBundles: w.spareBundles}, down: &pb.Down{}, tasks: map[uint64]*pb.TaskReport{}}
	if a := n.allocation; a != nil {
		hello.Allocation, hello.Settings, n.watcher.TakeOver, n.watcher.Dead = a.name, a.settings, !w.chain.cold && !a.afresh, w.dead(n)
		hello.Keeper, hello.Room = a.keepers != nil, n.keeperRoom
	}
}

func (w *world) kill(n *node) {
	if !n.up {
		return
	}
	w.logf("kill %s", n.name)
	n.died = w.now
	w.hangUp(n)
	w.resign(n)
	if n.look != nil {
		n.look.stop()
	}
	for _, p := range n.parts {
		p.run.broken = true
	}
	n.up, n.frozen, n.disk, n.parts = false, false, n.afterPowerCut(), nil
	if n.diskless {
		n.disk = w.newDisk()
	}
}

func (w *world) hangUp(n *node) {
	if n.session != nil {
		n.session.nodeGone, n.session = true, nil
		n.watcher.LostLeader()
	}
}

func (w *world) stepNode(n *node) {
	if n.leader != nil {
		w.stepLeader(n.leader)
	}
	if n.look != nil && w.advance(n.look) {
		n.look = nil
	}
	if n.session == nil {
		w.seekLeader(n)
	} else {
		w.listen(n)
	}
	if n.released && w.ending != nil {
		w.ending.checkLeaver(n)
		return
	} else if n.released {
		w.leave(n)
		return
	}
	w.work(n)
	if s := n.session; s != nil {
		if up := w.report(n); !proto.Equal(up, n.sent) {
			n.sent = up
			s.send(w.withAges(n, up))
		}
	}
}

// longestSearch is how many ticks an agent guesses at its leader if there are no faults. A real one reads the address in the lease.
const longestSearch = 60

func (w *world) seekLeader(n *node) {
	if n.look == nil && w.rand.IntN(4) == 0 {
		n.look = w.spawn(n, func(st store.Store) {
			n.watcher.Store = st
			view, err := n.watcher.Look(context.Background(), w.now)
			if n.released = n.released || errors.Is(err, epoch.ErrReleased); view.Entry == nil || view.Entry.Epoch <= n.epoch {
				return
			}
			w.hangUp(n)
			w.resign(n)
			n.epoch, n.term, n.left, n.waiting = view.Entry.Epoch, 0, false, view.Successor
			if view.Claimed.State != nil {
				g := &group{cat: view.Claimed, voters: []*pb.Voter{{Name: n.name, Incarnation: n.hello.Incarnation, Address: n.name}}, orphaned: w.now, founded: w.now}
				checkClaim(w, g)
				spendIDs(w, g.cat)
				w.groups = append(w.groups, g)
				w.lead(g, n)
			}
		})
	}
	// Any agent that believes it leads will do, a deposed one too.
	l := w.nodes[w.rand.IntN(len(w.nodes))].leader
	if n.seeking++; n.seeking > longestSearch && w.chain != nil && w.chain.calm && len(w.groups) > 0 {
		l = w.groups[len(w.groups)-1].leader.node.leader
	}
	if l == nil || n.left || l.group.cat.Epoch() != n.epoch || l.term < n.term || !w.linked(n, l.node) ||
		slices.ContainsFunc(l.sessions, func(s *session) bool { return s.node == n }) {
		return
	}
	w.serial++
	n.session, n.term, n.confirm, n.seeking = &session{id: w.serial, node: n, leader: l}, l.term, 0, 0
	l.sessions = append(l.sessions, n.session)
	n.sent = w.report(n)
	first := w.withAges(n, n.sent)
	first.Hello, first.Epoch, first.Lineage, first.Successor = n.hello, n.epoch, n.lineage, n.waiting
	for _, id := range first.Records {
		if of := ledger.EpochOf(n.records[id]); of < n.epoch || of == n.epoch && n.records[id].EpochNonce != l.group.cat.Stored.Nonce {
			first.Inherited = append(first.Inherited, n.records[id])
		}
	}
	n.session.send(first)
}

func (w *world) listen(n *node) {
	s := n.session
	linked := w.linked(n, s.leader.node)
	if s.nodeWaits++; len(s.downs) > 0 && (linked || s.leader.node.frozen) {
		// Later orders may overtake earlier ones, and some may still be on their way.
		i := w.rand.IntN(len(s.downs))
		w.obey(n, s.downs[i])
		s.downs = s.downs[i+1:]
	}
	if linked && !s.leaderGone {
		s.nodeWaits = 0
	}
	if s.leaderGone && len(s.downs) == 0 && n.side == s.leader.node.side || s.nodeWaits > patience {
		w.hangUp(n)
	}
}

func (w *world) obey(n *node, down *pb.Down) {
	if n.released = down.Released; n.released {
		return
	}
	if n.down, n.confirm = down, down.Confirm; down.Fence >= n.fence {
		n.fence, n.lineage = down.Fence, down.Lineage
	}
	for _, id := range down.Forget {
		delete(n.records, id)
	}
	followCache(n, down.Orders)
	for _, id := range down.Orders.Drop {
		if n.copies[id].heir && !slices.Contains(down.Orders.Disinherited, id) {
			continue
		}
		checkDrop(w, n, id)
		spare := slices.ContainsFunc(w.facts, func(f *fact) bool { return f.call == w.callOf[id] && (f.id <= w.released || w.spare(n, f, id)) })
		if delete(n.copies, id); spare {
			w.excuse() // faults may have taken the copies that stay, since the order was sent
		}
	}
	for id, c := range n.copies {
		c.heir = c.heir || slices.Contains(down.Orders.Bequeathed, id)
		c.thinned = (c.thinned || slices.Contains(down.Orders.Thinned, id)) && !slices.Contains(down.Orders.Lasting, id)
		n.copies[id] = c
	}
	n.damage = slices.DeleteFunc(n.damage, func(d *pb.Damage) bool { return d.Serial <= down.Orders.DamageSeen })
	maps.DeleteFunc(n.tasks, func(id uint64, _ *pb.TaskReport) bool {
		return !slices.ContainsFunc(down.Orders.Tasks, func(t *pb.Task) bool { return t.Id == id })
	})
	for _, p := range n.parts {
		for _, o := range down.Orders.Runs {
			if o.Id == p.run.id {
				w.obeyRun(p, o)
			}
		}
	}
}

func (w *world) report(n *node) *pb.Up {
	report := &pb.Report{Damage: slices.Clone(n.damage), Paths: w.paths(n), Cached: slices.Sorted(maps.Keys(n.cached))}
	for _, id := range slices.Sorted(maps.Keys(n.copies)) {
		c := n.copies[id]
		if c.synced || n.diskless {
			w.settled[copyOn{n.name, id}] = n.domain
		}
		report.Holdings = append(report.Holdings, &pb.Holding{Bundle: id, Root: c.bundle.Root, Run: c.run, Seq: c.seq, Synced: c.synced, Lent: lent(n, c), Inherited: c.heir, Thinned: c.thinned})
	}
	for _, id := range slices.Sorted(maps.Keys(n.tasks)) {
		report.Tasks = append(report.Tasks, n.tasks[id])
	}
	for _, p := range n.parts {
		if last := n.lastCall; p.seq > 0 && (last.GetRun() != p.run.id || p.seq > last.Seq) {
			n.lastCall = &pb.LastCall{Run: p.run.id, Seq: p.seq}
		}
		r := p.report()
		for i, a := range r.Attempts {
			if w.stranded(a.Bundle) {
				r.Attempts[i] = proto.CloneOf(a)
				r.Attempts[i].Stranded = true
			}
		}
		report.Runs = append(report.Runs, r)
	}
	report.LastCall = n.lastCall
	if n.reportMemory(report); n.keeperRoom != 0 {
		report.Usage = cmp.Or(report.Usage, &pb.Usage{})
		report.Usage.KeeperRoom = n.keeperRoom
	}
	return &pb.Up{Report: report, Records: slices.Sorted(maps.Keys(n.records)), Fence: n.fence, Confirm: n.confirm, Notices: n.notices}
}

// work does a little of everything that the node has been told to, one disk operation at a time.
func (w *world) work(n *node) {
	if notices := n.down.Notices; notices != nil && !n.deaf && w.rand.IntN(2) == 0 {
		n.notices = notices
		for _, m := range notices.Members {
			w.told[[2]string{n.name, m.Name}] = true
		}
	}
	for _, record := range n.down.Keep {
		if w.rand.IntN(2) == 0 && n.records[record.Id] == nil {
			n.records[record.Id] = record
		}
	}
	for _, id := range slices.Sorted(maps.Keys(n.copies)) {
		if c := n.copies[id]; !c.synced && !n.diskless && !n.slow && w.rand.IntN(3) == 0 {
			c.synced = true
			n.copies[id] = c
		}
	}
	for _, t := range n.down.Orders.GetTasks() {
		ticks := w.taskTicks
		if t.Kind == pb.Task_DRAIN {
			ticks *= max(1, w.drainOdds)
		}
		if n.tasks[t.Id] == nil && w.rand.IntN(ticks) == 0 {
			n.tasks[t.Id] = w.runTask(n, t)
		}
	}
	n.parts = slices.DeleteFunc(n.parts, func(p *part) bool { return !w.stepPart(n, p) })
}

// read finds a good copy of a bundle, and reports whether every source answered.
func (w *world) read(n *node, source *pb.Source) (found *bundleCopy, answered bool) {
	answered = true
	bad := func(where string) {
		w.serial++
		if !slices.ContainsFunc(n.damage, func(d *pb.Damage) bool { return d.Bundle == source.Bundle.Id && d.Node == where }) {
			n.damage = append(n.damage, &pb.Damage{Serial: w.serial, Bundle: source.Bundle.Id, Node: where})
		}
	}
	for _, h := range source.Holders {
		holder := w.node(h.Name)
		if c, has := holder.copies[source.Bundle.Id]; !w.linked(n, holder) || !has {
			answered = false
		} else if c.corrupt {
			bad(h.Name)
		} else {
			return &c, true
		}
	}
	if c := readCaches(w, n, source); c != nil {
		return c, true
	} else if source.StoreKey == "" {
		return nil, answered && len(source.Holders) > 0
	} else if !w.reachesStore(n) || w.slowReads {
		return nil, false
	} else if w.goodInStore(source.StoreKey) {
		checkStoreRead(w, n, source)
		w.storeReads = append(w.storeReads, source.Bundle.Id)
		return new(w.made[source.Bundle.Id]), true
	}
	bad("")
	return nil, answered
}

func (w *world) runTask(n *node, t *pb.Task) *pb.TaskReport {
	report := &pb.TaskReport{Id: t.Id, Done: true}
	switch t.Kind {
	case pb.Task_CHECK:
		report.Corrupt = n.copies[t.Source.Bundle.Id].corrupt
	case pb.Task_CHECK_STORE:
		report.Corrupt = !w.goodInStore(t.StoreKey)
	default:
		c, answered := w.read(n, t.Source)
		switch {
		case c == nil:
			report.Error, report.Corrupt = "no good copy", answered
		case t.Kind == pb.Task_FETCH && n.copies[c.bundle.Id].bundle == nil && !n.fits(len(n.copies)+1, stateBytes):
			report.Error, report.NoRoom = "no memory", true
		case t.Kind == pb.Task_FETCH:
			old := n.copies[c.bundle.Id]
			c.synced, c.heir, c.thinned = !n.diskless, old.heir, old.thinned
			if n.copies[c.bundle.Id] = *c; w.ending != nil {
				w.ending.checkFetch(n, c.bundle.Id)
			}
		case !w.reachesStore(n) || w.flaky() || w.readOnly && t.Kind == pb.Task_DRAIN:
			report.Error = errStore.Error()
		case t.Kind == pb.Task_DRAIN:
			w.files[t.StoreKey] = fmt.Append(nil, "good")
			w.drained[t.StoreKey], report.SlowdownUs = true, w.drainCost.Microseconds()
		}
	}
	if report.Corrupt {
		report.Error = "damaged"
	}
	return report
}
