package cluster

import (
	"context"
	"slices"

	"halyard.example/kedge/internal/base/tick"
	"halyard.example/kedge/internal/control/fitness"
	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/format/pb"
)

// commit resigns if the entries take long while several of this node's own paths lose packets. Such a leader can neither
// log that it is sick nor hand over, and yet enough of its words get through to keep the voters from deposing it.
func (l *leader) commit(entries []*pb.Entry) error {
	waiting, done := context.WithCancel(l.ctx)
	defer done()
	pace, sick := l.pace(), l.coordinator.SickPeers()
	afflicted := func() bool {
		paths := slices.Clone(l.era.member.node.Report().Paths)
		return fitness.Afflicted(slices.DeleteFunc(paths, func(p *pb.Path) bool { return slices.Contains(sick, p.From) }))
	}
	defer tick.AfterFunc(2*pace.Heartbeat, func() {
		for waiting.Err() == nil && !afflicted() {
			rpc.Sleep(waiting, pace.Heartbeat/2)
		}
		if waiting.Err() == nil {
			l.resign()
		}
	})()
	return l.term.Commit(marshal(&pb.Batch{Entries: entries}))
}

func (l *leader) resign() {
	l.era.member.Log.Warn("giving up the lead, as this node's network is sick")
	l.term.Resign()
}
