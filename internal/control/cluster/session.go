package cluster

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"halyard.example/kedge/internal/control/coordinator"
	"halyard.example/kedge/internal/control/rpc"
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
	era     *era
	stream  rpc.Cluster_SessionClient
	pulse   *pulse
	confirm atomic.Uint64
	fence   atomic.Uint64
	news    chan struct{}
	granted atomic.Bool   // it may read the store
	words   atomic.Uint64 // heard from the leader
	quiet   *time.Timer   // fires when it is time to doubt it
}

// session follows the leader at address until it is lost, and reports whether it ever served.
// Nothing of the session outlives the call, so no old order follows a report to the next leader.
func (m *member) session(e *era, address, failed string) (served bool, err error) {
	conn, err := m.dial(address)
	if err != nil {
		return false, err
	}
	defer conn.Close()
	ctx, stop := context.WithCancelCause(e.ctx)
	s := &session{member: m, era: e, news: make(chan struct{}, 1), quiet: time.NewTimer(m.answerTime())}
	s.fence.Store(m.fence)
	s.pulse = startPulse(ctx, stop, m.timing)
	var sending sync.WaitGroup
	sending.Go(func() { s.doubt(ctx, stop, address, failed) })
	if s.stream, err = rpc.NewClusterClient(conn).Session(ctx); err == nil {
		sending.Go(func() { s.send(ctx, failed) })
		served, err = s.receive()
	}
	stop(err)
	sending.Wait()
	m.fence = s.fence.Load()
	m.setConnected(false, 0)
	return served, context.Cause(ctx)
}

func (m *member) setConnected(connected bool, pace time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.connected && !connected {
		signal(m.lonely)
	}
	if m.connected = connected; pace > 0 {
		m.pace.Store(int64(pace))
	}
}

func (s *session) report() *pb.Up {
	return &pb.Up{Report: s.node.Report(), Records: s.records.ids(), Fence: s.fence.Load(), Confirm: s.confirm.Load(), Gaps: s.records.keptGaps()}
}

// send ends when the stream does, and leaves the reason to receive.
func (s *session) send(ctx context.Context, failed string) {
	offered := s.records.before(s.era.number)
	up := s.report()
	up.Hello, up.Epoch, up.Offered, up.Failed, up.Lineage = s.Hello, s.era.number, offered, failed, s.lineage.Load()
	last, sent := up.Report, time.Now()
	for s.stream.Send(up) == nil {
		news := true
		select {
		case <-ctx.Done():
			return
		case <-s.node.Changed():
		case <-s.records.changed:
		case <-s.news:
		case <-s.pulse.beats:
			// Progress and idle times are not news, but the leader wants them now and then.
			_, _, pace := s.state()
			news = len(last.Tasks) > 0 || s.granted.Load() || len(last.Runs) > 0 && time.Since(sent) > coordinator.ReportEvery*pace
		}
		if up = (&pb.Up{}); news {
			up = s.report()
			last, sent = up.Report, time.Now()
		}
	}
}

func (s *session) receive() (served bool, err error) {
	for {
		down, err := s.stream.Recv()
		switch {
		case err != nil:
			return served, err
		case down.Term == 0:
			return served, &turnedAway{down.Redirect, down.Refused, down.Claiming}
		case down.Term < s.era.term:
			return served, errors.New("its term is over")
		}
		s.era.term, served = down.Term, true
		s.pulse.heard()
		s.setConnected(true, time.Duration(down.HeartbeatMs)*time.Millisecond)
		s.leeway.raise(time.Duration(down.LeewayMs) * time.Millisecond)
		s.words.Add(1)
		s.quiet.Reset(s.doubtTime())
		if down.Orders != nil {
			s.obey(down)
		}
	}
}

func (s *session) obey(down *pb.Down) {
	s.mu.Lock()
	if s.member.era == s.era && len(down.Voters) > 0 {
		// The leader goes last: these are for when it is gone.
		s.addresses = merge(down.Voters[1:], down.Voters[:1])
	}
	s.mu.Unlock()
	s.records.want(down.Keep, down.Forget)
	s.records.wantGaps(down.Gaps)
	s.node.Obey(down.Orders)
	s.granted.Store(down.Orders.StoreGranted)
	if down.Fence >= s.fence.Load() {
		s.fence.Store(down.Fence)
		s.lineage.Store(down.Lineage)
	}
	if s.confirm.Swap(down.Confirm) != down.Confirm {
		signal(s.news)
	}
}
