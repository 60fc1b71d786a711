package tick

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A refill's period is a second, halved up to six times. Below that the kernel's own pace is as good.
	leastRefill, mostRefill = time.Second / 64, time.Second
	// The period is halved if a refill finds less than lowWater of the queue left, and doubled above highWater.
	lowWater, highWater = 0.2, 0.65
)

// Conn returns a connection for sending much to a slow reader. The kernel would wake the sender whenever a part
// of its queue had gone, at another moment on each node. This one refills the queue on ticks, before it is empty.
func Conn(c *net.TCPConn) net.Conn {
	raw, _ := c.SyscallConn() // fails only for nil
	return &conn{Conn: c, raw: raw}
}

type conn struct {
	net.Conn
	raw syscall.RawConn
	refill
}

// refill finds the longest period that keeps a queue from running dry.
type refill struct {
	period time.Duration // 0 leaves it to the kernel
}

// note takes the share of a full queue that was left after a wait.
func (r *refill) note(waited time.Duration, left float64) {
	switch {
	case r.period == 0 && waited >= 2*leastRefill:
		r.period = leastRefill
	case left == 0:
		r.period /= 4
	case left < lowWater:
		r.period /= 2
	case left > highWater && waited > r.period/2:
		r.period = min(2*r.period, mostRefill)
	}
	if r.period < leastRefill {
		r.period = 0
	}
}

func (c *conn) queued() (bytes int) {
	_ = c.raw.Control(func(fd uintptr) { bytes, _ = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ) })
	return bytes
}

func (c *conn) Write(b []byte) (written int, err error) {
	for {
		err = c.raw.Write(func(fd uintptr) bool {
			// The connection's own Write will meet any failure again, and describe it.
			n, _ := unix.Write(int(fd), b[written:])
			written += max(0, n)
			return true
		})
		if err != nil || written == len(b) {
			return written, err
		}
		began, full := time.Now(), c.queued()
		if c.period == 0 {
			n, err := c.Conn.Write(b[written:])
			c.note(time.Since(began), 1)
			return written + n, err
		}
		time.Sleep(Until(c.period))
		left := c.queued()
		if left >= full && c.period == mostRefill || full == 0 { // stalled or broken
			n, err := c.Conn.Write(b[written:])
			return written + n, err
		}
		c.note(time.Since(began), float64(left)/float64(full))
	}
}
