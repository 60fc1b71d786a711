package demo

import (
	"context"
	"errors"
	"fmt"
	"time"

	"halyard.example/kedge/internal/lab/figures"
	"halyard.example/kedge/internal/lab/ocean"
	"halyard.example/kedge/internal/launch/local"
)

// run is one launch of the model.
type run struct {
	began   time.Time
	ranks   *local.Ranks
	log     *ocean.Log
	changed chan struct{}
}

func (d *demo) launch(ctx context.Context) (r *run, err error) {
	r = &run{began: time.Now(), changed: make(chan struct{}, 1)}
	calls := map[int64]ocean.Event{}
	r.log = &ocean.Log{OnEvent: func(event ocean.Event) {
		switch event.Kind {
		case ocean.Checkpoint:
			calls[event.Step] = event
		case ocean.Saved:
			if call, ok := calls[event.Step]; ok {
				d.say("step %d is saved; the slowest rank paused for %s", event.Step, figures.Seconds(call.Seconds))
			}
		case ocean.Durable:
			d.say("step %d is durable", event.Step)
		case ocean.Skipped:
			d.say("a checkpoint was skipped: %s", event.Detail)
		case ocean.Stopped:
			d.say("the model stopped with a last checkpoint at step %d", event.Step)
		case ocean.Finished:
			d.say("the model finished at step %d", event.Step)
		}
		select {
		case r.changed <- struct{}{}:
		default:
		}
	}}
	r.ranks, err = ocean.Start(ctx, d.cluster, d.place, d.model, r.log)
	return r, err
}

// await returns when the run has reported count events of a kind.
func (r *run) await(kind string, count int) error {
	for ended := false; len(r.log.Events(kind)) < count; {
		if ended {
			return errors.Join(fmt.Errorf("the model ended while the demo waited for a %q event", kind), r.ranks.Wait())
		}
		select {
		case <-r.changed:
		case <-r.ranks.Done():
			ended = true
		}
	}
	return nil
}
