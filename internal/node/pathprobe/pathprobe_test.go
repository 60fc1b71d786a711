package pathprobe

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/format/pb"
)

// pair returns two sounders whose beats the test gives. Each has a TCP port of the same number, which accepts nothing.
func pair(t *testing.T) (a, b *Sounder) {
	var sounders []*Sounder
	var addresses []netip.AddrPort
	for len(sounders) < 2 {
		data, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { data.Close() })
		socket, err := open(t.Context(), data.Addr().String())
		if err != nil {
			require.ErrorIs(t, err, unix.EADDRINUSE)
			continue
		}
		s := &Sounder{name: string(rune('a' + len(sounders))), socket: socket}
		t.Cleanup(func() { s.meet(nil); socket.close() })
		sounders, addresses = append(sounders, s), append(addresses, netip.MustParseAddrPort(data.Addr().String()))
	}
	for i, s := range sounders {
		s.meet([]*pb.Peer{{Name: sounders[1-i].name}})
		s.peers[0].resolved.Store(&addresses[1-i])
	}
	return sounders[0], sounders[1]
}

// exchange has a send a burst, and b take in all that has come until that.
func exchange(t *testing.T, a, b *Sounder) {
	a.beat()
	tally := &b.peers[0].tally
	require.Eventually(t, func() bool {
		b.socket.drain(tally.hear)
		return tally.highest == a.peers[0].next.serial-1
	}, 2*time.Minute, time.Millisecond)
	b.beat()
}

func requireClear(t *testing.T, b *Sounder) {
	require.Len(t, b.Paths(), 1)
	require.True(t, equal(&pb.Path{From: "a"}, b.Paths()[0]), b.Paths()[0])
}

func TestAPeerIsNotCalledAliveBeforeItIsHeard(t *testing.T) {
	a, b := pair(t)
	b.beat()
	require.Empty(t, b.Paths())
	exchange(t, a, b)
	requireClear(t, b)
}

func TestGapsAreLossesAndAreForgotten(t *testing.T) {
	a, b := pair(t)
	exchange(t, a, b)
	for range 3 {
		a.peers[0].next.serial += 100
		exchange(t, a, b)
	}
	require.Len(t, b.Paths(), 1)
	require.EqualValues(t, 3, b.Paths()[0].Lossy)
	for range 8 {
		exchange(t, a, b)
	}
	requireClear(t, b)
}

func TestAProcessThatStandsStillIsNeitherLossyNorCutOff(t *testing.T) {
	a, b := pair(t)
	require.NoError(t, unix.SetsockoptInt(b.socket.fd, unix.SOL_SOCKET, unix.SO_RCVBUF, 64<<10))
	exchange(t, a, b)
	for range 200 {
		a.beat()
		if c := a.peers[0].call; c.open { // a real beat lasts long enough for the kernel's answer
			require.Eventually(t, func() bool { _, err := unix.Getpeername(c.fd); return err == nil }, 2*time.Minute, time.Millisecond)
		}
	}
	require.True(t, a.Paths()[0].Quiet)
	require.False(t, a.Paths()[0].Cut)
	b.beat()
	require.NotZero(t, b.socket.drops, "its socket has overflowed")
	exchange(t, a, b)
	requireClear(t, b)
}

func TestDatagramsOutOfOrderOrOfANewProcessAreNoLoss(t *testing.T) {
	var count tally
	for _, d := range []datagram{{spell: 1, serial: 40}, {spell: 1, serial: 42}, {spell: 1, serial: 41}, {spell: 2, serial: 90}} {
		count.hear(d)
	}
	count.endBeat(false)
	require.Zero(t, count.lossy())
}

func TestAnotherJobsDatagramsDoNotCount(t *testing.T) {
	a, b := pair(t)
	a.secret = []byte("another")
	a.peers[0].next.token = a.tokenOf("a", "b")
	for range quietBeats {
		a.beat()
		b.beat()
	}
	require.True(t, b.Paths()[0].Quiet)
}

func TestHushedNodesSoundFullyOnceEitherHasMissedADatagram(t *testing.T) {
	a, b := pair(t)
	a.hushed, b.hushed = true, true
	sentBy := func(s, to *Sounder) uint64 {
		before := s.peers[0].next.serial
		s.beat()
		tally := &to.peers[0].tally
		require.Eventually(t, func() bool {
			to.socket.drain(tally.hear)
			return tally.highest == s.peers[0].next.serial-1
		}, 2*time.Minute, time.Millisecond)
		return s.peers[0].next.serial - before
	}
	round := func() [2]uint64 { return [2]uint64{sentBy(a, b), sentBy(b, a)} }
	require.Equal(t, [2]uint64{few, few}, round())
	a.peers[0].next.serial++
	require.Equal(t, [2]uint64{few, burst}, round())
	require.Equal(t, [2]uint64{burst, burst}, round())
	for range 8 {
		round()
	}
	require.Equal(t, [2]uint64{few, few}, round())
}
