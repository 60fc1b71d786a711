package pathprobe

import (
	"cmp"
	"context"
	"math/bits"
	"net"
	"net/netip"
	"unsafe"

	"golang.org/x/sys/unix"
)

// lowDelay is the type of service that Linux's default queue sends first, so that a node's own copies push out no datagram.
const lowDelay = 0x10

// socket is known neither to Go's poller nor to its scheduler, so a datagram wakes nothing, and a beat wakes one thread.
type socket struct {
	fd    int
	ipv4  bool
	drops uint32

	datagrams [8 * burst]datagram
	vectors   [8 * burst]unix.Iovec
	headers   [8 * burst]header
	to4       unix.RawSockaddrInet4
	to6       unix.RawSockaddrInet6
}

// header is the kernel's struct mmsghdr.
type header struct {
	unix.Msghdr
	length uint32
}

func open(ctx context.Context, address string) (*socket, error) {
	conn, err := new(net.ListenConfig).ListenPacket(ctx, "udp", address)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	raw, err := conn.(*net.UDPConn).SyscallConn()
	if err != nil {
		return nil, err
	}
	s := &socket{}
	unreached := raw.Control(func(fd uintptr) { s.fd, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	if err := cmp.Or(unreached, err); err != nil {
		return nil, err
	}
	_ = unix.SetsockoptInt(s.fd, unix.IPPROTO_IP, unix.IP_TOS, lowDelay) // they are then as other packets
	family, err := unix.GetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_DOMAIN)
	if _, uncounted := s.dropped(); err != nil || uncounted != nil {
		s.close()
		return nil, cmp.Or(err, uncounted)
	}
	s.ipv4 = family == unix.AF_INET
	for i := range s.vectors {
		s.vectors[i] = unix.Iovec{Base: (*byte)(unsafe.Pointer(&s.datagrams[i])), Len: uint64(unsafe.Sizeof(datagram{}))}
	}
	return s, nil
}

func (s *socket) close() { unix.Close(s.fd) }

// send returns how many the kernel has taken.
func (s *socket) send(to netip.AddrPort, first datagram, count int) uint64 {
	port := bits.ReverseBytes16(to.Port())
	s.to6 = unix.RawSockaddrInet6{Family: unix.AF_INET6, Port: port, Addr: to.Addr().As16()}
	name, size := unsafe.Pointer(&s.to6), uint32(unix.SizeofSockaddrInet6)
	if ip := to.Addr().Unmap(); s.ipv4 && ip.Is4() {
		s.to4 = unix.RawSockaddrInet4{Family: unix.AF_INET, Port: port, Addr: ip.As4()}
		name, size = unsafe.Pointer(&s.to4), unix.SizeofSockaddrInet4
	}
	for i := range count {
		s.datagrams[i] = first
		first.serial++
	}
	return uint64(s.move(unix.SYS_SENDMMSG, count, (*byte)(name), size))
}

// drain passes on what has come, and reports whether the kernel has lacked room for any since the last time.
func (s *socket) drain(hear func(datagram)) (overflowed bool) {
	const mostBatches = 64 // more than a socket holds, so that a flood cannot keep it here
	for batch, count := 0, len(s.headers); count == len(s.headers) && batch < mostBatches; batch++ {
		count = s.move(unix.SYS_RECVMMSG, len(s.headers), nil, 0)
		for i, d := range s.datagrams[:count] {
			if s.headers[i].length == uint32(unsafe.Sizeof(d)) {
				hear(d)
			}
		}
	}
	drops, err := s.dropped()
	overflowed, s.drops = err != nil || drops != s.drops, drops
	return overflowed
}

// move sends or receives up to count datagrams, and returns how many.
func (s *socket) move(trap uintptr, count int, name *byte, size uint32) int {
	for i := range count {
		s.headers[i].Msghdr = unix.Msghdr{Name: name, Namelen: size, Iov: &s.vectors[i], Iovlen: 1}
	}
	moved, _, errno := unix.RawSyscall6(trap, uintptr(s.fd), uintptr(unsafe.Pointer(&s.headers)), uintptr(count), unix.MSG_DONTWAIT, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(moved)
}

func (s *socket) dropped() (uint32, error) {
	var info [unix.SK_MEMINFO_VARS]uint32
	size := uint32(unsafe.Sizeof(info))
	_, _, errno := unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(s.fd), unix.SOL_SOCKET, unix.SO_MEMINFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	if errno != 0 {
		return 0, errno
	}
	return info[unix.SK_MEMINFO_DROPS], nil
}
