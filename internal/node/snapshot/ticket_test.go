package snapshot

import (
	"context"
	"os"
	"os/exec"
	"runtime"
	"sync/atomic"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"halyard.example/kedge/client"
)

type fakeOffer struct {
	*fakeBuffer
	host     *fakeHost
	redeemed atomic.Bool
	released chan struct{}
}

func (o *fakeOffer) Redeem() { o.redeemed.Store(true) }

func (o *fakeOffer) Release() {
	o.host.put(o.fakeBuffer)
	close(o.released)
}

// offerTo offers a rank of one region the buffer of its first snapshot, which it has mapped.
func offerTo(h *fakeHost, p *puppet, flags client.Flags) (*fakeOffer, *Ticket) {
	p.do("private a", fieldBytes)
	p.do("checkpoint - 1", flags)
	p.do("wait - 60")
	o := &fakeOffer{fakeBuffer: h.take(fieldBytes), host: h, released: make(chan struct{})}
	var ticket *Ticket
	h.locked(func() { ticket = h.hellos[0].Ticket })
	ticket.Show(o)
	p.do("fill a 2")
	return o, ticket
}

// freeze holds up every Begin until thaw, which gives its result.
func (h *fakeHost) freeze() (thaw func(error)) {
	gate := make(chan error)
	h.locked(func() { h.onBegin = func(context.Context, Request) error { return <-gate } })
	return func(err error) {
		gate <- err
		close(gate)
	}
}

// The rank takes its snapshot, overwrites its state and goes on, all before the agent has heard of the call.
func TestOfferedBufferNeedsNoAgent(t *testing.T) {
	t.Parallel()
	eachMode(t, func(t *testing.T, mode, setting string, flags client.Flags) {
		h := newHost(t)
		p := startRank(h, "KEDGE_SNAPSHOT="+setting)
		o, ticket := offerTo(h, p, flags)
		thaw := h.freeze()
		p.do("checkpoint - 2", flags)
		if flags != 0 {
			p.do("before_write a")
		}
		p.do("fill a 3")
		waitUntil(t, o.redeemed.Load)
		waitUntil(t, ticket.Blank)
		thaw(nil)
		requireSaved(h, 2, "a", generation(2, fieldBytes))
		require.Equal(t, mode, h.outcome(0, 2).Mode)
		require.Same(t, o.fakeBuffer, h.outcome(0, 2).buffer)
		<-o.released
	})
}

func TestCallsThatAskDespiteAnOffer(t *testing.T) {
	t.Parallel()
	for name, call := range map[string]func(*puppet, *Ticket){
		"withdrawn": func(p *puppet, ticket *Ticket) {
			require.True(t, ticket.Withdraw())
			p.do("checkpoint")
		},
		"required": func(p *puppet, _ *Ticket) { p.do("checkpoint - 2", client.Required) },
		"grown": func(p *puppet, _ *Ticket) {
			p.do("private b 8")
			p.do("checkpoint")
		},
	} {
		h := newHost(t)
		p := startRank(h, "KEDGE_SNAPSHOT=copy")
		o, ticket := offerTo(h, p, 0)
		call(p, ticket)
		requireSaved(h, 2, "a", generation(2, fieldBytes))
		require.Nil(t, h.outcome(0, 2).Taken, name)
		require.True(t, ticket.Withdraw(), name)
		h.put(o.fakeBuffer)
	}
}

// The agent turns down a snapshot that is under way, and must not reuse its buffer yet.
func TestRefusedSnapshotKeepsItsBufferWhileItIsWritten(t *testing.T) {
	eachLazyMode(t, func(t *testing.T, setting string, flags client.Flags) {
		h := newHost(t)
		p := startRank(h, "KEDGE_SNAPSHOT="+setting)
		o, ticket := offerTo(h, p, flags)
		held, resume := h.holdWorkers()
		thaw := h.freeze()
		p.do("checkpoint - 2", flags)
		thaw(&Skipped{Cause: "disk", Detail: "no room"})
		held()
		require.False(t, ticket.Taken())
		require.False(t, isClosed(o.released))
		resume()
		<-o.released
		p.do("checkpoint - 3", flags)
		requireSaved(h, 3, "a", generation(2, fieldBytes))
	})
}

// A rank that dies between taking the ticket and sending its table leaks nothing.
func TestTakenBufferOutlastsItsRank(t *testing.T) {
	t.Parallel()
	h := newHost(t)
	p := startRank(h, "KEDGE_SNAPSHOT=copy")
	o, ticket := offerTo(h, p, 0)
	ticket.word.Store(0)
	require.False(t, ticket.Withdraw())
	p.do("exec")
	waitUntil(t, o.redeemed.Load)
	require.Never(t, func() bool { return isClosed(o.released) }, 200*time.Millisecond, time.Millisecond)
	require.NoError(t, p.Process.Kill())
	<-o.released
}

// Advice that the agent gave before a call must not call for a second checkpoint.
func TestAdviceWaitsForTheAgentToHearOfTheCall(t *testing.T) {
	t.Parallel()
	h := newHost(t)
	c := open(t, h, client.Options{})
	require.NoError(t, c.Protect("a", random(100)))
	save(t, c, 1)
	o := &fakeOffer{fakeBuffer: h.take(100), host: h, released: make(chan struct{})}
	h.locked(func() {
		h.publish(Status{Due: time.Now()})
		h.hellos[0].Ticket.Show(o)
	})
	require.True(t, c.Advise().Checkpoint)
	thaw := h.freeze()
	require.NoError(t, c.Checkpoint(2, 0))
	require.False(t, c.Advise().Checkpoint)
	thaw(nil)
	waitUntil(t, func() bool { return c.Advise().Checkpoint })
}

// RHEL 8 has no pidfd_open. A child inherits the filter of the thread that starts it, and the thread ends with the test.
func TestTakenBufferOutlastsItsRankOnAnOldKernel(t *testing.T) {
	t.Parallel()
	runtime.LockOSThread()
	rules := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_PIDFD_OPEN, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ERRNO | uint32(unix.ENOSYS)},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
	}
	filter := unix.SockFprog{Len: uint16(len(rules)), Filter: &rules[0]}
	require.NoError(t, unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0))
	_, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, 0, uintptr(unsafe.Pointer(&filter)))
	require.Zero(t, errno)
	cmd := exec.Command(os.Args[0], "-test.run=^TestTakenBufferOutlastsItsRank$", "-test.v")
	out, err := cmd.CombinedOutput()
	require.NoError(t, err, "%s", out)
	require.Contains(t, string(out), "--- PASS")
}
