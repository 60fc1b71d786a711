package rpc

import (
	"bytes"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/base/mtls"
	"halyard.example/kedge/internal/format/pb"
)

func newConfig(t *testing.T) *tls.Config {
	_, key, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	cert, err := mtls.Certificate(key)
	require.NoError(t, err)
	return mtls.Config(cert)
}

func TestALinkCarriesMessagesOfAnyAllowedSizeAndOnlyForItsOwn(t *testing.T) {
	config := newConfig(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	echo := func(kind Kind, link *Link) {
		for up := new(pb.Up); link.Receive(up) == nil; {
			_ = link.Send(&pb.Down{Redirect: up.Failed, Refused: string(kind)})
		}
	}
	go func() { _ = Serve(t.Context(), listener, config, echo) }()

	_, err = Open(t.Context(), listener.Addr().String(), newConfig(t), Session)
	require.ErrorIs(t, err, mtls.ErrStranger)

	link, err := Open(t.Context(), listener.Addr().String(), config, Session)
	require.NoError(t, err)
	defer link.Close()
	down := &pb.Down{}
	for _, size := range []int{0, 10, 32 << 20, 10} {
		text := strings.Repeat("x", size)
		require.NoError(t, link.Send(&pb.Up{Failed: text}))
		require.NoError(t, link.Receive(down))
		require.True(t, down.Redirect == text && down.Refused == string(Session), size)
	}
	_, err = link.secure.Write(bytes.Repeat([]byte{0xff}, headerSize))
	require.NoError(t, err)
	require.Error(t, link.Receive(down), "the other end hangs up on such a length")
}

// A new agent's data port may get the number of the last leader's control port.
func TestADataPortIsNotTakenForAnotherRelease(t *testing.T) {
	for _, offered := range [][]string{nil, {string(Replaced)}} {
		config := newConfig(t)
		theirs := config.Clone()
		theirs.NextProtos = offered
		listener, err := tls.Listen("tcp", "127.0.0.1:0", theirs)
		require.NoError(t, err)
		t.Cleanup(func() { listener.Close() })
		go func() {
			if conn, err := listener.Accept(); err == nil {
				_, _ = conn.Read(make([]byte, 1))
				conn.Close()
			}
		}()

		_, err = Open(t.Context(), listener.Addr().String(), config, Session)
		require.Error(t, err)
		require.Equal(t, offered != nil, errors.Is(err, ErrOtherRelease), err)
	}
}

func serveAndOpen(t *testing.T, serve func(*Link)) *Link {
	config := newConfig(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = Serve(t.Context(), listener, config, func(_ Kind, link *Link) { serve(link) }) }()
	link, err := Open(t.Context(), listener.Addr().String(), config, Session)
	require.NoError(t, err)
	t.Cleanup(link.Close)
	return link
}

func TestALinkThatWaitsBetweenMessagesMissesNoneHoweverTheyAreCut(t *testing.T) {
	ended := make(chan error, 1)
	var echo func(*Link)
	echo = func(link *Link) {
		link.Then(func() {
			up := &pb.Up{}
			if err := link.Receive(up); err != nil {
				ended <- err
				return
			}
			_ = link.Send(&pb.Down{Redirect: up.Failed})
			echo(link)
		})
	}
	link, texts := serveAndOpen(t, echo), []string{"one", "", "three"}
	for cut := range 150 {
		link.raw.spilled = []byte{0} // so that the link holds back what it is offered
		for _, text := range texts {
			link.Offer(&pb.Up{Failed: text})
		}
		wire := link.raw.spilled[1:]
		for _, link.raw.spilled = range [][]byte{wire[:cut], wire[cut:]} {
			link.Flush()
		}
		for _, text := range texts {
			down := &pb.Down{}
			require.NoError(t, link.Receive(down))
			require.Equal(t, text, down.Redirect)
		}
	}
	link.Close()
	require.Error(t, <-ended)
}

func TestAnOfferDoesNotWaitForAPeerThatDoesNotRead(t *testing.T) {
	text, taken := strings.Repeat("0123456789", 8<<20), make(chan bool)
	link := serveAndOpen(t, func(link *Link) {
		taken <- link.Offer(&pb.Down{Redirect: text})
		link.Flush()
	})
	require.False(t, <-taken)
	down := &pb.Down{}
	require.NoError(t, link.Receive(down))
	require.Zero(t, strings.Compare(text, down.Redirect))
}
