package cluster

import (
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/format/pb"
)

// fakeHost has a session that is stuck. Each call takes delay, unless it is lost.
type fakeHost struct {
	delay time.Duration
	loses func() bool
}

func (*fakeHost) quiet(time.Duration) bool { return true }

func (h *fakeHost) call(ctx context.Context) bool {
	if h.loses() {
		<-ctx.Done()
	}
	return !rpc.Sleep(ctx, h.delay)
}

// endsAfter returns when a hail gives its host up, or 0 if it does not. It runs in a bubble.
func endsAfter(h *hail) (after time.Duration) {
	began, ended := time.Now(), make(chan time.Duration, 1)
	h.begin(context.Background(), testPace, func(error) { ended <- time.Since(began) })
	select {
	case after = <-ended:
	case <-time.After(20 * time.Second):
	}
	synctest.Wait() // for the calls, since the test may change their host next
	return after
}

func TestAHailBearsWhatSlowHostsForetell(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dead := false
		host := &fakeHost{loses: func() bool { return dead }}
		h := &hail{falter: func() {}, hailer: &hailer{}, host: host, domain: "a"}
		for _, host.delay = range []time.Duration{0, 300 * time.Millisecond, 1200 * time.Millisecond, 5 * time.Second} {
			assert.Zero(t, endsAfter(h), host.delay)
		}
		dead = true
		assert.LessOrEqual(t, endsAfter(h), mostLeeway)
		assert.InDelta(t, time.Second, endsAfter(&hail{falter: func() {}, hailer: h.hailer, host: host, domain: "b"}), float64(time.Millisecond), "one slow host slows no other verdict")
	})
}

func TestAHostFaltersIfItIsLaterThanUsualThoughItsSessionGoesOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shared := &hailer{}
		falters := func(delay time.Duration) (count int) {
			host := &fakeHost{delay: delay, loses: func() bool { return false }}
			require.Zero(t, endsAfter(&hail{falter: func() { count++ }, hailer: shared, host: host}))
			return count
		}
		assert.Zero(t, falters(50*time.Millisecond))
		assert.Equal(t, 1, falters(950*time.Millisecond))
		shared.leeway.raise(6 * time.Second)
		assert.Equal(t, 1, falters(500*time.Millisecond), "its pulse has no such leeway")
	})
}

func TestAHailOutlastsTheLossOfAThirdOfAllPackets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		random := rand.New(rand.NewPCG(1, 2))
		host := &fakeHost{loses: func() bool {
			mu.Lock()
			defer mu.Unlock()
			there, back := random.IntN(3), random.IntN(3)
			return there == 0 || back == 0
		}}
		for range 20_000 {
			require.Zero(t, endsAfter(&hail{falter: func() {}, hailer: &hailer{}, host: host}))
		}
	})
}

// socketKeeper is a listener whose sockets can lose power.
type socketKeeper struct {
	*net.TCPListener
	accepted chan *net.TCPConn
}

func (k socketKeeper) Accept() (net.Conn, error) {
	conn, err := k.AcceptTCP()
	if err != nil {
		return nil, err
	}
	select {
	case k.accepted <- conn:
	default:
	}
	return conn, nil
}

// deafen has the kernel drop all that comes for a socket, by asking for a time to live that no packet has. Some kernels let only root attach a filter.
func deafen(t *testing.T, socket syscall.Conn) {
	raw, err := socket.SyscallConn()
	require.NoError(t, err)
	require.NoError(t, raw.Control(func(fd uintptr) {
		require.NoError(t, unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_MINTTL, 255))
	}))
}

func TestOnlyAHostThatAnswersNothingIsGivenUp(t *testing.T) {
	t.Parallel()
	secure := newTestCluster(t).secure
	tcp, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	listener, served := socketKeeper{tcp, make(chan *net.TCPConn, 1)}, make(chan struct{})
	frozen := func(rpc.Kind, *rpc.Link) { close(served); <-t.Context().Done() }
	go func() { _ = rpc.Serve(t.Context(), listener, secure, frozen) }()
	link, err := rpc.Open(t.Context(), tcp.Addr().String(), secure, rpc.Session)
	require.NoError(t, err)
	defer link.Close()
	<-served
	h := &hail{falter: func() {}, hailer: &hailer{}, host: linkedHost{link, tcp.Addr().String()}}
	heartbeat := func(quiet bool) {
		require.NoError(t, link.Send(&pb.Down{}))
		require.Eventually(t, func() bool { return h.quiet(300*time.Millisecond) == quiet }, time.Minute, 10*time.Millisecond)
	}
	heard := func(wait time.Duration) bool {
		_, heard := h.await(t.Context(), leastLate, wait)
		return heard
	}
	heartbeat(false)
	require.True(t, heard(time.Minute), "only its process stands still")
	deafen(t, <-listener.accepted)
	heartbeat(true)
	require.True(t, heard(time.Minute), "only its session is stuck")
	deafen(t, tcp)
	require.False(t, heard(time.Second))
}
