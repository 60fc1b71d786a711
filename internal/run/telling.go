package run

import (
	"context"
	"fmt"

	"halyard.example/kedge/internal/control/jobstate"
	"halyard.example/kedge/internal/launch/notify"
)

// newHook returns nil for an errand, which does not run the job.
func newHook(c *Config, emit func(Event)) *notify.Hook {
	if c.isErrand() {
		return nil
	}
	store, _ := jobsStore(c) // a local cluster that cannot be opened fails the start, which the hook is to hear
	return notify.New(c.Notify, store, func(text string) { emit(Event{Kind: "notify", Text: text}) })
}

// ReportFailedStart has `kedge status` show that the job could not be started, and tells the user. Run does so for its own errors.
func (c *Config) ReportFailedStart(ctx context.Context, cause error) {
	if c.identify() != nil || len(c.Command) == 0 {
		return
	}
	hook := newHook(c, func(e Event) {
		if c.Log != nil {
			fmt.Fprintln(c.Log, "kedge run:", e.Text)
		}
	})
	defer hook.Close()
	hook.Send(notify.Event{Kind: notify.CannotStart, Text: cause.Error()})
	c.postAside(ctx, jobstate.GaveUp, couldNotStart+cause.Error())
}

const couldNotStart = "it could not start: "

// ending is how a `kedge run` has ended, as a person would ask.
type ending struct {
	Result
	err      error
	launched bool
	asked    bool // by a halt or a signal
	queued   bool // its next allocation is in the queue, or about to be
	goesOn   bool // in the next allocation, or in one that has the job
	stranded bool // it was to be requeued, and is not
}

// event has no kind for an end that needs no word.
func (e ending) event() notify.Event {
	told := notify.Event{Text: e.String()}
	if e.Durable != nil {
		told.Step = &e.Durable.Step
	}
	if e.err != nil {
		told.Text = e.err.Error()
	}
	erred := e.err != nil && !e.queued && (e.launched || !e.asked)
	gaveUp := e.Outcome == GaveUp && (e.Keepers != "" || !e.Ousted && !e.Elsewhere)
	unwanted := e.Outcome == Stopped && !e.asked && !e.goesOn
	switch stuck := unwanted && (e.Starved || e.stranded || !e.launched); {
	case erred || gaveUp || stuck:
		if told.Kind = notify.GaveUp; !e.launched {
			told.Kind = notify.CannotStart
		}
	case e.launched && e.Outcome == Finished:
		told.Kind = notify.Finished
	}
	return told
}
