package ocean

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"halyard.example/kedge/client"
	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/rankenv"
)

// The kinds of Event.
const (
	SetUp      = "set-up"     // with --set-up; Detail is "computed" or "recalled", and Seconds is the slowest rank's
	Started    = "started"    // from step 0, or with ID from a checkpoint; Seconds is the slowest rank's restore
	Stepped    = "stepped"    // the first step of this run is done
	Checkpoint = "checkpoint" // Seconds is the slowest rank's pause
	Saved      = "saved"
	Durable    = "durable"
	Skipped    = "skipped" // Detail is the reason
	Stopped    = "stopped" // after a last checkpoint, which took Seconds to be safe
	Finished   = "finished"
)

// Event is one line of rank 0's output.
type Event struct {
	Kind    string    `json:"event"`
	Time    time.Time `json:"time"`
	Step    int64     `json:"step"`
	ID      uint64    `json:"id,omitempty"`
	Seconds float64   `json:"seconds,omitempty"`
	Mode    string    `json:"mode,omitempty"`
	Detail  string    `json:"detail,omitempty"`
	Digest  string    `json:"digest,omitempty"` // of the whole state, with Stopped and Finished
}

// What rank 0 decides after a step.
const (
	carryOn = iota
	checkpointNow
	stopNow
)

// runner is one rank at work.
type runner struct {
	cfg        Config
	rank, size int
	model      *Model
	peers      *peers
	keeper     keeper
	out        *json.Encoder
	told       client.Status // as last reported
}

// Run is the whole life of one rank's process: it restores if it can, then steps
// to the end or until it is told to stop. Rank 0 writes events to out. Run
// returns at once when a neighbour dies, and the process must then exit.
func Run(ctx context.Context, cfg Config, out io.Writer) error {
	rank, size, err := rankenv.Get()
	if err != nil {
		return err
	}
	if size == 0 {
		size = 1
		os.Setenv("KEDGE_RUN", rand.Text())
	}
	if err := cfg.Check(size); err != nil {
		return err
	}
	if rank > 0 {
		out = io.Discard
	}
	r := &runner{cfg: cfg, rank: rank, size: size, out: json.NewEncoder(out)}
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	result := make(chan error, 1)
	go func() { result <- r.run(ctx, abort) }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (r *runner) run(ctx context.Context, abort func(error)) (err error) {
	book := newAddressBook(os.Getenv("KEDGE_STORE")+cmp.Or(os.Getenv("KEDGE_RUN"), rankenv.Launch()), r.size, r.cfg.Hosts, r.cfg.Port)
	if r.peers, err = meet(ctx, book, r.rank, abort); err != nil {
		return err
	}
	if r.model, err = emptyModel(r.cfg.Grid, r.rank, r.size); err != nil {
		return err
	}
	switch r.cfg.Mode {
	case None:
		r.keeper = noKeeper{}
	case Files:
		r.keeper, err = openFiles(ctx, r.model.Fields(), r.peers, r.rank)
	default:
		r.keeper, err = openKedge(r.cfg, r.model, r.rank, r.size)
	}
	if err != nil {
		return err
	}
	if err := r.setUp(); err != nil {
		return err
	}
	step, err := r.start()
	if err != nil {
		return err
	}
	end, err := r.advance(step)
	if err != nil {
		return err
	}
	digest, err := r.peers.reduce(r.model.digest(), sum)
	if err != nil {
		return err
	}
	end.Digest = fmt.Sprintf("%016x", digest)
	r.peers.leave()
	return errors.Join(r.emit(end), r.keeper.close())
}

func (r *runner) setUp() error {
	defer r.model.stir()
	if r.cfg.SetUp == 0 {
		r.model.shapeSeabed()
		return nil
	}
	began := time.Now()
	recalled, err := r.keeper.setUp(r.model.depth, func() {
		r.model.shapeSeabed()
		time.Sleep(r.cfg.SetUp)
	})
	if err != nil {
		return err
	}
	event := Event{Kind: SetUp, Detail: map[bool]string{true: "recalled", false: "computed"}[recalled]}
	event.Seconds, err = r.slowest(began)
	return errors.Join(err, r.emit(event))
}

// start returns the step that the state is at.
func (r *runner) start() (int64, error) {
	began := time.Now()
	info, err := r.keeper.restore()
	if errors.Is(err, client.ErrNone) {
		info = client.Info{}
	} else if err != nil {
		return 0, err
	}
	if info.Step > r.cfg.Steps {
		return 0, errcode.New(errcode.Invalid, "the newest checkpoint is at step %d, past the end at %d; raise --steps", info.Step, r.cfg.Steps)
	}
	r.told = r.keeper.status()
	seconds, err := r.slowest(began)
	return info.Step, errors.Join(err, r.emit(Event{Kind: Started, Step: info.Step, ID: info.ID, Seconds: seconds}))
}

// advance steps on from first, and returns the event that ends the run.
func (r *runner) advance(first int64) (Event, error) {
	for step := first + 1; step <= r.cfg.Steps; step++ {
		if err := r.model.step(step-1, r.peers, r.keeper.beforeWrite); err != nil {
			return Event{}, err
		}
		time.Sleep(r.cfg.Pace)
		if step == first+1 {
			if err := r.emit(Event{Kind: Stepped, Step: step}); err != nil {
				return Event{}, err
			}
		}
		decision, err := r.peers.broadcast(r.decide(step))
		if err == nil && decision == checkpointNow {
			err = r.checkpoint(step)
		}
		if err == nil && decision == stopNow {
			return r.stop(step)
		}
		if err := errors.Join(err, r.tell(step)); err != nil {
			return Event{}, err
		}
	}
	return Event{Kind: Finished, Step: r.cfg.Steps}, nil
}

func (r *runner) decide(step int64) uint64 {
	if r.rank > 0 || r.cfg.Mode == None {
		return carryOn
	}
	advice := r.keeper.advise()
	switch {
	case advice.Stop || step == r.cfg.StopAt:
		return stopNow
	case step == r.cfg.Steps:
		return carryOn
	case r.cfg.Every == 0 && advice.Checkpoint, r.cfg.Every > 0 && step%r.cfg.Every == 0:
		return checkpointNow
	}
	return carryOn
}

func (r *runner) checkpoint(step int64) error {
	began := time.Now()
	last := r.cfg.Every > 0 && step+r.cfg.Every >= r.cfg.Steps // kedge run fails a job whose last is skipped
	if err := r.keeper.checkpoint(step, last, false); err != nil && !errors.Is(err, client.ErrSkipped) {
		return err
	}
	seconds, err := r.slowest(began)
	return errors.Join(err, r.emit(Event{Kind: Checkpoint, Step: step, Seconds: seconds, Mode: r.keeper.status().Mode}))
}

func (r *runner) stop(step int64) (Event, error) {
	began := time.Now()
	if err := r.keeper.checkpoint(step, true, true); err != nil {
		return Event{}, fmt.Errorf("the last checkpoint, of step %d: %w", step, err)
	}
	seconds, err := r.slowest(began)
	return Event{Kind: Stopped, Step: step, ID: r.keeper.status().Saved.ID, Seconds: seconds}, errors.Join(err, r.tell(step))
}

// slowest returns, on rank 0, the longest time that any rank has spent since its began.
func (r *runner) slowest(began time.Time) (seconds float64, err error) {
	longest, err := r.peers.reduce(uint64(time.Since(began)), largest)
	return time.Duration(longest).Seconds(), err
}

// tell reports what has become of earlier checkpoints.
func (r *runner) tell(step int64) (err error) {
	if r.rank > 0 {
		return nil
	}
	now := r.keeper.status()
	if now.Saved != r.told.Saved {
		err = r.emit(Event{Kind: Saved, Step: now.Saved.Step, ID: now.Saved.ID})
	}
	if now.Durable != r.told.Durable {
		err = errors.Join(err, r.emit(Event{Kind: Durable, Step: now.Durable.Step, ID: now.Durable.ID}))
	}
	for range now.Skips - r.told.Skips {
		err = errors.Join(err, r.emit(Event{Kind: Skipped, Step: step, Detail: now.SkipReason}))
	}
	r.told = now
	return err
}

func (r *runner) emit(event Event) error {
	event.Time = time.Now()
	return r.out.Encode(event)
}
