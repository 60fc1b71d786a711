package notify

import (
	"context"
	"fmt"
	"sync"
	"time"

	"halyard.example/kedge/internal/base/tick"
	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/facts"
	"halyard.example/kedge/internal/launch/waits"
)

// Stall tells when a job has saved nothing for too long, once for each such spell. It has a clock of its own,
// since whatever holds the job up may hold its supervisor up too. A nil one does nothing.
type Stall struct {
	after time.Duration // 0: learned from the job

	mu     sync.Mutex
	id     uint64 // of the newest checkpoint
	step   *int64
	since  time.Time
	usual  time.Duration // the longest of the gaps between saves that were no stall, and the advised interval
	told   bool
	alarms int
	lastly string // that the log has said

	headway  facts.Headway
	followed time.Time
}

// WatchSaves sends Stalled until ctx ends.
func (h *Hook) WatchSaves(ctx context.Context, after time.Duration) *Stall {
	if h == nil {
		return nil
	}
	s := &Stall{after: after, since: time.Now()}
	go func() {
		for rpc.Sleep(ctx, tick.Until(waits.CalmEvery)) {
			if e, due := s.check(time.Now()); due {
				h.Send(e)
			}
		}
	}()
	return s
}

// Saved takes the newest checkpoint, whether or not that has changed, and the interval at which saves are advised.
func (s *Stall) Saved(id uint64, step int64, interval time.Duration, now time.Time) {
	if s == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.usual = max(s.usual, interval); id <= s.id {
		return
	}
	// One alarm may be a real stall. After two in a row, the job just saves that seldom.
	if !s.told || s.alarms > 1 {
		s.usual, s.alarms = max(s.usual, now.Sub(s.since)), 0
	}
	s.id, s.step, s.since, s.told = id, &step, now, false
}

// Follow leaves out the time in which the job waits for a restore or a last drain that gets on, unless the user has set the limit.
func (s *Stall) Follow(status *pb.Status, now time.Time) {
	if s == nil || s.after != 0 || status == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.headway.Update(now, status)
	awaited := status.Run.GetRestoring() != nil || status.Run.GetConnected() == 0 || status.Run.GetStop()
	if awaited && !s.followed.IsZero() && s.headway.Still(now, time.Time{}) < waits.StillLimit {
		s.since = s.since.Add(min(now.Sub(s.followed), now.Sub(s.since), waits.StillLimit))
	}
	s.followed = now
}

// Said takes a line of the log, which may be the cause.
func (s *Stall) Said(text string) {
	if s != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.lastly = text
	}
}

func (s *Stall) check(now time.Time) (e Event, due bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	limit, still := s.after, now.Sub(s.since)
	if limit == 0 {
		limit = max(waits.MinStall, 3*s.usual)
	}
	if s.told || still < limit {
		return Event{}, false
	}
	s.told, s.alarms = true, s.alarms+1
	return Event{Kind: Stalled, Step: s.step, Text: fmt.Sprintf("the job has saved nothing for %v; the last in its log is: %s", still.Round(time.Second), s.lastly)}, true
}
