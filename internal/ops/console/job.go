package console

import (
	"cmp"
	"context"

	"halyard.example/kedge/internal/control/creds"
	"halyard.example/kedge/internal/control/health"
	"halyard.example/kedge/internal/control/jobstate"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

// lookAtJob is Look with the store's room and the notice of `kedge run`. If no leader
// answers and the store has word of the job, the error is a health.Silence.
func (c *Console) lookAtJob(ctx context.Context) (*pb.Status, error) {
	s, err := c.Look(ctx, true)
	if err == nil {
		c.listing.forget()
	}
	ctx, cancel := context.WithTimeout(ctx, min(noticeTimeout, cmp.Or(c.Timeout, noticeTimeout)))
	defer cancel()
	if err == nil && s.StoreError == "" {
		s.StoreFreeBytes, s.StartBarred = c.storeFree(ctx), c.startBarred(ctx)
	}
	if run := s.GetRun(); run.GetConnected() > 0 && !run.Failed && !run.Ended {
		return s, nil
	}
	told, unread := jobstate.Read(ctx, c.client.Store())
	if unread == nil {
		c.told.Store(told)
	} else if last := jobstate.Current(c.told.Load(), s); health.StandsStill(last.GetState()) {
		told = last // a store that fails must not clear an alert
	}
	if err == nil {
		if s.Notice = jobstate.Current(told, s); told == nil && unread != nil {
			s.Notice = &pb.Notice{State: health.Unknown, Reason: unread.Error()}
		}
		return s, nil
	}
	// A store that fails shows in the error of the look.
	silence := &health.Silence{Cause: err, Notice: told}
	if entry, unread := ledger.Read(ctx, c.client.Store()); unread == nil {
		silence.Timesheet = jobstate.Timesheet(ctx, c.client.Store(), entry)
		silence.Store, _ = ledger.ReadView(ctx, c.client.Store())
	}
	if told == nil && silence.Timesheet == nil && !ledger.HasSaved(silence.Store.Ledger) {
		return nil, err
	}
	silence.StartBarred = c.startBarred(ctx)
	c.addKept(ctx, silence)
	return nil, silence
}

func (c *Console) storeFree(ctx context.Context) *int64 {
	ctx, cancel := context.WithTimeout(ctx, glanceTimeout)
	defer cancel()
	if free, known := store.Free(ctx, c.client.Store()); known {
		return &free
	}
	return nil
}

// startBarred returns why the next agents would refuse to start, if they are known to.
func (c *Console) startBarred(ctx context.Context) string {
	ctx, cancel := context.WithTimeout(ctx, glanceTimeout)
	defer cancel()
	if err := creds.BarsStart(ctx, c.client.Store()); err != nil {
		return err.Error()
	}
	return ""
}
