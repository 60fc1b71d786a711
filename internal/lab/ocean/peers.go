package ocean

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
	"strconv"
	"time"

	"github.com/zeebo/xxh3"

	"halyard.example/kedge/client"
	"halyard.example/kedge/internal/base/errcode"
)

const (
	// meetTimeout is how long a rank waits for its neighbours to start, and it tries them every redialEvery.
	meetTimeout, redialEvery = time.Minute, 5 * time.Millisecond
	// maxMessage is one row of the widest grid.
	maxMessage = 8 * maxSide
)

// link is a connection to another rank. A message is its length and its bytes,
// and an empty one says that the sender has finished.
type link struct {
	rank  int
	conn  net.Conn
	inbox chan []byte
}

// peers are a rank's links. Halos go between south and north. Agreement goes
// along a binary tree with rank 0 at its root. A missing peer is nil.
type peers struct {
	south, north, parent *link
	children             []*link
}

// The relations of a rank to the lower one that it calls.
const (
	asNorth = iota
	asChild
)

// greeting opens a link. Run keeps a rank of an earlier launch out of this one.
type greeting struct {
	Run            uint64
	Rank, Relation uint32
}

// addressBook says where each rank of a run listens.
type addressBook struct {
	run   uint64
	size  int
	hosts []string
	port  int
}

func newAddressBook(run string, size int, hosts []string, port int) addressBook {
	return addressBook{xxh3.HashString(run), size, hosts, port}
}

func (b addressBook) of(rank int) (network, address string) {
	if len(b.hosts) == 0 {
		return "unix", fmt.Sprintf("@kedge-ocean-%x-%d", b.run, rank)
	}
	return "tcp", net.JoinHostPort(b.hosts[rank*len(b.hosts)/b.size], strconv.Itoa(b.port+rank))
}

// meet connects a rank to its peers. lost is called if one later goes away unannounced.
func meet(ctx context.Context, book addressBook, rank int, lost func(error)) (*peers, error) {
	ctx, cancel := context.WithTimeout(ctx, meetTimeout)
	defer cancel()
	listener, err := net.Listen(book.of(rank))
	if err != nil {
		return nil, fmt.Errorf("rank %d cannot listen for its neighbours: %w; give each launch its own KEDGE_RUN or --port", rank, err)
	}
	defer listener.Close()
	context.AfterFunc(ctx, func() { listener.Close() })

	p := &peers{}
	if rank > 0 {
		if p.south, err = call(ctx, book, rank-1, greeting{book.run, uint32(rank), asNorth}); err != nil {
			return nil, err
		}
		if p.parent, err = call(ctx, book, (rank-1)/2, greeting{book.run, uint32(rank), asChild}); err != nil {
			return nil, err
		}
	}
	children := min(2, max(0, book.size-2*rank-1))
	for len(p.children) < children || (p.north == nil && rank < book.size-1) {
		conn, err := listener.Accept()
		if err != nil {
			return nil, notMet(rank, err)
		}
		var hello greeting
		hangUp := context.AfterFunc(ctx, func() { conn.Close() })
		if err := binary.Read(conn, binary.LittleEndian, &hello); !hangUp() || err != nil || hello.Run != book.run {
			conn.Close()
		} else if l := (&link{rank: int(hello.Rank), conn: conn}); hello.Relation == asNorth {
			p.north = l
		} else {
			p.children = append(p.children, l)
		}
	}
	for _, l := range p.links() {
		l.inbox = make(chan []byte, 4)
		go l.listen(lost)
	}
	return p, nil
}

func notMet(rank int, err error) error {
	return errcode.New(errcode.Timeout, "rank %d did not meet its neighbours: %w; start every rank, and give --hosts if they are on several machines", rank, err)
}

func call(ctx context.Context, book addressBook, rank int, hello greeting) (*link, error) {
	network, address := book.of(rank)
	for {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		if err == nil {
			return &link{rank: rank, conn: conn}, binary.Write(conn, binary.LittleEndian, hello)
		}
		select {
		case <-ctx.Done():
			return nil, notMet(int(hello.Rank), err)
		case <-time.After(redialEvery):
		}
	}
}

func (p *peers) links() []*link {
	return slices.DeleteFunc(append([]*link{p.south, p.north, p.parent}, p.children...), func(l *link) bool { return l == nil })
}

// listen reads all the time, so that a death is noticed even while the rank is in a long call.
func (l *link) listen(lost func(error)) {
	defer close(l.inbox)
	for {
		var length [4]byte
		_, err := io.ReadFull(l.conn, length[:])
		message := make([]byte, min(maxMessage, binary.LittleEndian.Uint32(length[:])))
		if err == nil {
			_, err = io.ReadFull(l.conn, message)
		}
		if err != nil {
			lost(l.gone())
		}
		if err != nil || len(message) == 0 {
			return
		}
		l.inbox <- message
	}
}

func (l *link) gone() error { return fmt.Errorf("neighbour rank %d has gone", l.rank) }

func (l *link) send(message []byte) error {
	buffers := net.Buffers{binary.LittleEndian.AppendUint32(nil, uint32(len(message))), message}
	if _, err := buffers.WriteTo(l.conn); err != nil {
		return l.gone()
	}
	return nil
}

func (l *link) receive(into []byte) error {
	message, ok := <-l.inbox
	if !ok {
		return l.gone()
	}
	if len(message) != len(into) {
		return errcode.New(errcode.Invalid, "rank %d sent %d bytes where %d were due; give every rank the same flags", l.rank, len(message), len(into))
	}
	copy(into, message)
	return nil
}

// leave tells the peers that this rank has finished. One that finished first cannot be told.
func (p *peers) leave() {
	for _, l := range p.links() {
		_ = l.send(nil)
	}
}

// shift sends a row one way, and takes the halo from the other.
func shift(to, from *link, row, halo []float64) error {
	if to != nil {
		if err := to.send(client.Bytes(row)); err != nil {
			return err
		}
	}
	if from == nil {
		return nil
	}
	return from.receive(client.Bytes(halo))
}

// broadcast returns rank 0's value.
func (p *peers) broadcast(value uint64) (uint64, error) {
	if p.parent != nil {
		if err := p.parent.receive(client.Value(&value)); err != nil {
			return 0, err
		}
	}
	for _, child := range p.children {
		if err := child.send(client.Value(&value)); err != nil {
			return 0, err
		}
	}
	return value, nil
}

// reduce combines all ranks' values. Only rank 0 gets the result.
func (p *peers) reduce(value uint64, combine func(a, b uint64) uint64) (uint64, error) {
	for _, child := range p.children {
		var theirs uint64
		if err := child.receive(client.Value(&theirs)); err != nil {
			return 0, err
		}
		value = combine(value, theirs)
	}
	if p.parent == nil {
		return value, nil
	}
	return value, p.parent.send(client.Value(&value))
}

func sum(a, b uint64) uint64     { return a + b }
func largest(a, b uint64) uint64 { return max(a, b) }
