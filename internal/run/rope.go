package run

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"halyard.example/kedge/internal/base/tick"
	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/launch/waits"
	"halyard.example/kedge/internal/node/briefing"
)

// A remote shell's connection can end while both its ends live, and can stay when one has died. So an agent's rope carries
// empty lines as beats, and a word when it is to end. A beat also ends the connection to a host that has restarted.
const dismissal = "end"

// beatingRope is the end that `kedge run` has.
type beatingRope struct{ io.WriteCloser }

func beatOn(rope io.WriteCloser) beatingRope {
	go func() {
		for {
			if _, err := fmt.Fprintln(rope); err != nil {
				return
			}
			time.Sleep(tick.Until(waits.CalmEvery))
		}
	}()
	return beatingRope{rope}
}

// Close does not wait, since the shell may be frozen.
func (r beatingRope) Close() error {
	go func() {
		fmt.Fprintln(r.WriteCloser, dismissal)
		r.WriteCloser.Close()
	}()
	return nil
}

// HoldRope returns when an agent of `kedge run` is to end. That is at the end of a rope with no beats, and at the word. If the
// connection is lost, copies in memory are first drained. If it falls silent, `kedge run` may only be suspended, so the user must halt the job.
func HoldRope(ctx context.Context, rope io.Reader, store, allocation string, diskless bool, asker *briefing.Asker) {
	held, release := context.WithCancel(ctx)
	defer release()
	var beat atomic.Pointer[time.Time] // the last
	go func() {
		defer release()
		for lines := bufio.NewScanner(rope); lines.Scan(); {
			if lines.Text() == dismissal {
				return
			} else if !asker.Hear(lines.Text()) {
				beat.Store(new(time.Now()))
			}
		}
		if beat.Load() != nil && diskless {
			AwaitIdle(held, store, allocation)
		}
	}()
	silent := func() bool { return beat.Load() != nil && time.Since(*beat.Load()) > waits.JoinWait }
	for rpc.Sleep(held, tick.Until(waits.CalmEvery)) {
		if !silent() {
			continue
		}
		// The halt ends with the cluster, so the other agents get two more turns in which to hear of it.
		if status := askInTurn(held, store); isIdle(status) && status.HaltUnixMs != 0 && rpc.Sleep(held, 2*waits.CalmEvery+waits.AskTimeout) && silent() {
			return
		}
	}
}
