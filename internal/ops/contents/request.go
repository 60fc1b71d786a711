package contents

import (
	"context"
	"encoding/json"
	"math"
	"os"

	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/units"
	"halyard.example/kedge/internal/node/tier"
	"halyard.example/kedge/reader"
)

// Request is what client/python/kedge/_reader.py asks of a store.
type Request struct {
	Store string
	ID    uint64
	Step  *int64
	Rank  *int   // nil for the global arrays
	Name  string // empty for a list of them
	reader.Slice
	Bytes int64  // of the slice
	Blank []byte // for each cell that is in no block; zeros if it is empty
}

// Answer writes a list to out as JSON. For a name, out is a Unix socket, and is sent a file that starts with the slice.
func (r *Request) Answer(ctx context.Context, out *os.File) error {
	c, err := r.open(ctx)
	if err != nil {
		return err
	}
	defer c.Close()
	if r.Name == "" {
		return r.list(ctx, c, out)
	}
	// A pool's buffer is shared memory on huge pages, and is refused if the machine has no room for it.
	buffer, err := tier.NewPool(math.MaxInt64/2, func() {}).Take(0, r.Bytes)
	if err == nil {
		err = buffer.Allocated(ctx)
	}
	if err != nil {
		return errcode.New(errcode.NoRoom, "cannot hold %v of %q: %w; read a smaller slice", units.Size(r.Bytes), r.Name, err)
	}
	memory := buffer.Bytes()[:r.Bytes]
	for n := copy(memory, r.Blank); n > 0 && n < len(memory); {
		n += copy(memory[n:], memory[:n])
	}
	if r.Rank != nil {
		err = c.ReadSlice(ctx, *r.Rank, r.Name, r.Slice, memory)
	} else {
		err = c.ReadArray(ctx, r.Name, r.Slice, memory)
	}
	if err != nil {
		return err
	}
	return unix.Sendmsg(int(out.Fd()), []byte{0}, unix.UnixRights(buffer.Fd()), nil, 0)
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
	return json.NewEncoder(out).Encode(all)
}
