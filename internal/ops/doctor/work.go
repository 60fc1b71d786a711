package doctor

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/node/tier"
)

// The checks that time a checkpoint's work on bytes.
const (
	memoryRateCheck  = "memory rate"
	saveRateCheck    = "save rate"
	coreRateCheck    = "core rate"
	packRateCheck    = "pack rate"
	interruptCheck   = "interrupts"
	networkRateCheck = "network rate"
)

// passes is how often each kind of work goes over the sample. The first only warms up.
const passes = 4

const tooSlow = "give a longer --timeout, or a smaller --sample"

// chunkWork is what one core does with one chunk of the sample.
type chunkWork func(ctx context.Context, chunk uint32) error

// sample is state to work on, and as much room for the results.
type sample struct{ state, room []byte }

// work times what a checkpoint asks of the processors, on all cores at once, as on a node that the job fills.
func (c Config) work(ctx context.Context) []Finding {
	// Every core needs a chunk.
	bytes := max(int(c.Sample), runtime.GOMAXPROCS(0)*bundle.ChunkBytes)
	buffer, free, err := tier.Scratch(2 * bytes)
	if err != nil {
		return []Finding{fail(memoryRateCheck, err.Error(), "raise this job's memory limit, or give a smaller --sample")}
	}
	defer free()
	s := sample{buffer[:bytes], buffer[bytes : 2*bytes]}
	if _, err = s.pass(ctx, s.fill); err != nil {
		return []Finding{fail(memoryRateCheck, err.Error(), tooSlow)}
	}
	rate := func(check, how string, work chunkWork) Finding {
		perSecond, err := s.rate(ctx, work)
		if err != nil {
			return fail(check, err.Error(), tooSlow)
		}
		return c.onAllCores(check, perSecond, how)
	}
	found := []Finding{rate(memoryRateCheck, "to copy", s.copy), rate(packRateCheck, "to compress and check", s.pack), c.oneCore(ctx, s)}
	return append(found, c.save(ctx, s)...)
}

func (c Config) onAllCores(check string, perSecond int64, how string) Finding {
	return measured(check, perSecond, c.State, fmt.Sprintf("%s, on %d cores", how, runtime.GOMAXPROCS(0)), "a node's state")
}

// pass does the work on every chunk, and returns how long that took.
func (s sample) pass(ctx context.Context, work chunkWork) (time.Duration, error) {
	var next atomic.Uint32
	cores, ctx := errgroup.WithContext(ctx)
	start := time.Now()
	for range runtime.GOMAXPROCS(0) {
		cores.Go(func() (err error) {
			for chunk := next.Add(1) - 1; err == nil && int(chunk) < bundle.Chunks(int64(len(s.state))); chunk = next.Add(1) - 1 {
				if err = ctx.Err(); err == nil {
					err = work(ctx, chunk)
				}
			}
			return err
		})
	}
	err := cores.Wait()
	return time.Since(start), err
}

// rate is a mean, since a job pays for its slow checkpoints too.
func (s sample) rate(ctx context.Context, work chunkWork) (int64, error) {
	var total time.Duration
	for pass := range passes {
		took, err := s.pass(ctx, work)
		if err != nil {
			return 0, err
		} else if pass > 0 {
			total += took
		}
	}
	return int64(float64(len(s.state)) * (passes - 1) / total.Seconds()), nil
}

// fill writes a field of doubles that is smooth but for its low digits.
func (s sample) fill(_ context.Context, chunk uint32) error {
	data := bundle.Slice(s.state, chunk)
	for at := 0; at+8 <= len(data); at += 8 {
		binary.LittleEndian.PutUint64(data[at:], math.Float64bits(math.Sin(float64(at)/500)+rand.Float64()/1000))
	}
	return nil
}

func (s sample) copy(_ context.Context, chunk uint32) error {
	copy(bundle.Slice(s.room, chunk), bundle.Slice(s.state, chunk))
	return nil
}

func (s sample) pack(_ context.Context, chunk uint32) error {
	_, err := bundle.Pack(bundle.Slice(s.state, chunk), bundle.Slice(s.room, chunk), nil)
	return err
}
