package mtls

import (
	"context"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAPeerThatLeavesItsTurnUnusedMakesWay(t *testing.T) {
	for name, c := range map[string]struct{ sent, read int }{"silent": {0, 0}, "stops short": {1, 1}, "not yet heard": {2, 1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
			defer listener.Close()
			peer, err := net.Dial("tcp", listener.Addr().String())
			require.NoError(t, err)
			defer peer.Close()
			conn, err := listener.Accept()
			require.NoError(t, err)
			defer conn.Close()
			_, err = peer.Write(make([]byte, c.sent))
			require.NoError(t, err)
			_, err = io.ReadFull(conn, make([]byte, c.read))
			require.NoError(t, err)

			d := &Doorway{places: make(chan struct{}, 1)}
			defer d.Enter(t.Context(), conn)()
			require.Eventually(t, func() bool { idle, _ := sinceSent(conn); return idle > idleAfter }, time.Minute, sweepEvery)
			ctx, cancel := context.WithTimeout(t.Context(), idleAfter+time.Second)
			defer cancel()
			d.Enter(ctx, peer)
			require.Equal(t, c.sent == c.read, conn.SetDeadline(time.Time{}) != nil, "whether it was closed")
		})
	}
}
