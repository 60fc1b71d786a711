// Package barrier lets the ranks of a test job wait for each other across machines,
// with no launcher. They form a tree of TCP connections. As under MPI, the loss of
// one rank ends the barriers of all.
package barrier

import (
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
)

const (
	fanOut = 8
	redial = 100 * time.Millisecond
)

// Barrier is one rank's place in the tree.
type Barrier struct {
	children []net.Conn
	parent   []net.Conn // none at rank 0
}

// Join connects a rank to its neighbours, which may start later. It closes the
// listener, which is on addresses[rank]. Ranks of another run are not let in.
func Join(ctx context.Context, listener net.Listener, run string, rank int, addresses []string) (*Barrier, error) {
	defer listener.Close()
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	b, token := &Barrier{}, xxh3.HashString(run)
	for len(b.children) < min(fanOut, len(addresses)-1-rank*fanOut) {
		conn, err := listener.Accept()
		if err != nil {
			b.Close()
			return nil, fmt.Errorf("waiting for the ranks from %d to join the barrier: %w", rank*fanOut+1, err)
		}
		if greet(ctx, conn, token) {
			b.children = append(b.children, conn)
		}
	}
	for parent := (rank - 1) / fanOut; rank > 0 && b.parent == nil; {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addresses[parent])
		switch {
		case err == nil && greet(ctx, conn, token):
			b.parent = []net.Conn{conn}
		case ctx.Err() != nil:
			b.Close()
			return nil, fmt.Errorf("rank %d, at %s, has not joined the barrier: %w", parent, addresses[parent], ctx.Err())
		default:
			time.Sleep(redial)
		}
	}
	return b, nil
}

// greet closes the connection unless both ends have the same token.
func greet(ctx context.Context, conn net.Conn, token uint64) bool {
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	var theirs uint64
	if binary.Write(conn, binary.BigEndian, token) == nil && binary.Read(conn, binary.BigEndian, &theirs) == nil && theirs == token {
		return true
	}
	conn.Close()
	return false
}

// Any waits for all ranks, and says whether any of them passed true.
func (b *Barrier) Any(flag bool) (bool, error) {
	var err error
	hear := func(conns []net.Conn) {
		for i := 0; err == nil && i < len(conns); i++ {
			var heard bool
			err = binary.Read(conns[i], binary.BigEndian, &heard)
			flag = flag || heard
		}
	}
	tell := func(conns []net.Conn) {
		for i := 0; err == nil && i < len(conns); i++ {
			err = binary.Write(conns[i], binary.BigEndian, flag)
		}
	}
	hear(b.children)
	tell(b.parent)
	hear(b.parent)
	tell(b.children)
	if err != nil {
		b.Close()
		return false, fmt.Errorf("another rank has left the barrier: %w", err)
	}
	return flag, nil
}

// Close leaves the tree.
func (b *Barrier) Close() {
	for _, conn := range slices.Concat(b.children, b.parent) {
		conn.Close()
	}
}
