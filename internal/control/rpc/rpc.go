// Package rpc carries messages to and from agents' control ports.
package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"time"

	"halyard.example/kedge/internal/base/mtls"
)

const (
	// handshakeTimeout is long, since thousands of nodes may connect at once.
	handshakeTimeout = 30 * time.Second
	// acceptPause lets descriptors come free after a failed accept.
	acceptPause = 100 * time.Millisecond
)

// Serve accepts links from holders of the same credentials and ServerName, and calls serve for each in a
// goroutine of its own. A link is closed when serve returns, unless that has called Then. When ctx ends, so are all links and the listener.
func Serve(ctx context.Context, listener net.Listener, config *tls.Config, serve func(Kind, *Link)) error {
	defer listener.Close()
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	config = config.Clone()
	// The first that the other end offers is taken, and every end offers Replaced.
	config.NextProtos = []string{string(Session), string(Raft), string(News), string(Commands), string(Renewal), string(Usher), string(OldSession), string(OldCommands), string(Replaced)}
	for doorway := mtls.NewDoorway(); ; {
		raw, err := listener.Accept()
		if ctx.Err() != nil && err != nil {
			return nil
		} else if errors.Is(err, net.ErrClosed) {
			return err
		} else if err != nil {
			Sleep(ctx, acceptPause)
			continue
		}
		leave := doorway.Enter(ctx, raw)
		go func() {
			handshake, cancel := context.WithTimeout(ctx, handshakeTimeout)
			link, err := newLink(handshake, raw, config, tls.Server)
			leave()
			if cancel(); err != nil {
				return
			}
			link.serve(func() {
				if state := link.secure.ConnectionState(); state.ServerName == config.ServerName {
					serve(Kind(state.NegotiatedProtocol), link)
				}
			}, link.CloseWith(ctx))
		}()
	}
}

// Sleep waits between tries, and reports false if ctx ended first.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}
