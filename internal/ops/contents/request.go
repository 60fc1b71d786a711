package contents

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"math"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/units"
	"halyard.example/kedge/internal/node/tier"
	"halyard.example/kedge/reader"
)

const (
	// linger is how long a server waits for the next request of a loop. After that, starting anew adds a twentieth at most.
	linger = time.Second
	// largeBytes is a slice beside which a new process costs little.
	largeBytes = 32 << 20
)

// Request is what client/python/kedge/_reader.py asks of a store.
type Request struct {
	Store  string
	ID     uint64
	Digest string // that the checkpoint had when it was first opened
	Step   *int64
	Rank   *int   // nil for the global arrays
	Name   string // empty for a list of them
	reader.Slice
	Bytes int64  // of the slice
	Blank []byte // for each cell that is in no block; zeros if it is empty
}

// Serve answers the requests on in, and keeps their checkpoint open between them. It ends at the first error,
// after a large slice, whose memory it thereby gives up, and when no more come.
func Serve(ctx context.Context, in io.Reader, out *os.File) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() { awaitHangUp(out); cancel() }()
	requests := json.NewDecoder(in)
	var c *reader.Checkpoint
	var store string
	defer func() {
		if c != nil {
			c.Close()
		}
	}()
	var idle <-chan time.Time // the first request is waited for
	for ; ; idle = time.After(linger) {
		var r Request
		var err error
		decoded := make(chan error, 1)
		go func() { decoded <- requests.Decode(&r) }()
		select {
		case <-idle:
			return nil
		case err = <-decoded:
		}
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		// A request with no digest opens a checkpoint, so it must see the store as it is now.
		if c == nil || c.ID != r.ID || store != r.Store || c.Digest != r.Digest {
			if c != nil {
				c.Close()
			}
			if c, err = r.open(ctx); err != nil {
				return err
			}
			store = r.Store
		}
		switch {
		case r.Digest != "" && r.Digest != c.Digest:
			return errcode.New(errcode.Mismatch, "checkpoint %d of the store %s is not the one that was opened, so the store has been replaced; open the one that you mean again", r.ID, r.Store)
		case r.Name == "":
			err = r.list(ctx, c, out)
		case r.Bytes < largeBytes:
			err = r.sendSmall(ctx, c, out)
		default:
			return r.sendLarge(ctx, c, out)
		}
		if err != nil {
			return err
		}
	}
}

// awaitHangUp returns once nobody can read an answer.
func awaitHangUp(out *os.File) {
	for {
		if _, err := unix.Poll([]unix.PollFd{{Fd: int32(out.Fd())}}, -1); !errors.Is(err, unix.EINTR) {
			return
		}
	}
}

func (r *Request) sendSmall(ctx context.Context, c *reader.Checkpoint, out *os.File) error {
	memory := make([]byte, r.Bytes)
	if err := r.fill(ctx, c, memory); err != nil {
		return err
	}
	fd, err := unix.MemfdCreate("kedge-slice", unix.MFD_CLOEXEC)
	if err != nil {
		return r.noRoom(err)
	}
	file := os.NewFile(uintptr(fd), "shared memory")
	defer file.Close()
	if _, err := file.Write(memory); err != nil {
		return r.noRoom(err)
	}
	return sendFile(out, fd)
}

func (r *Request) sendLarge(ctx context.Context, c *reader.Checkpoint, out *os.File) error {
	// A pool's buffer is shared memory on huge pages, and is refused if the machine has no room for it.
	buffer, err := tier.NewPool(math.MaxInt64/2, func() {}).Take(0, r.Bytes)
	if err == nil {
		err = buffer.Allocated(ctx)
	}
	if err != nil {
		return r.noRoom(err)
	}
	if err := r.fill(ctx, c, buffer.Bytes()[:r.Bytes]); err != nil {
		return err
	}
	return sendFile(out, buffer.Fd())
}

// sendFile sends a file that starts with the slice. For that, out is a Unix socket.
func sendFile(out *os.File, fd int) error {
	return unix.Sendmsg(int(out.Fd()), []byte{0}, unix.UnixRights(fd), nil, 0)
}

func (r *Request) noRoom(cause error) error {
	return errcode.New(errcode.NoRoom, "cannot hold %v of %q: %w; read a smaller slice", units.Size(r.Bytes), r.Name, cause)
}

func (r *Request) fill(ctx context.Context, c *reader.Checkpoint, memory []byte) error {
	for n := copy(memory, r.Blank); n > 0 && n < len(memory); {
		n += copy(memory[n:], memory[:n])
	}
	if r.Rank != nil {
		return c.ReadSlice(ctx, *r.Rank, r.Name, r.Slice, memory)
	}
	return c.ReadArray(ctx, r.Name, r.Slice, memory)
}

func (r *Request) open(ctx context.Context) (*reader.Checkpoint, error) {
	if r.Step != nil {
		return reader.OpenStep(ctx, r.Store, *r.Step)
	}
	return reader.Open(ctx, r.Store, r.ID)
}

func (r *Request) list(ctx context.Context, c *reader.Checkpoint, out *os.File) error {
	all := Of(c)
	if r.Rank != nil {
		regions, err := c.Regions(ctx, *r.Rank)
		if err != nil {
			return err
		}
		all.Arrays = all.Arrays[:0]
		for _, region := range regions {
			all.Arrays = append(all.Arrays, region.Array())
		}
	}
	return json.NewEncoder(out).Encode(struct {
		*Contents
		Digest string `json:"digest"`
	}{all, c.Digest})
}
