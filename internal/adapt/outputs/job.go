package outputs

import (
	"context"

	"halyard.example/kedge/client"
	"halyard.example/kedge/internal/control/setup"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/facts"
	"halyard.example/kedge/internal/store"
)

// job is whose outputs a Guard has.
type job struct {
	store      string
	run        *pb.RunStatus
	newest     uint64 // its checkpoint
	hasOutputs bool   // in that
}

// Observe gives the job's store, and the leader's latest word. Call it before each move.
func (k *Guard) Observe(store string, status *pb.Status) {
	if k == nil {
		return
	}
	k.job.Store(&job{store, status.GetRun(), facts.Newest(status).GetId(), status.GetOutputs()})
	// A rollback commits its source's record again, and the source may go once the job has saved.
	listed := map[uint64]*pb.CheckpointInfo{}
	for _, c := range status.GetCheckpoints() {
		listed[c.Id] = c
	}
	for id, c := range listed {
		if source := listed[c.Parent]; source != nil && source.TakenUnixMs == c.TakenUnixMs && source.Step == c.Step {
			k.sources.Store(id, source.Id)
		}
	}
}

// firstID returns the ID under which a checkpoint's data was first saved.
func (k *Guard) firstID(id uint64) uint64 {
	if source, is := k.sources.Load(id); is {
		return k.firstID(source.(uint64))
	}
	return id
}

func (k *Guard) latestRun() *pb.RunStatus {
	if j := k.job.Load(); j != nil {
		return j.run
	}
	return nil
}

// readStamp does not wait long, since a job goes on while its store is down. The next move tries again.
func (k *Guard) readStamp(ctx context.Context) {
	j := k.job.Load()
	if j == nil || k.stamp != 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, storeSilence)
	defer cancel()
	read := make(chan uint64, 1)
	go func() { read <- stampOf(ctx, j.store) }()
	select {
	case k.stamp = <-read:
	case <-ctx.Done():
	}
}

func stampOf(ctx context.Context, location string) uint64 {
	st, err := store.Open(location)
	if err != nil {
		return 0
	}
	defer st.Close()
	entry, _, err := ledger.LastGood(ctx, st)
	if err != nil {
		return 0
	}
	return setup.Origin{Identity: entry.Identity}.Stamp()
}

// cutAbandoned empties the outputs that only lost work has written, such as that of a rank which the job no longer has.
func (k *Guard) cutAbandoned(ctx context.Context, run string) error {
	latest := k.latestRun()
	if latest.GetId() != run || latest.GetRestoredId() == 0 {
		return nil
	}
	return k.each(ctx, func(name string) error { return client.CutAbandonedOutput(name, run, k.firstID(latest.RestoredId)) })
}
