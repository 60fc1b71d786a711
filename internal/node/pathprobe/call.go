package pathprobe

import (
	"errors"
	"net/netip"

	"golang.org/x/sys/unix"
)

// A path is cut once so many calls in a row have had a beat each, and no answer.
const cutCalls = 2

// call tells why a peer is quiet. Its kernel accepts or refuses a connection whatever has become of its
// process, and also where a firewall stops all datagrams.
type call struct {
	open       bool
	fd         int
	unanswered int
	refused    bool // the process has ended, and its port may go to another
	repeated   bool // the kernel had to send the last one again
}

func (c *call) cut() bool { return c.unanswered >= cutCalls }

// step looks at the last call, and makes the next if one is due. A peer that answers is called ever more rarely.
func (c *call) step(to netip.AddrPort, silent int) {
	if silent < quietBeats {
		c.hangUp()
		*c = call{}
		return
	}
	if c.open {
		c.judge()
		c.hangUp()
	}
	if !c.refused && (c.unanswered > 0 || silent&(silent-1) == 0) {
		c.dial(to)
	}
}

func (c *call) judge() {
	code, unread := unix.GetsockoptInt(c.fd, unix.SOL_SOCKET, unix.SO_ERROR)
	info, err := unix.GetsockoptTCPInfo(c.fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	switch errno := unix.Errno(code); {
	case unread != nil || err != nil:
	case info.State == unix.BPF_TCP_SYN_SENT, errno == unix.EHOSTUNREACH, errno == unix.ENETUNREACH, errno == unix.ETIMEDOUT:
		c.unanswered++
	default:
		c.unanswered, c.refused, c.repeated = 0, errno == unix.ECONNREFUSED, info.Total_retrans > 0
	}
}

// dial makes no call if this node cannot, which says nothing of the path.
func (c *call) dial(to netip.AddrPort) {
	family, address := unix.AF_INET6, unix.Sockaddr(&unix.SockaddrInet6{Port: int(to.Port()), Addr: to.Addr().As16()})
	if ip := to.Addr().Unmap(); ip.Is4() {
		family, address = unix.AF_INET, &unix.SockaddrInet4{Port: int(to.Port()), Addr: ip.As4()}
	}
	fd, err := unix.Socket(family, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return
	}
	c.fd, c.open = fd, true
	if err := unix.Connect(fd, address); err != nil && !errors.Is(err, unix.EINPROGRESS) {
		c.hangUp()
	}
}

func (c *call) hangUp() {
	if c.open {
		unix.Close(c.fd)
	}
	c.open = false
}
