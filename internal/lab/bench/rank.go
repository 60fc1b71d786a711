package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"halyard.example/kedge/client"
	"halyard.example/kedge/internal/base/rankenv"
	"halyard.example/kedge/internal/lab/ocean"
)

// The things that a rank can be asked to do.
const (
	opAllocate   = "allocate" // and fill with a generation
	opOpen       = "open"
	opStep       = "step"
	opCheckpoint = "checkpoint" // then step, then wait until it is saved
	opRestore    = "restore"    // after opening, as a peer library's restart does
	opCheck      = "check"
)

// savedLimit ends a benchmark whose checkpoint is neither saved nor skipped.
const savedLimit = 10 * time.Minute

// request goes to every rank at once, so it is also a barrier.
type request struct {
	Op         string
	Generation uint64
	Passes     int
	Required   bool
	MeanBytes  int64
	Regions    int
	Seed       uint64
	Mode       string
	Disk       string // of the rank's node
}

// reply is one rank's measurements.
type reply struct {
	Began, Ended time.Time
	Pause, Stall time.Duration
	SavedAt      time.Time
	ID           uint64
	Skipped      string
	Mode, Reason string
}

// rank is the process that a benchmark measures.
type rank struct {
	rank, size int
	shard      *shard
	client     *client.Client
	flags      client.Flags
	buffer     []byte // for the floors
}

// ServeRank is the life of one rank: it answers requests until they end.
func ServeRank(ctx context.Context, requests io.Reader, replies io.Writer) (err error) {
	r := &rank{}
	if r.rank, r.size, err = rankenv.Get(); err != nil {
		return err
	}
	in, out := json.NewDecoder(requests), json.NewEncoder(replies)
	for {
		var req request
		if err := in.Decode(&req); errors.Is(err, io.EOF) && r.client != nil {
			return r.client.Close()
		} else if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		rep := reply{Began: time.Now()}
		if err := r.do(ctx, req, &rep); err != nil {
			return fmt.Errorf("%s: %w", req.Op, err)
		}
		if rep.Ended.IsZero() {
			rep.Ended = time.Now()
		}
		if err := out.Encode(rep); err != nil {
			return err
		}
	}
}

func (r *rank) do(ctx context.Context, req request, rep *reply) (err error) {
	switch req.Op {
	case opAllocate:
		if r.shard, err = newShard(shardBytes(req.MeanBytes, req.Seed, r.rank, r.size), req.Regions, req.Seed, r.rank); err != nil {
			return err
		}
		return r.step(req, rep)
	case opOpen:
		return r.open(req.Mode)
	case opStep:
		return r.step(req, rep)
	case opCheckpoint:
		return r.checkpoint(req, rep)
	case opRestore:
		if err := r.open(req.Mode); err != nil {
			return err
		}
		info, err := r.client.Restore()
		rep.ID = info.ID
		return err
	case opCheck:
		return r.shard.check(req.Generation)
	}
	return r.floor(ctx, req, rep)
}

func (r *rank) open(mode string) (err error) {
	var options client.Options
	options, r.flags = ocean.ModeOptions(mode)
	if r.client, err = client.Open(options); err != nil {
		return err
	}
	for _, region := range r.shard.regions {
		if err := r.client.Protect(region.name, client.Bytes(region.words)); err != nil {
			return err
		}
	}
	return nil
}

// step writes req.Generation, and watches for the one before it to be saved.
// A step with no checkpoint before it makes the same calls.
func (r *rank) step(req request, rep *reply) error {
	return r.shard.rewrite(req.Generation, req.Passes, func(name string) error {
		if r.flags != client.Deferred {
			return nil
		}
		if err := r.client.BeforeWrite(name); !errors.Is(err, client.ErrSkipped) {
			return err
		}
		return nil
	}, func() {
		if r.client != nil && rep.SavedAt.IsZero() && r.client.Status().Saved.Step == int64(req.Generation-1) {
			rep.SavedAt = time.Now()
		}
	})
}

// checkpoint saves the state as step req.Generation-1, which is the generation that it holds.
func (r *rank) checkpoint(req request, rep *reply) error {
	flags := r.flags
	if req.Required {
		flags |= client.Required
	}
	err := r.client.Checkpoint(int64(req.Generation-1), flags)
	rep.Pause = time.Since(rep.Began)
	if err != nil && !errors.Is(err, client.ErrSkipped) {
		return err
	}
	if err := r.step(req, rep); err != nil {
		return err
	}
	rep.Ended = time.Now()
	info, err := r.client.Wait(client.Saved, savedLimit)
	if rep.SavedAt.IsZero() {
		rep.SavedAt = time.Now()
	}
	status := r.client.Status()
	rep.ID, rep.Stall, rep.Mode, rep.Reason = info.ID, status.Stall, status.Mode, status.ModeReason
	if errors.Is(err, client.ErrSkipped) {
		rep.Skipped = err.Error()
		return nil
	}
	return err
}
