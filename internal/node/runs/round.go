package runs

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/format/arrays"
	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/ranks"
	"halyard.example/kedge/internal/node/board"
	"halyard.example/kedge/internal/node/restore"
	"halyard.example/kedge/internal/node/snapshot"
	"halyard.example/kedge/internal/node/tier"
)

// roundShift is where a round's number has the rank's checkpoint calls.
const roundShift = 20

// round is one choice of checkpoint, for the ranks here.
type round struct {
	run      *run
	id       uint64
	members  int
	choice   *pb.Choice
	chosen   func() // lets second copies and drains go on
	restored uint32
	reread   bool
	arrays   []uint64         // see pb.RoundReport; replaced, never changed
	loaded   map[string]int64 // likewise
	err      error            // the first failure here
	noRoom   map[uint32]error // why each of those ranks waits for a buffer
	tiers    restore.Tally
	known    map[uint64]*restore.Known

	resharding resharding
}

// recovery is one rank's part in a round. Its shard is prefetched in the background from the probe on.
type recovery struct {
	round  *round
	cancel context.CancelFunc // nil until the prefetch starts, and once it has yielded its memory
	shard  *bundle.Shard      // once the index is read
	buffer *tier.Buffer       // once there is one, until the rank has copied it
	arrays []*pb.Array        // that any rank can load, once the probe is answered
	front  front
	window *restore.Window // in place of those two, while it is open
	slid   bool            // the rank has had its shard through that
	err    error
	told   bool   // the probe has been answered
	wished bool   // for other blocks than the rank saved
	ended  bool   // the prefetch has
	copied func() // set once the rank has begun to copy; it ends the restore's precedence
}

// isBusy reports whether a restore is under way, or may be about to be. A rank
// that has probed and does other work is not.
func (rs *recovery) isBusy() bool {
	return rs != nil && (rs.round.choice == nil || rs.round.choice.Id != 0 && !rs.ended && rs.window == nil && !rs.yielded() || rs.copied != nil)
}

// restoring reports whether the rank is in a round that may give it a checkpoint.
// One that found none stays in its round, and its next call is a checkpoint.
func (k *rank) restoring() bool {
	return k.restore != nil && (k.restore.round.choice == nil || k.restore.round.choice.Id != 0)
}

func (rs *recovery) release() {
	if rs.buffer != nil {
		rs.buffer.Release()
		rs.buffer = nil
	}
}

// stop ends the prefetch, and lets go of what it holds.
func (rs *recovery) stop() {
	if rs.cancel != nil {
		rs.cancel()
	}
	if rs.window != nil {
		rs.window.Leave()
	}
	if rs.copied != nil {
		rs.copied()
	}
	rs.release()
}

// awaitRound is Board.Await for the rank's own restore, or for the leader's word on it.
func (k *rank) awaitRound(ctx context.Context, done func() bool) error {
	return k.restoreNews.Await(ctx, k.host, done)
}

func (r *run) wakeRestores() {
	for _, k := range r.ranks {
		k.restoreNews.Fire()
	}
}

func (k *rank) joinRound() *recovery {
	r := k.run
	r.called(true)
	if k.restore == nil {
		id := k.calls<<roundShift + k.restores
		rd := r.rounds[id]
		if rd == nil {
			rd = &round{run: r, id: id, known: map[uint64]*restore.Known{}, noRoom: map[uint32]error{}}
			r.rounds[id] = rd
			rd.chosen = k.host.Sched.Restoring.Hold()
			time.AfterFunc(choiceGrace, rd.chosen)
		}
		rd.members++
		rd.obey()
		k.restore = &recovery{round: rd}
		k.host.Notify()
	}
	return k.restore
}

func (k *rank) leaveRound() {
	rs := k.restore
	if rs == nil {
		return
	}
	k.restore = nil
	rs.stop()
	rs.round.members--
	rs.round.obey()
	k.host.Notify()
}

// obey takes the round's choice from the last orders, and forgets a round that nobody needs.
func (rd *round) obey() {
	r := rd.run
	for _, c := range r.orders.Choices {
		switch {
		case c.Round != rd.id || rd.decided():
		case rd.choice != nil && c.Error == "" && c.Id != rd.choice.Id:
			rd.fail(errcode.New(errcode.Unreachable, "the choice of checkpoint changed during the restore; probe again"))
		default:
			rd.choice = c
			rd.chosen()
		}
	}
	if rd.members == 0 {
		rd.resharding.stop()
	}
	if rd.members == 0 && (rd.err == nil || rd.decided()) {
		delete(r.rounds, rd.id)
		r.host.Notify()
	}
}

// verdict returns the error with which the leader ended the round.
func (rd *round) verdict() error {
	switch {
	case rd.choice.GetRestored():
		return nil
	case rd.run.refused != nil:
		return rd.run.refused
	case rd.choice.GetError() != "":
		return errcode.New(codeOr(rd.choice.ErrorCode, errcode.System), "%s", rd.choice.Error)
	}
	return nil
}

func (rd *round) decided() bool { return rd.choice.GetRestored() || rd.verdict() != nil }

func (rd *round) fail(err error) {
	if rd.err == nil && !rd.decided() {
		rd.err = err
		rd.run.host.Log.Warn("a restore failed", "run", rd.run.id, "checkpoint", rd.choice.GetId(), "error", err)
		rd.run.host.Notify()
	}
}

func (rd *round) noRoomFor(rank uint32) restore.NoRoom {
	return func(why error) error {
		if (rd.noRoom[rank] == nil) != (why == nil) {
			if rd.noRoom[rank] = why; why == nil {
				delete(rd.noRoom, rank)
			}
			rd.run.host.Notify()
		}
		return rd.verdict()
	}
}

func (rd *round) source(rank uint32) *pb.Source {
	for _, s := range rd.choice.GetSources() {
		if ranks.Contains(s.Bundle.GetRanks(), rank) {
			return s
		}
	}
	return nil
}

func (rd *round) report() *pb.RoundReport {
	report := &pb.RoundReport{Round: rd.id, Restored: rd.restored, Reread: rd.reread, Tiers: rd.tiers.Report(), Arriving: rd.tiers.Arriving(), Wish: rd.resharding.sent, Arrays: rd.arrays, Loaded: rd.loaded}
	report.Ahead = rd.run.host.sources.ReadAheadOf(func(bundle uint64) bool {
		return rd.known[bundle] != nil || slices.ContainsFunc(rd.choice.GetRoute().GetSources(), func(s *pb.Source) bool { return s.Bundle.Id == bundle })
	})
	for _, k := range rd.run.ranks {
		if k.restore != nil && k.restore.round == rd && k.untold {
			report.Untold++
		}
	}
	report.Told = uint32(rd.members) - report.Untold
	if len(rd.noRoom) > 0 {
		report.NoRoom = board.Text(rd.noRoom[slices.Min(slices.Collect(maps.Keys(rd.noRoom)))])
	}
	if rd.err != nil {
		report.Error, report.ErrorCode = board.Text(rd.err), int32(errcode.CodeOf(rd.err))
		if lost, ok := errors.AsType[*restore.LostError](rd.err); ok {
			report.CorruptBundle = lost.Bundle
		} else if unreached, ok := errors.AsType[*restore.UnreachedError](rd.err); ok {
			report.UnreachedBundle = unreached.Bundle
		}
	}
	return report
}

// Untold implements snapshot.Rank.
func (k *rank) Untold(untold bool) {
	k.host.Lock()
	defer k.host.Unlock()
	k.untold = untold
}

// Probe implements snapshot.Rank.
func (k *rank) Probe(ctx context.Context) (info snapshot.Info, _ []snapshot.Region, failure error) {
	k.host.Lock()
	defer k.host.Unlock()
	defer func() {
		if info.ID == 0 {
			k.unrestored = failure
			k.compute()
		}
	}()
	k.seat.Wait()
	rs := k.joinRound()
	rd := rs.round
	// A probe that times out leaves the rank in the round, where the others still are.
	err := k.awaitRound(ctx, func() bool {
		if k.impostor() {
			return true
		}
		// The rank's try at this round has ended already, over an earlier connection or for want of one.
		for rd.choice.GetRestored() || k.behind > 0 && rd.choice.GetError() != "" {
			k.leaveRound()
			k.restores, k.behind = k.restores+1, k.behind-min(k.behind, 1)
			rs = k.joinRound()
			rd = rs.round
		}
		if rd.choice != nil {
			k.behind = 0 // any other tries were its own, while the rest waited here
		}
		k.startPrefetch(rs)
		return rd.verdict() != nil || rd.choice != nil && rd.choice.Id == 0 || rd.otherSize() != 0 || rs.shard != nil || rs.err != nil
	})
	switch {
	case err != nil:
		return snapshot.Info{}, nil, err
	case k.impostor():
		// The round's choice was made for the earlier launch, before what that saved.
		k.leaveRound()
		return snapshot.Info{}, nil, reusedRun(k.run.id)
	case rd.verdict() == nil && rd.choice.Id == 0:
		k.reviewOffer() // so that the job's first call need not wait for a busy agent
		return snapshot.Info{Note: rd.choice.Note}, nil, nil
	case rd.verdict() == nil && rd.otherSize() != 0:
		return rs.probed(), outlines(rd.choice.Route.Atlas.GetArrays()), nil
	case rd.verdict() != nil || rs.shard == nil:
		chosen := snapshot.Info{ID: rd.choice.GetId(), Step: rd.choice.GetStep()}
		return snapshot.Info{}, nil, &snapshot.FailedChoice{Info: chosen, Err: k.endRestore(ctx, rs.err)}
	}
	return rs.probed(), slices.Clone(rs.shard.Regions), nil
}

// probed keeps the list of arrays, since a verdict would take it from the choice.
func (rs *recovery) probed() snapshot.Info {
	rd, c := rs.round, rs.round.choice
	rs.arrays, rs.told = arrays.Shared(c.Route.GetAtlas()), true
	return snapshot.Info{ID: c.Id, Step: c.Step, Note: c.Note, OtherSize: rd.otherSize(), Arrays: uint32(len(rs.arrays))}
}

// Restored implements snapshot.Rank.
func (k *rank) Restored(ctx context.Context, reread bool, failure error) error {
	k.host.Lock()
	defer k.host.Unlock()
	defer k.compute()
	k.run.called(false)
	if k.restore == nil {
		return errNoProbe
	}
	if rd := k.restore.round; failure == nil {
		rd.restored, rd.reread = rd.restored+1, reread
		k.host.Notify()
	} else {
		rd.fail(errcode.New(errcode.CodeOf(failure), "rank %d: %w", k.id, failure))
	}
	return k.endRestore(ctx, failure)
}

// endRestore waits for the leader's verdict, so that it knows of a failure
// before the rank probes again, and moves the rank to its next round.
func (k *rank) endRestore(ctx context.Context, failure error) error {
	rd := k.restore.round
	k.restore.release()
	err := k.awaitRound(ctx, rd.decided)
	k.run.called(false)
	k.leaveRound()
	k.restores++
	if rd.choice.GetRestored() {
		k.run.unsafe, k.layout = nil, snapshot.Relayout{Resharded: rd.choice.Resharded, Dropped: rd.choice.Dropped, Unloaded: rd.choice.Unloaded}
		k.reviewOffer()
	}
	k.unrestored = rd.answer(failure, err)
	if errcode.CodeOf(k.unrestored) == errcode.Overtaken && !k.untold { // it has come back into the round over another connection
		k.unrestored = errcode.New(errcode.Unreachable, "%v; probe again", k.unrestored)
	}
	return k.unrestored
}

// answer is what a rank is told, given its own failure and what cut short its wait for the verdict.
func (rd *round) answer(failure, cut error) error {
	// Holders that have no copy may have collected it for a newer run. Only the leader can tell that from a loss.
	if errcode.CodeOf(failure) == errcode.Lost {
		return cmp.Or(rd.run.refused, cut, failure)
	}
	return cmp.Or(failure, cut, rd.verdict())
}
