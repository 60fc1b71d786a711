package tier

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// Memo is memory for a remembered set-up. It lives only in room that nothing else wants: no decision of the pool
// counts it as used, and whatever then needs the room takes it. The pool's lock guards it.
type Memo struct {
	pool          *Pool
	file          *os.File
	room, touched int64
	sealed, gone  bool
	own           bool // its rank runs here
}

// Memos are a pool's.
type Memos struct {
	pool          *Pool
	all           []*Memo
	room, touched int64
}

// memoShare keeps most of the process's descriptors for checkpoints.
const memoShare = 8

// ErrMemoGone means that its memory was needed.
var ErrMemoGone = fmt.Errorf("%w: its memory was needed", ErrFull)

// New returns an empty one.
func (ms *Memos) New() (*Memo, error) {
	p := ms.pool
	var descriptors unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &descriptors); err != nil {
		return nil, os.NewSyscallError("getrlimit", err)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if uint64(len(p.Memos.all)) >= descriptors.Cur/memoShare {
		return nil, fmt.Errorf("%w among the agent's open files", ErrFull)
	}
	fd, err := unix.MemfdCreate("kedge-memo", unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	m := &Memo{pool: p, file: os.NewFile(uintptr(fd), "a memo")}
	p.Memos.all = append(p.Memos.all, m)
	return m, nil
}

// limit is what the buffers and copies leave, even once each rank here has its buffer.
func (ms *Memos) limit() int64 {
	p := ms.pool
	return min(p.limit(), p.budget.leftover, p.budget.optional()) - p.used() - max(0, p.claimed()-p.buffered())
}

// shed is called whenever the pool has grown, or its room has shrunk. Other nodes' memos go first.
func (ms *Memos) shed() {
	for len(ms.all) > 0 && ms.room > max(0, ms.limit()) {
		ms.all[max(0, slices.IndexFunc(ms.all, func(m *Memo) bool { return !m.own }))].drop()
	}
}

// Grow gives the memo pages for so many bytes in all. They are the agent's, whoever writes to them.
func (m *Memo) Grow(bytes int64) error {
	p := m.pool
	p.mu.Lock()
	p.measure()
	from, err := m.room, error(nil)
	switch {
	case m.gone:
		err = ErrMemoGone
	case bytes-from > p.Memos.limit()-p.Memos.room:
		err = fmt.Errorf("%w for it beside the checkpoints, in the agent's --memory and in what the job leaves free", ErrFull)
	case bytes > from:
		m.room, p.Memos.room = bytes, p.Memos.room+bytes-from
		p.budget.wake()
	}
	p.mu.Unlock()
	if err != nil || bytes <= from {
		return err
	}
	err = m.control(func(fd int) (err error) {
		for err = unix.EINTR; errors.Is(err, unix.EINTR); {
			err = unix.Fallocate(fd, 0, from, bytes-from)
		}
		return os.NewSyscallError("fallocate", err)
	})
	p.mu.Lock()
	defer p.mu.Unlock()
	if m.gone {
		return ErrMemoGone
	} else if err == nil {
		m.touched, p.Memos.touched = bytes, p.Memos.touched+bytes-m.touched
	}
	return err
}

func (m *Memo) control(do func(fd int) error) (err error) {
	raw, closed := m.file.SyscallConn()
	if closed == nil {
		closed = raw.Control(func(fd uintptr) { err = do(int(fd)) })
	}
	return errors.Join(closed, err)
}

func (m *Memo) addSeals(seals int) error {
	return m.control(func(fd int) error {
		_, err := unix.FcntlInt(uintptr(fd), unix.F_ADD_SEALS, seals)
		return os.NewSyscallError("seal", err)
	})
}

// Seal ends the writing at so many bytes. From then on, whoever has the memo open keeps those bytes, even if it is dropped.
func (m *Memo) Seal(bytes int64) error {
	p := m.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	if m.gone || bytes > m.touched {
		return ErrMemoGone
	}
	if err := errors.Join(m.file.Truncate(bytes), m.addSeals(unix.F_SEAL_WRITE|unix.F_SEAL_GROW|unix.F_SEAL_SHRINK)); err != nil {
		return err
	}
	p.Memos.room, p.Memos.touched = p.Memos.room-m.room+bytes, p.Memos.touched-m.touched+bytes
	m.room, m.touched, m.sealed = bytes, bytes, true
	return nil
}

// Open returns a descriptor for the caller to close.
func (m *Memo) Open() (file *os.File, err error) {
	err = m.control(func(fd int) error {
		twin, err := unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0)
		if err == nil {
			file = os.NewFile(uintptr(twin), "a memo")
		}
		return os.NewSyscallError("dup", err)
	})
	return file, err
}

// ReadAt implements io.ReaderAt.
func (m *Memo) ReadAt(b []byte, offset int64) (int, error) { return m.file.ReadAt(b, offset) }

// WriteAt writes to pages that Grow has given.
func (m *Memo) WriteAt(b []byte, offset int64) (int, error) { return m.file.WriteAt(b, offset) }

// Held returns the memo's bytes, which are 0 unless it is sealed and still here, and whether its rank runs here.
func (m *Memo) Held() (bytes int64, own bool) {
	m.pool.mu.Lock()
	defer m.pool.mu.Unlock()
	if m.gone || !m.sealed {
		return 0, false
	}
	return m.room, m.own
}

// SetOwn says whether the memo's rank runs here.
func (m *Memo) SetOwn(own bool) {
	m.pool.mu.Lock()
	defer m.pool.mu.Unlock()
	m.own = own
}

// Drop may be called again, and on nil.
func (m *Memo) Drop() {
	if m != nil {
		m.pool.mu.Lock()
		defer m.pool.mu.Unlock()
		m.drop()
	}
}

func (m *Memo) drop() {
	if m.gone {
		return
	}
	if !m.sealed { // its writer has it open, and must get no more pages
		_, _ = m.addSeals(unix.F_SEAL_GROW), m.file.Truncate(0)
	}
	go m.file.Close() // which frees the pages, and so takes a while
	shelf := m.pool.Memos
	shelf.room, shelf.touched, m.gone = shelf.room-m.room, shelf.touched-m.touched, true
	shelf.all = slices.DeleteFunc(shelf.all, func(other *Memo) bool { return other == m })
}
