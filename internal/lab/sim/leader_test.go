package sim

import (
	"context"
	"slices"
	"time"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/changes"
	"halyard.example/kedge/internal/control/coordinator"
	"halyard.example/kedge/internal/control/storejob"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

// group models one epoch's Raft group: an entry commits if its leader has the
// latest term and reaches most voters.
type group struct {
	cat      catalog.Catalog
	voters   []*pb.Voter
	term     uint64
	leader   *leader
	orphaned time.Time
	founded  time.Time
	// Once a later epoch serves, nobody may hear of anything that this one logs.
	superseded  time.Time
	lastVersion uint64
}

type leader struct {
	node        *node
	group       *group
	term        uint64
	c           *coordinator.Coordinator
	voters      []*pb.Voter
	held        *coordinator.Output // waiting for its commit
	sessions    []*session
	jobs        []*routine
	inbox       []func()
	lonely      int // its own ticks without a quorum
	commits     int
	gaveWay     []string         // rows
	heard       map[*node]*pb.Up // what its coordinator has been told by the nodes that it thinks are up
	checked     map[*node]*pb.Up // what it had made of that, when last checked
	allocations map[*node]string // as each last said
	inquest
}

// session is a connection. What was sent can still be read after the other end has gone.
type session struct {
	id                     uint64
	node                   *node
	leader                 *leader
	ups                    []message
	reporter               changes.Reporter
	downs                  []*pb.Down
	nodeGone, leaderGone   bool
	nodeWaits, leaderWaits int
	joinedAt               int      // the leader's commits by then
	dropping               []uint64 // by the last orders
}

const patience = 30 // ticks of silence

func (w *world) voter(g *group, v *pb.Voter) *node {
	for _, n := range w.nodes {
		if n.up && n.hello.Incarnation == v.Incarnation && n.epoch == g.cat.Epoch() {
			return n
		}
	}
	return nil
}

func (w *world) hasQuorum(g *group, n *node) bool {
	count := 0
	for _, v := range g.voters {
		if other := w.voter(g, v); other != nil && w.linked(n, other) {
			count++
		}
	}
	return 2*count > len(g.voters)
}

func (w *world) lead(g *group, n *node) {
	w.resign(n)
	g.term++
	config := coordinator.Config{Hello: n.hello, Term: g.term, Nonce: w.rand.Uint64()>>1 + 1, RecordHolders: w.recordHolders, SpareBundles: w.spareBundles}
	g.leader = &leader{node: n, group: g, term: g.term, c: coordinator.New(config, g.cat.Clone(), w.now), heard: map[*node]*pb.Up{}, checked: map[*node]*pb.Up{}, allocations: map[*node]string{}}
	n.leader = g.leader
	g.leader.seat(g.voters)
	w.logf("%s leads epoch %d, term %d", n.name, g.cat.Epoch(), g.term)
}

func (l *leader) seat(voters []*pb.Voter) {
	l.voters = slices.Clone(voters)
	i := slices.IndexFunc(l.voters, func(v *pb.Voter) bool { return v.Incarnation == l.node.hello.Incarnation })
	l.voters[0], l.voters[i] = l.voters[i], l.voters[0]
	l.group.voters = l.voters
}

func (w *world) resign(n *node) {
	l := n.leader
	if l == nil {
		return
	}
	n.leader = nil
	for _, s := range l.sessions {
		s.leaderGone = true
	}
	for _, job := range l.jobs {
		job.stop()
	}
	// An entry in flight may have reached enough voters.
	if l.held != nil && l.term == l.group.term && w.rand.IntN(2) == 0 {
		w.commit(l, l.held.Entries)
	}
}

func (w *world) commit(l *leader, entries []*pb.Entry) {
	for _, entry := range entries {
		checkDecision(w, l, entry)
		l.commits++
		l.group.cat.Apply(entry)
		checkEntry(w, l.group, entry)
	}
}

func (w *world) stepGroup(g *group) {
	if l := g.leader; l.node.leader == l && w.hasQuorum(g, l.node) {
		g.orphaned = w.now
	}
	if w.now.Sub(g.orphaned) > time.Second {
		if n := w.voter(g, g.voters[w.rand.IntN(len(g.voters))]); n != nil && w.hasQuorum(g, n) {
			w.lead(g, n)
		}
	}
}

func (w *world) stepLeader(l *leader) {
	current := l.term == l.group.term && w.hasQuorum(l.group, l.node)
	if l.lonely++; current {
		l.lonely = 0
	} else if l.lonely > patience {
		w.resign(l.node)
		return
	}
	l.jobs = slices.DeleteFunc(l.jobs, w.advance)
	l.sessions = slices.DeleteFunc(l.sessions, func(s *session) bool { return !w.hear(l, s) })
	followHails(w, l)
	for range 1 + w.rand.IntN(3) {
		if l.held == nil {
			for _, event := range l.inbox {
				event()
			}
			l.inbox = nil
			l.c.SetVoters(l.voters)
			l.c.Overdue = slices.ContainsFunc(l.sessions, func(s *session) bool { return s.leaderWaits > patience/5 })
			l.c.Beat()
			l.held = new(l.c.Step(w.now))
			beginHails(w, l)
			checkPictures(w, l)
			checkRest(w, l)
			checkVerdicts(w, l)
			if name, sent, due := l.c.Untold(); name != "" && !l.held.Again {
				w.violate("%s was left with the orders %v, and not given %v", name, sent, due)
			}
		}
		out := l.held
		if out.Fenced {
			w.logf("%s is fenced", l.node.name)
			l.held = nil
			w.resign(l.node)
			l.node.left = true
			return
		}
		if len(out.Entries) > 0 && (!current || w.rand.IntN(4) == 0) {
			return
		}
		l.held = nil
		w.commit(l, out.Entries)
		if w.release(l, out); w.takeRefuge(l, out.Refuge) {
			return
		}
		if wanted := l.c.WantedVoters(); current && wanted != nil && w.rand.IntN(8) == 0 && !sameVoters(wanted, l.voters) &&
			!slices.ContainsFunc(wanted, func(v *pb.Voter) bool { return w.voter(l.group, v) == nil }) {
			l.seat(wanted)
		}
	}
}

func sameVoters(a, b []*pb.Voter) bool {
	return len(a) == len(b) && !slices.ContainsFunc(a, func(v *pb.Voter) bool {
		return !slices.ContainsFunc(b, func(other *pb.Voter) bool { return other.Incarnation == v.Incarnation })
	})
}

// hear takes in what a session has sent, and reports whether it stays open.
func (w *world) hear(l *leader, s *session) bool {
	linked := w.linked(l.node, s.node)
	if s.leaderWaits++; linked || s.node.frozen {
		for _, m := range s.ups {
			up, now := m.whole, w.now
			if up.Hello != nil {
				l.inbox = append(l.inbox, func() {
					l.c.Connect(s.id, m.short, now)
					l.heard[s.node], l.allocations[s.node], s.joinedAt = up, up.Hello.Allocation, l.commits
				})
			} else {
				l.inbox = append(l.inbox, func() { l.c.Report(s.id, m.short, now); l.heard[s.node] = up })
			}
		}
		s.ups = nil
	}
	if linked && !s.nodeGone {
		s.leaderWaits = 0
	}
	if s.leaderGone = s.nodeGone && linked || s.leaderWaits > patience; s.leaderGone {
		now, part := w.now, l.c.Disconnect
		if hostAnswers(l, s.node) {
			part = l.c.Stall
		}
		l.inbox = append(l.inbox, func() { notePartingOf(l, s.node, now); part(s.id, now); delete(l.heard, s.node) })
	}
	return !s.leaderGone
}

func (w *world) release(l *leader, out *coordinator.Output) {
	for _, down := range out.Downs {
		for _, s := range l.sessions {
			if s.id == down.Session && down.Message.Released {
				s.downs = append(s.downs, down.Message)
			} else if s.id == down.Session {
				checkOwnRoles(w, l, s.node, down.Message)
				if s.joinedAt == l.commits {
					w.violate("%s gave orders to %s without showing that it still leads", l.node.name, s.node.name)
				}
				for _, bundle := range down.Message.Orders.Drop {
					checkSurplus(w, l, s.node, bundle)
					checkLastCopy(w, l, s.node, bundle, slices.Contains(s.dropping, bundle))
				}
				s.dropping = down.Message.Orders.Drop
				checkHeard(w, l, down.Message)
				s.downs = append(s.downs, down.Message)
			}
		}
	}
	for _, job := range out.Jobs {
		stored := l.c.Stored()
		l.jobs = append(l.jobs, w.spawn(l.node, func(st store.Store) {
			err := storejob.Run(context.Background(), st, stored, job)
			l.inbox = append(l.inbox, func() { w.noteDonated(l, job); l.c.Finish(job, err, w.now) })
		}))
	}
	if w.ending != nil {
		w.ending.hearAnswers(out.Answers)
	} else if w.chain != nil {
		w.chain.hearAnswers(out.Answers)
	}
	if answer := out.Answers[w.request.id]; answer != nil {
		if since := l.group.superseded; !since.IsZero() && w.request.sent.After(since) && answer.Status == nil && l.group.cat.Active {
			w.violate("epoch %d answered a command while a later one served", l.group.cat.Epoch())
		}
		command := w.request.command
		w.answered(answer)
		followAdvice(w, command, answer)
	}
}
