package windup

import (
	"context"
	"sync/atomic"
	"time"

	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/facts"
	"halyard.example/kedge/internal/launch/notify"
	"halyard.example/kedge/internal/launch/waits"
	"halyard.example/kedge/internal/run/reach"
)

// lastDrain is what the leader's agent does in the place of `kedge run`.
type lastDrain struct {
	store  string
	cancel context.CancelFunc // nil unless it is under way
	stuck  *atomic.Bool
}

func (l *lastDrain) start(ctx context.Context) {
	if l.cancel == nil {
		ctx, l.cancel = context.WithCancel(ctx)
		l.stuck = new(atomic.Bool)
		go follow(ctx, l.store, l.stuck)
	}
}

func (l *lastDrain) stop() {
	if l.cancel != nil {
		l.cancel()
		l.cancel = nil
	}
}

func (l *lastDrain) isStuck() bool { return l.cancel != nil && l.stuck.Load() }

// follow keeps a request for the drain open, and notes whether that has long stood still.
func follow(ctx context.Context, store string, stuck *atomic.Bool) {
	var headway facts.Headway
	var asking atomic.Bool
	began, looked := time.Now(), time.Now()
	for pause := time.Duration(0); rpc.Sleep(ctx, pause); pause, looked = 2*waits.LookEvery, time.Now() {
		status := reach.StatusWithin(ctx, store, timing.StoreRead)
		if time.Since(looked) > waits.StillLimit/2 { // this process has stood still too
			began = time.Now()
		}
		headway.Update(time.Now(), status)
		stuck.Store(headway.Still(time.Now(), began) > waits.StillLimit)
		if status != nil && !asking.Swap(true) {
			go func() {
				defer asking.Store(false)
				_ = reach.Ask(ctx, store, &pb.Command{Verb: pb.Command_DRAIN, Wait: true, Last: !status.Supervised}) // the orders show whether it has worked
			}()
		}
	}
}

// tell is the last word of the leader's agent.
func (a Agent) tell(step *int64) {
	e := notify.Event{Kind: notify.GaveUp, Step: step, Text: "`kedge run` has been lost, so its agents have ended the job. The same command resumes it"}
	hook := notify.New(a.Notify, a.Store, func(string) {}) // the log went to `kedge run`
	hook.Send(e)
	hook.Close()
}
