package tier

import (
	"os"

	"golang.org/x/sys/unix"
)

// Slack returns the memory that an agent may use beside a lean pool, for chunks on their way to the disk.
func (p *Pool) Slack() int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.budget.lean {
		return 0
	}
	p.measure()
	return max(0, min(p.claimed()/4, p.budget.optional()-p.used()))
}

// Spool is a file with no name, for bytes that nobody needs after a crash. Reads and writes are
// direct, so they start on a Block, and their slices have capacity to the end of their last.
type Spool struct {
	disk     *Disk
	file     *os.File
	reserved int64
}

// Spool makes one for up to bytes, if that leaves headroom under the cap. Otherwise it fails with ErrFull.
func (d *Disk) Spool(bytes, headroom int64) (*Spool, error) {
	if err := d.reserve(bytes + headroom); err != nil {
		return nil, err
	}
	d.free(headroom)
	d.trim(false)
	file, err := os.OpenFile(d.dir, os.O_RDWR|unix.O_TMPFILE|unix.O_DIRECT, 0o600)
	if err != nil {
		d.free(bytes)
		return nil, err
	}
	// Writes inside a file run in parallel. Without the room, they fail in their turn.
	_ = unix.Fallocate(int(file.Fd()), 0, 0, bytes)
	return &Spool{d, file, bytes}, nil
}

// Write stores data.
func (s *Spool) Write(data []byte, offset int64) error {
	_, err := s.file.WriteAt(data[:Round(int64(len(data)))], offset)
	return err
}

// Read fills dst, unverified.
func (s *Spool) Read(dst []byte, offset int64) error {
	_, err := s.file.ReadAt(dst[:Round(int64(len(dst)))], offset)
	return err
}

// Close deletes the file, and frees its room.
func (s *Spool) Close() {
	s.file.Close()
	s.disk.free(s.reserved)
}
