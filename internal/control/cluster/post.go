package cluster

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc"

	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/format/pb"
)

const (
	postQueue   = 256
	postTimeout = 3 * time.Second
	postIdle    = 10 * time.Second
)

// post carries one seat's Raft messages. Raft sends again what is lost.
type post struct {
	ctx    context.Context
	member *member
	epoch  uint64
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

// deliver serves one queue until a call fails or nothing is left to say. The next
// message then starts on a new connection, free of the old one's back-off.
func (p *post) deliver(to *pb.Voter, queue chan []byte) {
	defer func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		delete(p.queues, to.Id)
	}()
	conn, err := rpc.Dial(to.Address, p.member.TLS)
	if err != nil {
		return
	}
	defer conn.Close()
	for err == nil {
		select {
		case <-p.ctx.Done():
			return
		case <-time.After(postIdle):
			return
		case message := <-queue:
			packet := &pb.RaftPacket{Epoch: p.epoch, From: p.from, To: to, Messages: [][]byte{message}}
			for len(queue) > 0 && len(packet.Messages) < postQueue {
				packet.Messages = append(packet.Messages, <-queue)
			}
			err = p.call(conn, packet)
		}
	}
}

func (p *post) call(conn *grpc.ClientConn, packet *pb.RaftPacket) error {
	ctx, cancel := context.WithTimeout(p.ctx, postTimeout+p.member.leeway.get()/2)
	defer cancel()
	_, err := rpc.NewClusterClient(conn).Raft(ctx, packet)
	return err
}
