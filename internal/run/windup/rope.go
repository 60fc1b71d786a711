package windup

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"halyard.example/kedge/internal/base/tick"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/launch/waits"
	"halyard.example/kedge/internal/node/briefing"
)

// A remote shell's connection can end while both its ends live, and can stay when one has died. So an agent's rope carries
// empty lines as beats, and a word when it is to end. A beat also ends the connection to a host that has restarted.
const dismissal = "end"

// heldRope is the end that `kedge run` has.
type heldRope struct{ io.WriteCloser }

// BeatOn keeps an agent's rope beating. To close the result dismisses the agent.
func BeatOn(rope io.WriteCloser) io.WriteCloser {
	go func() {
		for {
			if _, err := fmt.Fprintln(rope); err != nil {
				return
			}
			time.Sleep(tick.Until(waits.CalmEvery))
		}
	}()
	return Dismissible(rope)
}

// Dismissible is for a rope with no beats, whose end is otherwise that of `kedge run`.
func Dismissible(rope io.WriteCloser) io.WriteCloser { return heldRope{rope} }

// Close does not wait, since the shell may be frozen.
func (r heldRope) Close() error {
	go func() {
		fmt.Fprintln(r.WriteCloser, dismissal)
		r.WriteCloser.Close()
	}()
	return nil
}

// HoldRope returns when an agent of `kedge run` is to end. That is at the word, and at the end of a rope with no beats.
// While any other rope is cut or silent, the agent takes its part in ending a job whose `kedge run` may be lost.
func (a Agent) HoldRope(ctx context.Context, rope io.Reader, asker *briefing.Asker) {
	held, release := context.WithCancel(ctx)
	defer release()
	var beat atomic.Pointer[time.Time] // the last
	ended := make(chan struct{})
	go func() {
		for lines := bufio.NewScanner(rope); lines.Scan(); {
			if lines.Text() == dismissal {
				release()
				return
			} else if !asker.Hear(lines.Text()) {
				beat.Store(new(time.Now()))
			}
		}
		if beat.Load() == nil {
			a.outlastScript(held)
			release()
		} else {
			close(ended)
		}
	}()
	// Agents look only at each beat, and all must have spoken by the time that the leader may call the job abandoned.
	const silentAfter = timing.LauncherLost - 2*waits.CalmEvery
	state := func() cause {
		select {
		case <-ended:
			return cut
		default:
		}
		if last := beat.Load(); last != nil && time.Since(*last) > silentAfter {
			return silent
		}
		return none
	}
	for held.Err() == nil && (state() == none || !a.windUp(held, state)) {
		select {
		case <-held.Done():
		case <-ended:
		case <-tick.After(waits.CalmEvery):
		}
	}
}

// termWait is how long Slurm may take from the death of a job's script to its signal for the other steps.
const termWait = 2 * time.Second

// outlastScript keeps an agent for the guards' drain, if Slurm is ending the job whose `kedge run` has been killed. Slurm bounds that wait.
func (a Agent) outlastScript(ctx context.Context) {
	if a.Terminated == nil {
		return
	}
	select {
	case <-a.Terminated:
		a.AwaitIdle(ctx)
	case <-ctx.Done():
	case <-time.After(termWait):
	}
}
