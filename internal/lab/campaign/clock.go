package campaign

import (
	"bufio"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"
)

// The kinds of event. The model tells of the first group, in rig/model.c, and the trial of the second.
const (
	placed    = "placed" // N is a rank, and Text its host
	started   = "started"
	setUpDone = "set-up"
	restored  = "restored" // N is the step, here and below
	stepped   = "step"     // Paused is what a checkpoint before it cost the slowest rank
	saving    = "saving"
	stopping  = "stopping" // the last checkpoint of an allocation begins
	digested  = "digest"
	launched  = "launch"

	granted     = "granted" // N is the number of nodes
	released    = "released"
	shrunk      = "shrunk"       // N is the number of nodes that the allocation has left
	keepersCame = "keepers-came" // N is the number of nodes of a small job
	keepersLeft = "keepers-left"
	struck      = "struck"  // a fault has taken a node from the job
	slowed      = "slowed"  // a node has become slow
	fetched     = "fetched" // a person was needed; N is 1 if the job held no nodes meanwhile
)

// event is one line of the outside clock's record.
type event struct {
	At     time.Duration `json:"at_ns"`
	Kind   string        `json:"kind"`
	N      int64         `json:"n,omitempty"`
	Paused time.Duration `json:"paused_ns,omitempty"`
	Text   string        `json:"text,omitempty"`
}

// clock dates events as it hears them, so it trusts neither the job's clock nor a library's.
type clock struct {
	began time.Time

	mu     sync.Mutex
	events []event
	news   chan struct{} // closed at the next event
}

func newClock() *clock { return &clock{began: time.Now(), news: make(chan struct{})} }

func (c *clock) now() time.Duration { return time.Since(c.began) }

func (c *clock) note(e event) {
	c.mu.Lock()
	defer c.mu.Unlock()
	e.At = c.now()
	c.events = append(c.events, e)
	close(c.news)
	c.news = make(chan struct{})
}

// listen notes the lines that the job writes, until the pipe is closed.
func (c *clock) listen(pipe io.Reader) {
	for lines := bufio.NewScanner(pipe); lines.Scan(); {
		var e event
		var paused float64
		_, _ = fmt.Sscan(lines.Text(), &e.Kind, &e.N, &paused, &e.Text) // most lines end early
		e.Paused = times(paused, time.Second)
		c.note(e)
	}
}

// record returns the events so far, and a channel that is closed at the next.
func (c *clock) record() ([]event, <-chan struct{}) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clip(c.events), c.news
}

// since returns the events after the last of a kind, or none if there was no such event.
func (c *clock) since(kind string) []event {
	events, _ := c.record()
	for i, e := range slices.Backward(events) {
		if e.Kind == kind {
			return events[i+1:]
		}
	}
	return nil
}

func ofKind(events []event, kind string) (all []event) {
	for _, e := range events {
		if e.Kind == kind {
			all = append(all, e)
		}
	}
	return all
}
