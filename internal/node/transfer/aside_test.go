package transfer

import (
	"io"
	"net"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func socketAside(t *testing.T) (*timed, net.Conn) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	peer, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { peer.Close() })
	conn, err := listener.Accept()
	require.NoError(t, err)
	socket, err := newTimed(conn.(*net.TCPConn))
	require.NoError(t, err)
	socket.patience = 0
	socket.setAside()
	require.ErrorIs(t, conn.Close(), net.ErrClosed, "Go has let go of it")
	return socket, peer
}

func TestASocketThatWasSetAsideGoesOnBothWays(t *testing.T) {
	socket, peer := socketAside(t)
	defer socket.Close()
	got := make([]byte, 3)
	for range 3 {
		_, err := peer.Write([]byte("out"))
		require.NoError(t, err)
		_, err = io.ReadFull(socket, got)
		require.NoError(t, err)
		require.Equal(t, "out", string(got))
		socket.setAside()
		_, err = socket.Write([]byte("ack"))
		require.NoError(t, err)
		_, err = io.ReadFull(peer, got)
		require.NoError(t, err)
		require.Equal(t, "ack", string(got))
		socket.setAside()
	}
}

func TestASocketThatIsAsideCanBeClosed(t *testing.T) {
	socket, peer := socketAside(t)
	require.NoError(t, socket.Close())
	_, err := peer.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
	socket.setAside()
	_, err = socket.readNow(make([]byte, 1))
	require.ErrorIs(t, err, net.ErrClosed)
	_, err = socket.Write([]byte{0})
	require.ErrorIs(t, err, net.ErrClosed)
}

func TestASocketThatIsAsideCanBeAborted(t *testing.T) {
	socket, peer := socketAside(t)
	(&conn{socket: socket}).abort()
	_, err := peer.Read(make([]byte, 1))
	require.ErrorIs(t, err, syscall.ECONNRESET)
}
