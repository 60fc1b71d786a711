package transfer

import (
	"crypto/tls"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/node/sched"
)

var quiet = slog.New(slog.DiscardHandler)

func listener(t *testing.T) net.Listener {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { l.Close() })
	return l
}

func serveAs(t *testing.T, l net.Listener, config *tls.Config, peer string) {
	go Encrypted.Serve(t.Context(), l, Named(config, peer), holder{}, sched.New(), time.Minute)
}

// Each listener stands for one of a peer's networks.
func TestAPeerIsReachedOnItsBestAddressThatWorks(t *testing.T) {
	t.Parallel()
	config := credentials(t)
	silent, closed, stranger, plain, fast, slow := listener(t), listener(t), listener(t), listener(t), listener(t), listener(t)
	var addresses []string
	for _, l := range []net.Listener{silent, closed, stranger, plain, fast, slow} {
		addresses = append(addresses, l.Addr().String())
	}
	peer := Join(addresses)
	closed.Close()
	serveAs(t, stranger, config, "10.0.0.1:1,other:1")
	serveAs(t, plain, config, "other:1")
	serveAs(t, fast, config, peer)
	serveAs(t, slow, config, peer)

	c := NewClient(config, quiet)
	defer c.Close()
	settlesOn := func(want net.Listener) {
		require.Eventually(t, func() bool {
			c.Close()
			conn, err := c.start(t.Context(), peer, request{frame: frame{Kind: opIndex}})
			if err != nil {
				return false
			}
			defer conn.close()
			return conn.to.address == want.Addr().String()
		}, time.Minute, 10*time.Millisecond)
	}
	settlesOn(fast)
	fast.Close()
	settlesOn(slow)
	slow.Close()
	c.forget(peer)
	_, err := c.Index(t.Context(), peer, 1)
	require.ErrorContains(t, err, slow.Addr().String())
}
