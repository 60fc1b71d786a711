package swarm

import (
	"context"
	"net"
)

// deaf is a listener that nothing can reach, and that takes no descriptor.
type deaf struct {
	open  context.Context
	close context.CancelFunc
}

func newDeaf() deaf {
	open, cancel := context.WithCancel(context.Background())
	return deaf{open, cancel}
}

func (d deaf) Accept() (net.Conn, error) {
	<-d.open.Done()
	return nil, net.ErrClosed
}

func (d deaf) Close() error {
	d.close()
	return nil
}

func (deaf) Addr() net.Addr { return &net.UnixAddr{Name: "deaf"} }
