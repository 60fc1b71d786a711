package cluster

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"halyard.example/kedge/internal/base/tick"
	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/pb"
)

var errAgentEnded = errors.New("its agent has ended")

// attendant is the leader's end of one session.
type attendant struct {
	hello *pb.Hello
	stop  context.CancelCauseFunc
	pulse pulse
	outbox
	hungUp              atomic.Bool
	heardAt             atomic.Pointer[time.Time]
	copyPace, copyBytes atomic.Uint32 // as bits, which sort as the floats do
}

// attend begins a session, which lasts until its link fails or the term ends.
func (l *leader) attend(link *rpc.Link, first *pb.Up, received time.Time) {
	ctx, stop := context.WithCancelCause(l.ctx)
	keepOpen := context.AfterFunc(ctx, link.Close)
	if err := l.inheritance.gather(first, func(up *pb.Up) error { return link.Receive(up) }); !keepOpen() || err != nil {
		stop(nil)
		return
	}
	id, a := l.serial.Add(1), &attendant{hello: first.Hello, stop: stop, outbox: outbox{link: link}}
	hail := &hail{hailer: &l.hailer, host: linkedHost{link, a.hello.ControlAddress}, domain: a.hello.Domain, falter: func() { l.falter(a, time.Now()) }}
	a.pulse = pulse{pace: l.pace, stop: stop, overdue: func(by time.Duration) {
		if l.noteOverdue(by); by > 0 {
			hail.begin(ctx, l.pace(), stop)
		}
	}}
	a.heardAt.Store(&received)
	link.Tell(l.era.member.Clock)
	a.heartbeat.Store(l.heartbeat())
	if refusal := l.admit(id, a, first, received); refusal != "" {
		_ = link.Send(&pb.Down{Refused: refusal})
		stop(nil)
		return
	}
	context.AfterFunc(ctx, func() {
		a.pulse.end()
		l.dismiss(id, a, errors.Is(context.Cause(ctx), errAgentEnded), link.Unacknowledged(timing.Glance))
		// This frees a Send to a frozen node. It leaves time for the last word to the others.
		time.AfterFunc(timing.Glance, link.Close)
		a.close(l.lastWord())
	})
	a.send()
	l.listen(ctx, id, a)
}

// lastWord returns what a node is told as its session ends, or nil.
func (l *leader) lastWord() *pb.Down {
	if l.ceded.Load() {
		return &pb.Down{Ceded: true}
	} else if heir := l.heir.Load(); heir != nil && l.ctx.Err() != nil {
		return &pb.Down{Redirect: heir.Address}
	}
	return nil
}

// listen leaves the link to take in each message as it comes.
func (l *leader) listen(ctx context.Context, id uint64, a *attendant) {
	a.link.Then(func() {
		up := &pb.Up{}
		if err := a.link.Receive(up); err == nil {
			l.hear(id, a, up)
			l.listen(ctx, id, a)
			return
		}
		a.hungUp.Store(true)
		if at, open := time.Now(), ctx.Err() == nil; died(ctx, a.hello.ControlAddress) {
			a.stop(errAgentEnded)
		} else if open {
			l.falter(a, at) // a node that lives has only lost patience, and has until the pulse stops to connect again
		}
	})
}

func (l *leader) falter(a *attendant, at time.Time) {
	l.queue(func(time.Time) { l.coordinator.Falter(a.hello.Name, at) }, false)
}

func (l *leader) hear(id uint64, a *attendant, up *pb.Up) {
	a.heardAt.Store(new(time.Now()))
	if up.Answer {
		a.copyPace.Store(math.Float32bits(up.CopyPace))
		a.copyBytes.Store(math.Float32bits(up.CopyBytes))
	}
	if up.Report != nil {
		// The step that follows the heartbeat takes in all the answers at once.
		l.queue(func(now time.Time) { l.coordinator.Report(id, up, now) }, !up.Answer || l.unanswered.Load() <= 0)
	}
	expected, late := a.pulse.heard()
	if late > 0 {
		l.era.member.leeway.raise(leewayFactor * l.congestion.note(a.hello.Domain, late))
	}
	if expected && l.unanswered.Add(-1) == 0 {
		signal(l.answered)
	}
}

// admit returns why the node may not join, if so. A name or a disk is refused while another process that has it is still heard from.
func (l *leader) admit(id uint64, a *attendant, first *pb.Up, received time.Time) (refusal string) {
	if own := l.era.member.Hello; a.hello.PlainWire != own.PlainWire {
		wire := map[bool]string{true: "plain", false: "encrypted"}
		return fmt.Sprintf("this agent has --wire %s and the leader, %s, has --wire %s; give all agents the same", wire[a.hello.PlainWire], own.Name, wire[own.PlainWire])
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if other := l.disks[a.hello.Disk]; a.hello.Disk != 0 && other != nil && other.hello.Name != a.hello.Name && !other.hungUp.Load() {
		return fmt.Sprintf("the running agent %s is using this agent's --dir, or a copy of it; give each a directory on its node's own disk, or --diskless", other.hello.Name)
	}
	if old := l.names[a.hello.Name]; old != nil && old.hello.Incarnation != a.hello.Incarnation && !old.hungUp.Load() {
		return fmt.Sprintf("another running agent is called %q; give each its own --name", a.hello.Name)
	} else if old != nil {
		old.stop(nil)
	}
	l.sessions[id], l.names[a.hello.Name], l.disks[a.hello.Disk] = a, a, a
	l.joined++
	l.postLocked(func(time.Time) { l.coordinator.Connect(id, first, received) })
	return ""
}

func (l *leader) dismiss(id uint64, a *attendant, ended, quiet bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.sessions, id)
	if l.disks[a.hello.Disk] == a {
		delete(l.disks, a.hello.Disk)
	}
	if l.names[a.hello.Name] == a {
		delete(l.names, a.hello.Name)
	}
	if ended || quiet {
		l.postLocked(func(now time.Time) { l.coordinator.Part(id, ended, now) })
	} else {
		l.postLocked(func(now time.Time) { l.coordinator.Stall(id, now) })
	}
}

// allHeardLocked returns a time at or after which each node that has a session has spoken.
func (l *leader) allHeardLocked() time.Time {
	oldest := time.Now()
	for _, a := range l.sessions {
		if at := *a.heardAt.Load(); at.Before(oldest) {
			oldest = at
		}
	}
	return oldest
}

// noteOverdue counts the nodes that owe an answer. While there are any, Raft and the lease must speak for the leader.
func (l *leader) noteOverdue(by time.Duration) {
	if by == 0 && l.overdue.Add(-1) == 0 || by == timing.Glance && l.overdue.Add(1) == 1 {
		signal(l.wake)
	}
}

func (l *leader) heartbeat() *pb.Down {
	pace := l.pace()
	return &pb.Down{Term: l.term.Number, HeartbeatMs: pace.Heartbeat.Milliseconds(), LagMs: pace.Lag.Milliseconds(), LeewayMs: pace.Leeway.Milliseconds()}
}

// sendHeartbeats is all that wakes an idle cluster. Every node hears one on the beat, and answers.
func (l *leader) sendHeartbeats() {
	var copyPace, copyBytes float32
	for count := time.Duration(1); ; count++ {
		pace := l.pace()
		select {
		case <-l.ctx.Done():
			return
		case <-l.era.member.Clock.After(pace.Heartbeat):
		}
		down := l.heartbeat()
		down.CopyPace, down.CopyBytes, down.WantsReport = copyPace, copyBytes, count%(pace.Report()/pace.Heartbeat) == 0
		select {
		case <-l.answered: // too late for the last heartbeat
		default:
		}
		l.unanswered.Store(1) // so that the first answers do not pass for all
		l.mu.Lock()
		for w := range l.watchers {
			signal(w.heartbeat)
		}
		l.mu.Unlock()
		goRound(l.inTurn(), func(a *attendant) {
			if a.pulse.expect(0) {
				l.unanswered.Add(1)
			}
			a.heartbeat.Store(down)
			a.send()
		})
		if l.unanswered.Add(-1) > 0 {
			cancel := tick.AfterFunc(pace.Lag/2, func() { signal(l.answered) })
			<-l.answered
			cancel()
		}
		l.unanswered.Store(0)
		l.queue(func(time.Time) { l.coordinator.Beat() }, !l.maySkipStep())
		copyPace = l.median(func(a *attendant) uint32 { return a.copyPace.Load() })
		copyBytes = l.median(func(a *attendant) uint32 { return a.copyBytes.Load() })
	}
}

// inTurn returns the sessions in a steady order, so that each node's heartbeats are evenly apart. The voters go first:
// they must miss a leader at the same moment, or another is elected than the one by which the nodes stand.
func (l *leader) inTurn() []*attendant {
	voters := l.term.Voters()
	l.mu.Lock()
	defer l.mu.Unlock()
	turns := make([]*attendant, 0, len(l.sessions))
	for _, v := range voters {
		if a := l.names[v.Name]; a != nil {
			turns = append(turns, a)
		}
	}
	first := turns
	for _, id := range slices.Sorted(maps.Keys(l.sessions)) {
		if a := l.sessions[id]; !slices.Contains(first, a) {
			turns = append(turns, a)
		}
	}
	return turns
}

// median returns the lower of two middle figures, and 0 until two nodes have one.
func (l *leader) median(bits func(*attendant) uint32) float32 {
	var figures []uint32
	l.mu.Lock()
	for _, a := range l.sessions {
		if figure := bits(a); figure != 0 {
			figures = append(figures, figure)
		}
	}
	l.mu.Unlock()
	if slices.Sort(figures); len(figures) < 2 {
		return 0
	}
	return math.Float32frombits(figures[(len(figures)-1)/2])
}
