package cluster

import (
	"context"
	"sync"
	"time"

	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/format/pb"
)

const (
	postQueue = 256
	// A link outlasts the time between checkpoints, each of which would otherwise pay for a handshake.
	postIdle = time.Hour
)

// post carries one seat's Raft messages. Raft sends again what is lost.
type post struct {
	ctx    context.Context
	member *member
	epoch  uint64
	clock  *epochClock
	from   *pb.Voter

	mu     sync.Mutex
	queues map[uint64]chan []byte
}

func (p *post) send(to *pb.Voter, message []byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	queue := p.queues[to.Id]
	if queue == nil {
		queue = make(chan []byte, postQueue)
		p.queues[to.Id] = queue
		go p.deliver(to, queue)
	}
	select {
	case queue <- message:
	default:
	}
}

// deliver serves one queue until its link fails or is long idle. The next
// message then starts on a new connection, free of the old one's back-off.
func (p *post) deliver(to *pb.Voter, queue chan []byte) {
	defer func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		delete(p.queues, to.Id)
	}()
	ctx, cancel := context.WithCancel(p.ctx)
	defer cancel()
	limit := p.member.pace().Undelivered()
	stuck := time.AfterFunc(limit, cancel)
	defer stuck.Stop()
	link, err := rpc.Open(ctx, to.Address, p.member.TLS, rpc.Raft)
	if err != nil {
		return
	}
	defer link.CloseWith(ctx)()
	go func() {
		_ = link.Receive(&pb.RaftPacket{}) // nothing comes back but the end of the link
		cancel()
	}()
	for err = link.Bound(limit); err == nil; {
		stuck.Reset(postIdle)
		select {
		case <-ctx.Done():
			return
		case message := <-queue:
			packet := &pb.RaftPacket{Epoch: p.epoch, From: p.from, To: to, Messages: [][]byte{message}, UnixMs: p.clock.read(time.Now())}
			for len(queue) > 0 && len(packet.Messages) < postQueue {
				packet.Messages = append(packet.Messages, <-queue)
			}
			err = link.Send(packet)
		}
	}
}
