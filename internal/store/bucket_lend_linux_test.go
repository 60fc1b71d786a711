package store

import (
	"context"
	"io"
	"net"
	"net/http/httptrace"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAServerThatMayIgnoreSumsNeverSeesReusedMemory(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	conn, err := dial(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	defer conn.Close()
	server, err := listener.Accept()
	require.NoError(t, err)
	defer server.Close()

	sink := newPartSink(t.Context(), 0, func(ctx context.Context, p *part) error {
		return p.try(ctx, false, func(ctx context.Context, body io.Reader) error {
			httptrace.ContextClientTrace(ctx).GotConn(httptrace.GotConnInfo{Conn: conn})
			_, err := io.Copy(conn, io.LimitReader(body, p.length))
			return err
		})
	})
	sink.tended = true
	memory := []byte("bytes")
	sink.Add(memory, 0)
	sink.End(5)
	require.NoError(t, sink.await(func(p Progress) bool { return p.Freed == 5 }))
	copy(memory, "other")
	got := make([]byte, 5)
	_, err = io.ReadFull(server, got)
	require.NoError(t, err)
	require.Equal(t, "bytes", string(got))
}
