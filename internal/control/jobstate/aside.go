package jobstate

import (
	"context"
	"time"

	"halyard.example/kedge/internal/control/creds"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

// An aside is the word of a `kedge run` that does not have the job: it is starting, or could not start, or could not
// arrange for the next allocation. The next `kedge run` acts on the notice, and another may be writing that. So an aside
// has a file of its own, is only for those who watch, and stands only until there is a newer notice.
const asideKey = "notice-aside"

const (
	// StartingEvery is how often a `kedge run` says that it is still starting.
	StartingEvery = 5 * time.Second
	// StartingLapses is for how long that is believed. It allows for a slow store, and for clocks that differ.
	StartingLapses = 6 * StartingEvery
)

// PostAside writes an aside, unless the notice says that a `kedge run` has the job. If that one has died, this already shows.
func PostAside(ctx context.Context, st store.Store, state, reason string) error {
	n, err := Last(ctx, st)
	if err != nil || isSupervised(n) {
		return err
	}
	if err := store.CheckWriter(ctx, st, creds.Key); err != nil {
		return err
	}
	return write(ctx, st, asideKey, nil, &pb.Notice{State: state, Reason: reason, FollowsUnixMs: n.GetUnixMs()})
}

// NoteLoss leaves an aside for a `kedge run` that has died, and reports whether another of its guards had left the same.
func NoteLoss(ctx context.Context, st store.Store, reason string) (noted bool, err error) {
	if aside, err := load(ctx, st, asideKey); err != nil || aside.GetReason() == reason {
		return err == nil, err
	}
	n, err := Last(ctx, st)
	if err != nil {
		return false, err
	}
	return false, write(ctx, st, asideKey, nil, &pb.Notice{State: GaveUp, Reason: reason, FollowsUnixMs: n.GetUnixMs()})
}

// WithdrawAside lets the notice stand again.
func WithdrawAside(ctx context.Context, st store.Store) error { return st.Delete(ctx, asideKey) }

func isSupervised(n *pb.Notice) bool { return n.GetState() == Running || n.GetState() == Waiting }

func lastWord(ctx context.Context, st store.Store) (*pb.Notice, error) {
	n, err := Last(ctx, st)
	if err != nil || isSupervised(n) {
		return n, err
	}
	aside, err := load(ctx, st, asideKey)
	if err != nil || aside != nil && aside.FollowsUnixMs == n.GetUnixMs() {
		return aside, err
	}
	return n, nil
}
