package cluster

import (
	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/format/pb"
)

// watcher is a command that waits for the status to change, in place of polling.
type watcher struct{ beat, changed chan struct{} }

// inform tells a watcher of each change, and at each heartbeat that the leader lives.
func (l *leader) inform(link *rpc.Link) {
	w := &watcher{beat: make(chan struct{}, 1), changed: make(chan struct{}, 1)}
	l.mu.Lock()
	l.watchers[w] = true
	l.mu.Unlock()
	defer func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		delete(l.watchers, w)
	}()
	for changed := true; link.Send(&pb.News{Changed: changed, HeartbeatMs: l.pace().Beat.Milliseconds()}) == nil; {
		select {
		case <-l.ctx.Done():
			return
		case <-w.beat:
			changed = false
		case <-w.changed:
			changed = true
		}
	}
}
