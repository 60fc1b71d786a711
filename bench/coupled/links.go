package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
	"strconv"
	"time"
)

const (
	// fanOut is how many children a node has in the tree through which barriers go.
	fanOut = 8
	// joinLimit is how much later than the others a host may start.
	joinLimit = 2 * time.Minute
)

// node is one node's part of the benchmark. All nodes go through the same steps.
type node struct {
	*options
	index int
	tree  []*net.TCPConn // to each child, and then to the parent
	// The floor's copies go round the nodes, on a connection for each rank of the first node.
	toNext, fromLast []*net.TCPConn
	toStore          []*net.TCPConn // one, on the first node, if the store has its own machine
}

func (n *node) children() int { return min(fanOut, max(0, n.allNodes()-1-n.index*fanOut)) }

// address returns where a node has its links; its agent has the next two ports.
func (o *options) address(node int) (host string, port int) {
	return o.hosts[node/o.nodes], o.port + 1 + 3*(node%o.nodes)
}

func hostPort(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }

// join connects a node to its neighbours. A connection's first byte says whether it is of the tree.
func join(ctx context.Context, o *options, index int) (*node, error) {
	n := &node{options: o, index: index}
	_, port := o.address(index)
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{Port: port})
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	joining, cancel := context.WithTimeout(ctx, joinLimit)
	defer cancel()
	context.AfterFunc(joining, func() { listener.Close() })

	var parent []*net.TCPConn
	if index > 0 {
		if parent, err = n.dial(joining, hostPort(n.address((index-1)/fanOut)), 1, true); err != nil {
			return nil, err
		}
	}
	if n.toNext, err = n.dial(joining, hostPort(n.address((index+1)%o.allNodes())), o.ranksBefore(1), false); err != nil {
		return nil, err
	}
	if index == 0 && o.storeHost != "" {
		if n.toStore, err = n.dial(joining, hostPort(o.storeHost, o.port+1), 1, false); err != nil {
			return nil, err
		}
	}
	for range n.children() + len(n.toNext) {
		var ofTree bool
		conn, err := listener.AcceptTCP()
		if err == nil {
			err = binary.Read(conn, binary.BigEndian, &ofTree)
		}
		switch {
		case err != nil:
			return nil, fmt.Errorf("node %d waited for its neighbours: %w", index, err)
		case ofTree:
			n.tree = append(n.tree, conn)
		default:
			n.fromLast = append(n.fromLast, conn)
		}
	}
	n.tree = append(n.tree, parent...)
	context.AfterFunc(ctx, n.close)
	return n, nil
}

func (n *node) dial(ctx context.Context, to string, count int, ofTree bool) (conns []*net.TCPConn, err error) {
	for len(conns) < count {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", to)
		if err == nil {
			conns, err = append(conns, conn.(*net.TCPConn)), binary.Write(conn, binary.BigEndian, ofTree)
		}
		if err != nil && ctx.Err() != nil {
			return nil, fmt.Errorf("node %d cannot reach %s: %w", n.index, to, err)
		} else if err != nil {
			time.Sleep(50 * time.Millisecond)
		}
	}
	return conns, nil
}

// close also ends the waits of the ranks, which share the connections.
func (n *node) close() {
	for _, conn := range slices.Concat(n.tree, n.toNext, n.fromLast, n.toStore) {
		_, _ = conn.CloseWrite(), conn.CloseRead()
		conn.Close()
	}
}

// sum waits for all nodes, and returns the sum of their values.
func (n *node) sum(value float64) (float64, error) {
	var err error
	hear := func(conn io.Reader) (heard float64) {
		if err == nil {
			err = binary.Read(conn, binary.BigEndian, &heard)
		}
		return heard
	}
	tell := func(conn io.Writer) {
		if err == nil {
			err = binary.Write(conn, binary.BigEndian, value)
		}
	}
	children := n.tree[:n.children()]
	for _, child := range children {
		value += hear(child)
	}
	for _, parent := range n.tree[len(children):] {
		tell(parent)
		value = hear(parent)
	}
	for _, child := range children {
		tell(child)
	}
	if err != nil {
		return 0, fmt.Errorf("another node has gone: %w", err)
	}
	return value, nil
}

func (n *node) meet() error {
	_, err := n.sum(0)
	return err
}
