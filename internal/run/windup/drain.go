package windup

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"halyard.example/kedge/internal/base/errcode"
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
	found  *findings
}

// findings are as in pb.Leaving.
type findings struct{ stuck, forgone atomic.Bool }

func (l *lastDrain) start(ctx context.Context) {
	if l.cancel == nil {
		ctx, l.cancel = context.WithCancel(ctx)
		l.found = new(findings)
		go follow(ctx, l.store, l.found)
	}
}

func (l *lastDrain) stop() {
	if l.cancel != nil {
		l.cancel()
		l.cancel = nil
	}
}

func (l *lastDrain) standing() (stuck, forgone bool) {
	stuck = l.cancel != nil && l.found.stuck.Load()
	return stuck, stuck && l.found.forgone.Load()
}

// follow keeps a request for the drain open, and notes whether that has long stood still.
func follow(ctx context.Context, store string, found *findings) {
	var headway facts.Headway
	var asking atomic.Bool
	began, looked := time.Now(), time.Now()
	for pause := time.Duration(0); rpc.Sleep(ctx, pause); pause, looked = 2*waits.LookEvery, time.Now() {
		status := reach.StatusWithin(ctx, store, timing.StoreRead)
		if time.Since(looked) > waits.StillLimit/2 { // this process has stood still too
			began = time.Now()
		}
		headway.Update(time.Now(), status)
		found.stuck.Store(headway.Still(time.Now(), began) > waits.StillLimit)
		if status != nil && !asking.Swap(true) {
			go func() {
				defer asking.Store(false)
				err := reach.Ask(ctx, store, &pb.Command{Verb: pb.Command_DRAIN, Wait: true, Last: !status.Supervised})
				found.forgone.Store(isForgone(err, reach.StatusWithin(ctx, store, timing.StoreRead)))
			}()
		}
	}
}

// isForgone reports whether a drain has brought the store all that is in reach, and the user has given the word to do without the rest.
func isForgone(answer error, after *pb.Status) bool {
	outOfReach := errcode.CodeOf(answer) == errcode.Lost || errcode.CodeOf(answer) == errcode.Unreachable
	drainable := slices.ContainsFunc(after.GetCheckpoints(), func(c *pb.CheckpointInfo) bool {
		return c.Whole && c.State == pb.StateSaved && (c.Pinned || c.Owed || c.Id == after.Choice)
	})
	return outOfReach && facts.Tells(after) && after.HaltUnixMs != 0 && !after.Supervised && !drainable
}

// tell is the last word of the leader's agent.
func (a Agent) tell(step *int64) {
	e := notify.Event{Kind: notify.GaveUp, Step: step, Text: "`kedge run` has been lost, so its agents have ended the job. The same command resumes it"}
	hook := notify.New(a.Notify, a.Store, func(string) {}) // the log went to `kedge run`
	hook.Send(e)
	hook.Close()
}
