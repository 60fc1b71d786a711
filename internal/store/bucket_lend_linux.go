package store

import "golang.org/x/sys/unix"

// lend sends what it can of a body with no copy, by passing its pages through a pipe. Some containers forbid that. The kernel reads the pages until
// the server has them all, and a part's memory is kept until then. A try that was given up may send other bytes, which the server refuses by the part's sum.
func (s *socket) lend(b *body) (sent int64) {
	var pipe [2]int
	if unix.Pipe2(pipe[:], unix.O_CLOEXEC) != nil {
		return 0
	}
	defer unix.Close(pipe[0])
	defer unix.Close(pipe[1])
	_, _ = unix.FcntlInt(uintptr(pipe[0]), unix.F_SETPIPE_SZ, writeBytes) // a smaller one only takes more calls
	for {
		n, _ := b.next(func(data []byte) int {
			pages := unix.Iovec{Base: &data[0]}
			pages.SetLen(len(data))
			n, _ := unix.Vmsplice(pipe[1], []unix.Iovec{pages}, unix.SPLICE_F_NONBLOCK)
			return n
		})
		if n == 0 {
			return sent
		}
		moved, err := s.transmit(n, func(fd, done int) (int, error) {
			moved, err := unix.Splice(pipe[0], nil, fd, nil, n-done, unix.SPLICE_F_NONBLOCK)
			return int(max(0, moved)), err
		})
		if sent += int64(moved); err != nil { // the rest is copied, which fails too if the socket is to blame
			b.read.Add(int64(moved - n))
			return sent
		}
	}
}
