package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"os/exec"
	"slices"
	"time"

	"halyard.example/kedge/internal/launch/local"
)

// team is the ranks of one run, seen from the benchmark.
type team struct {
	*bench
	ranks    *local.Ranks
	requests []io.WriteCloser
	pipes    []io.Closer
	replies  []*json.Decoder
}

// withTeam starts a run whose ranks hold fresh data, and ends it after work.
func (b *bench) withTeam(ctx context.Context, work func(*team) error) (err error) {
	t := &team{bench: b}
	defer b.watchOverhead(ctx)()
	var childEnds []io.Closer
	t.ranks, err = b.cluster.StartRanks(ctx, b.place, []string{b.cluster.Binary(), "bench", "rank"}, func(_ int, cmd *exec.Cmd) error {
		requests, err := cmd.StdinPipe()
		if err != nil {
			return err
		}
		replies, childEnd, err := os.Pipe()
		cmd.Stdout, cmd.Env = childEnd, append(cmd.Env, local.RankThreads)
		t.requests, t.replies = append(t.requests, requests), append(t.replies, json.NewDecoder(replies))
		t.pipes, childEnds = append(t.pipes, replies), append(childEnds, childEnd)
		return err
	})
	closeAll(childEnds)
	defer closeAll(t.pipes)
	if err != nil {
		return err
	}
	defer t.ranks.Kill()
	b.generation++
	if _, err := t.ask(request{Op: opAllocate, Generation: b.generation, Passes: 1}); err != nil {
		return err
	}
	if err := work(t); err != nil {
		return err
	}
	closeAll(t.requests)
	return t.ranks.Wait()
}

func closeAll[T io.Closer](closers []T) {
	for _, closer := range closers {
		closer.Close()
	}
}

// round is every rank's reply to one request.
type round []reply

func (t *team) ask(req request) (round, error) {
	req.MeanBytes, req.Regions, req.Seed, req.Mode = t.ShardBytes, t.Regions, t.Seed, t.Mode
	for rank, requests := range t.requests {
		req.Disk = t.cluster.Disk(t.place[rank])
		if err := json.NewEncoder(requests).Encode(req); err != nil {
			return nil, errors.Join(t.ranks.Wait(), err)
		}
	}
	replies := make(round, len(t.replies))
	for rank := range replies {
		if err := t.replies[rank].Decode(&replies[rank]); err != nil {
			return nil, errors.Join(t.ranks.Wait(), fmt.Errorf("rank %d did not answer: %w", rank, err))
		}
	}
	return replies, nil
}

// slowest returns the largest of a duration, in seconds.
func (r round) slowest(of func(reply) time.Duration) float64 {
	var longest time.Duration
	for _, rep := range r {
		longest = max(longest, of(rep))
	}
	return longest.Seconds()
}

func (r round) began() time.Time {
	return slices.MinFunc(r, func(a, b reply) int { return a.Began.Compare(b.Began) }).Began
}

// took is from the first rank's start to the last one's end.
func (r round) took() float64 {
	began := r.began()
	return r.slowest(func(rep reply) time.Duration { return rep.Ended.Sub(began) })
}

// savedAt is when any rank first knew that the checkpoint was saved.
func (r round) savedAt() time.Time {
	return slices.MinFunc(r, func(a, b reply) int { return a.SavedAt.Compare(b.SavedAt) }).SavedAt
}

func (r round) toSaved() float64 { return r.savedAt().Sub(r.began()).Seconds() }

// step rewrites the whole state with op, which is opStep or opCheckpoint.
func (t *team) step(op string, required bool) (round, error) {
	t.generation++
	return t.ask(request{Op: op, Generation: t.generation, Passes: t.passes, Required: required})
}

// open finds the work that makes a step last Step, and then connects the ranks:
// from then on the agents are busy with their buffers.
func (t *team) open() error {
	for range 2 {
		step, err := t.step(opStep, false)
		if err != nil {
			return err
		}
		t.passes = max(1, int(math.Round(float64(t.passes)*t.Step.Seconds()/step.took())))
	}
	_, err := t.ask(request{Op: opOpen})
	return err
}

// saved names a checkpoint, and the generation of data in it.
type saved struct {
	round
	id, generation uint64
}

// save takes a checkpoint that must not be skipped, and the step after it.
func (t *team) save() (saved, error) {
	replies, err := t.step(opCheckpoint, true)
	if err != nil {
		return saved{}, err
	}
	if replies[0].Skipped != "" {
		return saved{}, fmt.Errorf("a required checkpoint was skipped: %s", replies[0].Skipped)
	}
	return saved{replies, replies[0].ID, t.generation - 1}, nil
}

// restore brings back a checkpoint, and checks every byte.
func (t *team) restore(want saved) (round, error) {
	replies, err := t.ask(request{Op: opRestore})
	if err != nil {
		return nil, err
	}
	if got := replies[0].ID; got != want.id {
		return nil, fmt.Errorf("checkpoint %d was restored, though %d is the newest", got, want.id)
	}
	_, err = t.ask(request{Op: opCheck, Generation: want.generation})
	return replies, err
}
