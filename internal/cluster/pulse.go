package cluster

import (
	"context"
	"errors"
	"sync/atomic"
	"time"
)

// silentBeats heartbeats without a word end a session.
const silentBeats = 6

var errSilent = errors.New("it fell silent")

// pulse times one end of a session. It counts its own beats, not the clock, so a
// process that was frozen or starved does not blame the other end.
type pulse struct {
	missed atomic.Int32
	beats  chan struct{} // time to say something
}

// startPulse beats until ctx ends, and calls stop if the other end falls silent.
func startPulse(ctx context.Context, stop context.CancelCauseFunc, pace func() time.Duration) *pulse {
	p := &pulse{beats: make(chan struct{}, 1)}
	go func() {
		timer := time.NewTimer(pace())
		defer timer.Stop()
		for {
			select {
			case <-ctx.Done():
				return
			case <-timer.C:
			}
			if p.missed.Add(1) > silentBeats {
				stop(errSilent)
			}
			signal(p.beats)
			timer.Reset(pace())
		}
	}()
	return p
}

func (p *pulse) heard() { p.missed.Store(0) }
