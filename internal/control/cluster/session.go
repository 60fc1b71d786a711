package cluster

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"halyard.example/kedge/internal/control/changes"
	"halyard.example/kedge/internal/control/epoch"
	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/pb"
)

// turnedAway is the answer of an agent that is not the leader, or that refuses this one.
type turnedAway struct {
	redirect, refused string
	claiming          bool
}

func (t *turnedAway) Error() string { return "turned away" }

// session is the node's end of its connection to a leader.
type session struct {
	*member
	era        *era
	link       *rpc.Link
	pulse      pulse
	confirm    atomic.Uint64
	fence      atomic.Uint64
	news       chan struct{}
	working    atomic.Bool            // it has a task, or may read the store
	words      atomic.Uint64          // heard from the leader
	doubting   atomic.Bool            // the next is so late that there may be a new leader
	suspicious chan struct{}          // doubting has been set
	deputy     atomic.Pointer[string] // the address of the voter by which it stands
	reseated   chan struct{}          // that has changed

	sending  sync.Mutex
	last     *pb.Report
	reporter changes.Reporter
}

// session follows the leader at address until it is lost, and reports whether it ever served.
// Nothing of the session outlives the call, so no old order follows a report to the next leader.
func (m *member) session(e *era, address, failed string) (served bool, err error) {
	ctx, stop := context.WithCancelCause(e.ctx)
	s := &session{member: m, era: e, news: make(chan struct{}, 1), suspicious: make(chan struct{}, 1), reseated: make(chan struct{}, 1)}
	s.fence.Store(m.fence)
	s.pulse = pulse{pace: m.pace, overdue: s.overdue, stop: stop}
	s.pulse.expect(0)
	var parts sync.WaitGroup
	if !m.hasLinkTo(address) {
		m.keepLink(nil)
	}
	parts.Go(func() { s.doubt(ctx, stop, address, failed) })
	if s.link, err = m.open(ctx, address); err == nil {
		defer s.link.CloseWith(ctx)()
		if address != m.Hello.ControlAddress {
			s.link.Follow(m.Clock)
		}
		s.sending.Lock() // until the hello has gone
		parts.Go(func() { s.send(ctx, failed) })
		parts.Go(func() { s.standBy(ctx) })
		served, err = s.receive()
	}
	stop(err)
	s.pulse.end()
	parts.Wait()
	e.vouch(0)
	m.fence = s.fence.Load()
	m.drift(disconnected, 0)
	return served, context.Cause(ctx)
}

func (s *session) overdue(by time.Duration) {
	if by == 0 {
		s.doubting.Store(false)
		return
	}
	s.noteAwake(s.era)
	s.era.vouch(0)
	if by == timing.Glance && s.pace().Probes() {
		s.drift(unheard, 0)
	}
	limit := timing.Doubt
	if s.words.Load() == 0 {
		limit = s.pace().Answer()
	}
	if by >= limit && !s.doubting.Swap(true) {
		signal(s.suspicious)
	}
}

// report needs the sending lock, so that reports go out in the order in which they were made. Each must go, or the session end.
func (s *session) report() *pb.Up {
	s.last = s.node.Report()
	ids, unsynced := s.records.list()
	up := &pb.Up{Report: s.last, Records: ids, Unsynced: unsynced, Fence: s.fence.Load(), Confirm: s.confirm.Load(), Paused: s.vigil.doubts.Load() > 0, Notices: s.records.keptNotices()}
	s.Departure.addTo(up)
	s.reporter.Shorten(up)
	return up
}

// send tells the leader all news. It ends when the link does, and leaves the reason to receive.
func (s *session) send(ctx context.Context, failed string) {
	inherited := s.records.inherited(s.era.number, s.era.nonce)
	up := s.report()
	up.Hello, up.Epoch, up.Failed, up.Lineage = s.Hello, s.era.number, failed, s.lineage.Load()
	up.Successor = s.era.waiting
	for err := greet(s.link, up, inherited); ; err = s.link.Send(up) {
		if s.sending.Unlock(); err != nil {
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-s.node.Changed():
		case <-s.records.changed:
		case <-s.Departure.asked:
		case <-s.news:
		}
		s.sending.Lock()
		up = s.report()
	}
}

// answer replies to a heartbeat in the goroutine that heard it, which saves the node a second wake-up.
func (s *session) answer(heartbeat *pb.Down) error {
	s.sending.Lock()
	defer s.sending.Unlock()
	up := &pb.Up{}
	// Progress and idle times are not news, but the leader wants them now and then.
	if s.working.Load() || heartbeat.WantsReport && len(s.last.Runs) > 0 {
		up = s.report()
	}
	if up.Answer = true; s.Compare != nil {
		pace, bytes := s.Compare(float64(heartbeat.CopyPace), float64(heartbeat.CopyBytes))
		up.CopyPace, up.CopyBytes = float32(pace), float32(bytes)
	}
	return s.link.Send(up)
}

func (s *session) receive() (served bool, err error) {
	var orders changes.Orders
	for err == nil {
		down := &pb.Down{}
		if err = s.link.Receive(down); err != nil {
			return served, err
		}
		switch orders.Complete(down); {
		case down.Released:
			if down.Orders != nil {
				s.node.Obey(down.Orders)
			}
			return served, epoch.ErrReleased
		case down.Ceded:
			s.era.end()
			return served, errors.New("its epoch is over")
		case down.Term == 0:
			return served, &turnedAway{down.Redirect, down.Refused, down.Claiming}
		case down.Term < s.era.term:
			return served, errors.New("its term is over")
		}
		s.era.term, served = down.Term, true
		if down.Orders == nil {
			s.told.Store(&timing.Pace{Heartbeat: time.Duration(down.HeartbeatMs) * time.Millisecond, Lag: time.Duration(down.LagMs) * time.Millisecond})
			s.leeway.raise(time.Duration(down.LeewayMs) * time.Millisecond)
		}
		s.noteAwake(s.era)
		s.pulse.heard()
		s.pulse.expect(s.pace().Heartbeat)
		s.words.Add(1)
		s.Departure.hear(down)
		if s.link.Address == s.Hello.ControlAddress {
			s.drift(0, disconnected|unheard)
		} else {
			s.drift(0, disconnected|unheard|outvoted) // the new leader may have taken its seat away
		}
		s.era.vouch(down.Term)
		if down.Orders != nil {
			s.obey(down)
		} else {
			err = s.answer(down)
		}
	}
	return served, err
}

func (s *session) obey(down *pb.Down) {
	rpc.Rouse()
	s.mu.Lock()
	if s.member.era == s.era && len(down.Voters) > 0 {
		// The leader goes last: these are for when it is gone.
		s.addresses = merge(down.Voters[1:], down.Voters[:1])
	}
	s.mu.Unlock()
	s.noteVoters(down.Voters)
	s.records.want(down.Keep, down.Forget)
	s.records.wantNotices(down.Notices)
	s.records.auditSoon(down.Orders.Tasks)
	s.node.Obey(down.Orders)
	s.working.Store(len(down.Orders.Tasks) > 0 || down.Orders.StoreGranted)
	if down.Fence >= s.fence.Load() {
		s.fence.Store(down.Fence)
		s.lineage.Store(down.Lineage)
	}
	if s.confirm.Swap(down.Confirm) != down.Confirm {
		signal(s.news)
	}
}
