package cluster

import (
	"context"
	"time"

	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/format/pb"
)

// watcher is a command that waits for the leader, and so must hear that it lives.
type watcher struct{ heartbeat, changed chan struct{} }

func (l *leader) watch() (w *watcher, stop func()) {
	w = &watcher{heartbeat: make(chan struct{}, 1), changed: make(chan struct{}, 1)}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.watchers[w] = true
	return w, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		delete(l.watchers, w)
	}
}

// inform tells a watcher of each change, in place of its polling, and at each heartbeat that the leader lives.
func (l *leader) inform(link *rpc.Link) {
	w, stop := l.watch()
	defer stop()
	link.Tell(l.era.member.Clock)
	go func() {
		for link.Receive(&pb.News{}) == nil { // its answers serve only its clock
		}
	}()
	for changed := true; link.Send(&pb.News{Changed: changed, HeartbeatMs: l.pace().Heartbeat.Milliseconds()}) == nil; {
		select {
		case <-l.ctx.Done():
			return
		case <-w.heartbeat:
			changed = false
		case <-w.changed:
			changed = true
		}
	}
}

// takeCommands answers a link's commands, one at a time, until it or the term ends. To close the link cancels a command.
func (l *leader) takeCommands(link *rpc.Link) {
	ctx, cancel := context.WithCancel(l.ctx)
	defer cancel()
	commands := make(chan *pb.Command)
	go func() {
		defer cancel()
		for command := new(pb.Command); link.Receive(command) == nil; command = new(pb.Command) {
			select {
			case commands <- command:
			case <-ctx.Done():
			}
		}
	}()
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case command := <-commands:
			// Clients find the leader with an empty command.
			answer := &pb.Answer{}
			if command.Verb != pb.Command_VERB_UNSPECIFIED {
				answer = l.do(ctx, link, command)
			}
			if answer == nil || link.Send(&pb.News{Answer: answer}) != nil {
				return
			}
		}
	}
}

// do runs an operator's command, and returns nil if ctx ends first. Meanwhile the link gets the heartbeats.
func (l *leader) do(ctx context.Context, link *rpc.Link, command *pb.Command) *pb.Answer {
	w, stop := l.watch()
	defer stop()
	id, answer := l.serial.Add(1), make(chan *pb.Answer, 1)
	l.mu.Lock()
	l.requests[id] = answer
	allHeard := l.allHeardLocked()
	l.postLocked(func(time.Time) { l.coordinator.Command(id, command) })
	l.mu.Unlock()
	defer func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		delete(l.requests, id)
		l.postLocked(func(time.Time) { l.coordinator.Cancel(id) })
	}()
	for link.Send(&pb.News{HeartbeatMs: l.pace().Heartbeat.Milliseconds()}) == nil {
		select {
		case a := <-answer:
			if a.GetStatus() != nil {
				a.Status.UnheardMs = time.Since(allHeard).Milliseconds()
			}
			return a
		case <-ctx.Done():
			return nil
		case <-w.heartbeat:
		}
	}
	return nil
}
