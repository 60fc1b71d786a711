package contents

import (
	"context"
	"encoding/json"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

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
}

// Answer writes a list to out as JSON. For a name, out is a file of the slice's size, and is filled in place.
func (r *Request) Answer(ctx context.Context, out *os.File) error {
	c, err := r.open(ctx)
	if err != nil {
		return err
	}
	defer c.Close()
	if r.Name == "" {
		return r.list(ctx, c, out)
	}
	info, err := out.Stat()
	if err != nil {
		return err
	}
	memory, err := unix.Mmap(int(out.Fd()), 0, int(info.Size()), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return fmt.Errorf("map %d bytes for %q: %w; read a smaller slice", info.Size(), r.Name, err)
	}
	defer unix.Munmap(memory) //nolint:errcheck // it was mapped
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
	return json.NewEncoder(out).Encode(all)
}
