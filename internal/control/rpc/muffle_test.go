package rpc

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/format/pb"
)

func TestAMuffledLinkWakesForItsEndButNotForAWord(t *testing.T) {
	config := newConfig(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	echoOnce := func(_ Kind, link *Link) {
		if link.Receive(&pb.Up{}) == nil && link.Send(&pb.Down{Term: 7}) == nil {
			_ = link.Receive(&pb.Up{})
		}
	}
	go func() { _ = Serve(t.Context(), listener, config, echoOnce) }()
	link, err := Open(t.Context(), listener.Addr().String(), config, Session)
	require.NoError(t, err)
	defer link.Close()
	look := func() (waiting int, wakes bool) {
		require.NoError(t, link.raw.raw.Control(func(fd uintptr) {
			waiting, _ = unix.IoctlGetInt(int(fd), unix.SIOCINQ)
			ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
			wakes = ready > 0
		}))
		return waiting, wakes
	}

	link.Muffle(true)
	require.NoError(t, link.Send(&pb.Up{}))
	waiting, wakes := look()
	for ; waiting == 0; waiting, wakes = look() {
		time.Sleep(time.Millisecond)
	}
	require.False(t, wakes)
	link.Muffle(false)
	_, wakes = look()
	require.True(t, wakes)
	down := &pb.Down{}
	require.NoError(t, link.Receive(down))
	require.EqualValues(t, 7, down.Term)

	link.Muffle(true)
	require.NoError(t, link.Send(&pb.Up{}))
	require.Error(t, link.Receive(down))
}
