package main

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"syscall"
)

// storeOrder is what the first node asks of the store's own machine. Orders start and end a store by turns.
type storeOrder struct {
	Build uint32
	Rate  float64
}

func (o *options) storeAddress() string {
	if o.storeHost == "" {
		return hostPort(o.hosts[0], o.port)
	}
	return hostPort(o.storeHost, o.port)
}

// startStore serves an empty store on this machine.
func (o *options) startStore(ctx context.Context, order storeOrder) (stop func() error, err error) {
	dir := filepath.Join(o.dir, "store")
	cmd := command(ctx, nil, []string{secretVariable + "=" + secret}, o.kedgeProgram(int(order.Build)),
		"store", "serve", "--dir", dir, "--listen", hostPort("", o.port), "--rate", fmt.Sprintf("%.0fB/s", order.Rate), "--knee", "0")
	cmd.Stderr = os.Stderr
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	return func() error {
		_, _ = cmd.Process.Kill(), cmd.Wait()
		defer syscall.Sync()
		return os.RemoveAll(dir)
	}, nil
}

// newStore gives the first node an empty store, wherever that is served.
func (n *node) newStore(ctx context.Context, build int) (stop func() error, err error) {
	order := storeOrder{uint32(build), n.storeRate()}
	if n.toStore == nil {
		return n.startStore(ctx, order)
	}
	ask := func(order storeOrder) error {
		if err := binary.Write(n.toStore[0], binary.BigEndian, order); err != nil {
			return err
		}
		return binary.Read(n.toStore[0], binary.BigEndian, new(bool))
	}
	return func() error { return ask(storeOrder{}) }, ask(order)
}

// serveStores is the part of the store's own machine. It ends with the first node.
func (o *options) serveStores(ctx context.Context) error {
	listener, err := net.Listen("tcp", hostPort("", o.port+1))
	if err != nil {
		return err
	}
	defer listener.Close()
	context.AfterFunc(ctx, func() { listener.Close() })
	conn, err := listener.Accept()
	if err != nil {
		return err
	}
	defer conn.Close()
	context.AfterFunc(ctx, func() { conn.Close() })
	var stop func() error
	for err = binary.Read(conn, binary.BigEndian, new(bool)); err == nil; {
		var order storeOrder
		switch err = binary.Read(conn, binary.BigEndian, &order); {
		case err != nil:
		case int(order.Build) >= len(o.prefixes):
			err = errors.New("the first host has more builds in --kedge than this one")
		case stop != nil:
			err, stop = stop(), nil
		default:
			stop, err = o.startStore(ctx, order)
		}
		if err == nil {
			err = binary.Write(conn, binary.BigEndian, true)
		}
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	if stop != nil {
		err = errors.Join(err, stop())
	}
	return err
}
