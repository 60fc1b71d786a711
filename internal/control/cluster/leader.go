package cluster

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"halyard.example/kedge/internal/base/tick"
	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/coordinator"
	"halyard.example/kedge/internal/control/creds"
	"halyard.example/kedge/internal/control/quorum"
	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/control/storejob"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
)

// Nodes are streaming in while so many join between two looks.
const streamingIn = 50

// With more than fewNodes, a beat is shorter if all of the leader's cores share its work.
const fewNodes = 16

// leader drives a coordinator for one term: it feeds it events, commits its
// entries, and only then lets its orders, answers and store jobs out.
type leader struct {
	ctx         context.Context
	era         *era
	term        *quorum.Term
	coordinator *coordinator.Coordinator
	usual       atomic.Pointer[timing.Pace] // without the leeway
	heir        atomic.Pointer[pb.Voter]    // to which it is handing over
	ceded       atomic.Bool                 // the store log has the cession that ends its epoch
	idleUntil   atomic.Pointer[time.Time]   // see coordinator.Output; nil before the first step
	serial      atomic.Uint64               // of sessions and requests
	wake        chan struct{}
	returning   int // nodes that the last leader had, until the first step
	congestion  congestion
	hailer      hailer
	inheritance inheritance
	overdue     atomic.Int32  // sessions whose answer is
	unanswered  atomic.Int32  // sessions that have yet to answer the heartbeat in hand
	answered    chan struct{} // none is left
	handover

	mu       sync.Mutex
	events   []func()
	joined   int // sessions that have begun among the events
	sessions map[uint64]*attendant
	names    map[string]*attendant
	disks    map[uint64]*attendant
	watchers map[*watcher]bool
	requests map[uint64]chan *pb.Answer
}

func newLeader(ctx context.Context, e *era, term *quorum.Term, cat catalog.Catalog, sheetHeard, commitHeard time.Time) *leader {
	config := coordinator.Config{
		Hello: e.member.Hello, Term: term.Number, Heir: term.Yielded, Nonce: rand.Uint64()>>1 + 1,
		SheetHeard: sheetHeard, CommitHeard: commitHeard, Skew: e.clock.skew(time.Now()),
	}
	l := &leader{
		ctx: ctx, era: e, term: term, wake: make(chan struct{}, 1), answered: make(chan struct{}, 1),
		coordinator: coordinator.New(config, cat, time.Now()),
		sessions:    map[uint64]*attendant{}, names: map[string]*attendant{}, disks: map[uint64]*attendant{}, watchers: map[*watcher]bool{}, requests: map[uint64]chan *pb.Answer{},
	}
	if cat.Active {
		l.returning = len(catalog.Present(cat.Members))
	}
	l.usual.Store(new(l.coordinator.Pace()))
	return l
}

// maySkipStep reports whether a heartbeat's step would hold up the job, and could wait.
func (l *leader) maySkipStep() bool {
	until := l.idleUntil.Load()
	return tick.Hushed() && until != nil && time.Now().Before(*until)
}

func (l *leader) pace() timing.Pace {
	pace := *l.usual.Load()
	pace.Leeway = l.era.member.leeway.get()
	return pace
}

// post queues an event for the coordinator, with the time at which it came.
func (l *leader) post(event func(now time.Time)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.postLocked(event)
}

func (l *leader) postLocked(event func(now time.Time)) {
	l.queueLocked(event)
	signal(l.wake)
}

// queue is post for an event that may wait for the next step, unless it is urgent.
func (l *leader) queue(event func(now time.Time), urgent bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.queueLocked(event); urgent {
		signal(l.wake)
	}
}

func (l *leader) queueLocked(event func(now time.Time)) {
	now := time.Now()
	l.events = append(l.events, func() { event(now) })
}

func (l *leader) run() {
	log := l.era.member.Log
	log.Info("leading", "epoch", l.era.number, "term", l.term.Number)
	defer log.Info("no longer leading", "epoch", l.era.number, "term", l.term.Number)
	go creds.Keep(l.ctx, l.era.member.Store, l.coordinator.Stored(), l.era.member.TLS, log)
	l.era.member.tellReplaced(l.ctx, l.coordinator.Stored())
	var memory thrift
	defer memory.allow(usualGarbage)
	widen := l.era.member.Widen
	for l.ctx.Err() == nil {
		if widen != nil && max(l.returning, l.coordinator.Size()) > fewNodes {
			context.AfterFunc(l.ctx, widen())
			widen = nil
		}
		rpc.Rouse()
		memory.adjust()
		l.regroup()
		l.takeEvents()
		start := time.Now()
		l.coordinator.SetVoters(l.term.Voters())
		l.coordinator.Leeway, l.coordinator.Overdue = l.era.member.leeway.get(), l.overdue.Load() > 0
		out := l.coordinator.Step(start)
		busy := time.Since(start)
		l.idleUntil.Store(new(start.Add(out.Idle)))
		if out.Fenced {
			log.Warn("a newer epoch has claimed the store", "epoch", l.era.number)
			l.era.end()
			return
		}
		for _, hail := range l.coordinator.Hails() {
			go l.seek(hail)
		}
		if len(out.Entries) > 0 && l.commit(out.Entries) != nil {
			return
		}
		l.release(out)
		if out.Heir != nil {
			go l.offer(out.Heir)
		}
		if heir := cmp.Or(out.Refuge, l.approved.Swap(nil)); heir != nil {
			log.Info("handing over", "to", heir.Name)
			if l.heir.Store(heir); l.term.Yield(heir) != nil {
				return
			}
			if l.heir.Store(nil); out.Refuge != nil {
				l.resign()
				return
			}
		}
		if !out.Again {
			var timer <-chan time.Time
			if out.Soon {
				timer = time.After(max(timing.Soon, 10*busy))
			}
			select {
			case <-l.ctx.Done():
			case <-l.wake:
			case <-timer:
			}
			// A step reads every node, so letting reports gather cuts its share of a core.
			if busy > time.Millisecond && !out.Awaited {
				time.Sleep(time.Until(start.Add(busy + l.pace().Rest(busy, out.Calm))))
			}
		}
	}
}

// regroup holds a successor's first step until most nodes are back. Partners that it chose among the first few would all have to change.
func (l *leader) regroup() {
	for deadline := time.Now().Add(l.pace().Regroup()); l.returning > 0; {
		l.mu.Lock()
		back := len(l.sessions)
		l.mu.Unlock()
		if 8*back >= 7*l.returning || !time.Now().Before(deadline) || !rpc.Sleep(l.ctx, timing.Soon/5) {
			l.returning = 0
		}
	}
}

// takeEvents feeds the coordinator. While nodes stream in, it goes on for up to a Lag: a step
// reads every node, and would give them orders that the next step has to change.
func (l *leader) takeEvents() {
	for deadline := time.Now().Add(l.pace().Lag); ; {
		next := time.Now().Add(timing.Soon)
		l.mu.Lock()
		events, joined := l.events, l.joined
		l.events, l.joined = nil, 0
		l.mu.Unlock()
		for _, event := range events {
			event()
		}
		if joined < streamingIn || next.After(deadline) || !rpc.Sleep(l.ctx, time.Until(next)) {
			return
		}
	}
}

func (l *leader) release(out coordinator.Output) {
	m := l.era.member
	l.term.Want(l.coordinator.WantedVoters())
	l.usual.Store(new(l.coordinator.Pace()))
	l.term.Vouch(!l.coordinator.Overdue && l.coordinator.VotersHeard())
	stored := l.coordinator.Stored()
	for _, job := range out.Jobs {
		renewal, _ := job.(*storejob.Renew)
		if renewal != nil {
			l.watchRenewal(renewal)
		}
		go func() {
			// The lease must not speak for a leader that can commit nothing.
			for l.era.outvoted.Load() && rpc.Sleep(l.ctx, timing.Soon) {
			}
			ctx, cancel := storejob.Limit(l.ctx, job)
			defer cancel()
			err := storejob.Run(ctx, m.Store, stored, job)
			if renewal != nil && err == nil {
				l.renewed.Store(renewal)
			}
			if _, cession := job.(*storejob.Cede); cession && errors.Is(err, ledger.ErrFenced) {
				l.ceded.Store(true)
			}
			l.post(func(now time.Time) { l.coordinator.Finish(job, err, now) })
		}()
	}
	told := make([]*attendant, 0, len(out.Downs))
	l.mu.Lock()
	for _, down := range out.Downs {
		if a := l.sessions[down.Session]; a != nil {
			a.orders.Store(down.Message)
			told = append(told, a)
		}
	}
	if len(told) > 0 {
		go goRound(told, (*attendant).send)
	}
	if out.News {
		for w := range l.watchers {
			signal(w.changed)
		}
	}
	for id, answer := range out.Answers {
		if waiter := l.requests[id]; waiter != nil {
			waiter <- answer
		}
	}
	l.mu.Unlock()
	for _, entry := range out.Entries {
		if e := entry.GetEvent(); e != nil {
			m.Log.Info(e.Kind, "id", e.Id, "step", e.Step, "about", e.Node, "detail", e.Detail, "took_ms", e.TookMs)
		}
	}
}
