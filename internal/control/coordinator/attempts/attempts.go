// Package attempts commits and saves the current run's checkpoint calls, or skips them.
package attempts

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/coordinator/confirm"
	"halyard.example/kedge/internal/control/coordinator/copies"
	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/control/coordinator/roles"
	"halyard.example/kedge/internal/control/coordinator/runs"
	"halyard.example/kedge/internal/control/coordinator/storework"
	"halyard.example/kedge/internal/control/coordinator/term"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/ranks"
)

// Attempts takes the current run's calls as far as their saves.
type Attempts struct {
	cat       catalog.Catalog
	term      *term.Term
	fleet     *fleet.Fleet
	roles     *roles.Roles
	copies    *copies.Copies
	confirmer *confirm.Confirmer
	runs      *runs.Runs
	work      *storework.Work

	calls
	memoryState

	lastCommit uint64 // by this leader, of a call made at lastCalled
	lastCalled time.Time

	oldestUnsaved *pb.Checkpoint
	unsavedSince  time.Time        // when it became the oldest
	unannounced   []*pb.Checkpoint // saved with their manifests, and waiting for the store log
}

// New returns the Attempts of a new leader.
func New(tm *term.Term, fl *fleet.Fleet, ro *roles.Roles, cp *copies.Copies, wi *confirm.Confirmer, ru *runs.Runs, wk *storework.Work) *Attempts {
	at := &Attempts{
		cat: tm.Catalog(), term: tm, fleet: fl, roles: ro,
		copies: cp, confirmer: wi, runs: ru, work: wk,
	}
	at.term.ForEachRun(func() {
		at.calls = calls{timelines: map[uint64]*timeline{}, missed: map[uint64]bool{}, crawls: map[*fleet.Node]crawl{}, paces: paces{}}
	})
	at.term.Watch(func(entry *pb.Entry) {
		if k := at.cat.Find(entry.GetManifest()); k != nil && !k.Saved() {
			at.unannounced = append(at.unannounced, k)
		}
	})
	at.inheritAnnouncements()
	return at
}

// calls starts anew with each run.
type calls struct {
	attempts  []*Attempt           // those that are open, oldest first
	timelines map[uint64]*timeline // by seq
	missed    map[uint64]bool      // the seqs of skipped pins
	saves     term.Motion
	roomBeat  int64

	paces      paces
	crawls     map[*fleet.Node]crawl
	crawlsFrom uint64 // the first seq that counts for those
	lastOldest uint64 // the seq of the last attempt to be the oldest
}

// Open returns the attempts that are neither committed nor skipped, oldest first.
func (at *Attempts) Open() []*Attempt { return at.attempts }

// Progress returns that of the run's saves.
func (at *Attempts) Progress() term.Motion { return at.saves }

// Room is whoever can make room on the nodes.
type Room interface {
	// NoteShortage takes in a skip.
	NoteShortage(a *Attempt, skip *pb.Skip)
	// FullFor returns the node that has left a piece nowhere to go since the given time, or nil.
	FullFor(p Piece, since time.Time) *fleet.Node
	// LeaderFull reports whether the leader has no memory for another record until a drain ends.
	LeaderFull() bool
	// Waiting counts the checkpoints that stay on the nodes only because the store owes them to the rule.
	Waiting() int
}

// LeaveToStore gives up on the partners' copies of the open attempts.
func (at *Attempts) LeaveToStore() {
	for _, a := range at.attempts {
		a.times.storeOnly = true
	}
}

// LeftToStore reports whether that was done for a call.
func (at *Attempts) LeftToStore(seq uint64) bool {
	return at.timelines[seq] != nil && at.timelines[seq].storeOnly
}

// NewestSeq returns the newest call that is not yet saved or settled, or 0.
func (at *Attempts) NewestSeq() (newest uint64) {
	for seq := range at.timelines {
		newest = max(newest, seq)
	}
	return newest
}

// Awaited reports whether ranks wait for Kedge to save. A call that some rank has yet to make waits for that rank.
func (at *Attempts) Awaited() bool {
	return slices.ContainsFunc(at.runs.Parts(), func(p runs.Part) bool { return p.Waiting }) && !slices.ContainsFunc(at.attempts, func(a *Attempt) bool {
		return slices.ContainsFunc(at.runs.Parts(), func(p runs.Part) bool { return p.Connected > 0 && p.LowSeq <= a.seq })
	})
}

// Attempt is one checkpoint call of the current run, as the live nodes report it now.
type Attempt struct {
	seq      uint64
	step     int64
	first    *fleet.Node // the one that step is from
	pin      bool
	required bool
	label    string
	skip     *pb.Skip
	pieces   []Piece
	captured int // ranks in sealed bundles
	times    *timeline
}

// Seq returns the number of the call.
func (a *Attempt) Seq() uint64 { return a.seq }

// Pieces returns each node's report of it.
func (a *Attempt) Pieces() []Piece { return a.pieces }

type Piece struct {
	Node *fleet.Node
	*pb.AttemptReport
}

// timeline outlives an attempt's reports, until it is saved.
type timeline struct {
	called     time.Time
	pauseUs    int64
	slowdownUs int64
	skipped    bool
	debt       debt
	storeOnly  bool                          // partners are told to drop their copies, so those do not count
	stranded   bool                          // it was committed without copies that may yet come
	costly     bool                          // a later call was skipped while it was open
	blamed     time.Time                     // when its laggards were last counted for that
	oldest     time.Time                     // when it became the oldest that is open
	drained    time.Time                     // when the drain for which it waits last moved
	searched   time.Time                     // for nodes that crawl
	sealed     map[*fleet.Node]time.Duration // since the call
	packed     map[*fleet.Node]int64         // the sizes of those bundles
	ready      map[*fleet.Node]time.Duration
	done       map[*fleet.Node]time.Duration // like ready, but also while an earlier attempt is open
	served     map[*fleet.Node]time.Duration // the part of that after the node was done with the attempt before
	progress   map[*fleet.Node]int64         // the most that each has reported
	moved      map[*fleet.Node]time.Time     // when that, or an earlier attempt's, last rose
	stirred    time.Time                     // the latest of those, or when the first report came
}

// Called returns when the first rank made the call.
func (a *Attempt) Called() time.Time { return a.times.called }

// Stirred returns when it last made progress.
func (a *Attempt) Stirred() time.Time { return a.times.stirred }

// after is false for an earlier leader's commit, which has no timeline.
func (t *timeline) after(when time.Time) bool { return t != nil && t.called.After(when) }

func (a *Attempt) add(p Piece) {
	a.pieces = append(a.pieces, p)
	a.required = a.required || p.Required
	a.label = cmp.Or(a.label, p.Label)
	a.captured += ranks.Count(p.Bundle.GetRanks())
	switch {
	case a.skip != nil:
	case p.Skip != nil:
		a.skip = &pb.Skip{Cause: p.Skip.Cause, Detail: p.Skip.Detail, Node: p.Node.Name(), Shortage: p.Skip.Shortage, Pin: p.Skip.Pin}
	case p.Step != a.step:
		a.skip = &pb.Skip{Cause: "step", Node: p.Node.Name(), Detail: fmt.Sprintf(
			"ranks disagree on the step of checkpoint call %d: ranks %s on %s passed %d, and ranks %s on %s passed %d; every rank must make the same calls",
			a.seq, a.pieces[0].ranks(), a.first.Name(), a.step, p.ranks(), p.Node.Name(), p.Step)}
	}
	if p.Pin && !a.pin {
		a.pin, a.step = true, p.Step // kedge_skip has no step
	}
}

// ranks names the ranks that made the call, as far as that is known.
func (p Piece) ranks() string {
	for _, r := range p.Node.Up().Report.Runs {
		if slices.Contains(r.Attempts, p.AttemptReport) {
			return ranks.String(r.Ranks)
		}
	}
	return ""
}

// SaveGoesBefore reports whether k's repair should leave the links to an open checkpoint, which then makes the job
// safe in half of the time that the two would take together. One that stands still, or follows a skip, may never do so.
func (at *Attempts) SaveGoesBefore(k *pb.Checkpoint) bool {
	if len(at.attempts) == 0 || at.cat.Pinned(k.Record.Id) {
		return false
	}
	seq := at.attempts[0].seq
	t := at.timelines[seq]
	return t != nil && at.term.Since(t.stirred) < at.fleet.ReconnectTime() && at.cat.Outcome(seq-1).GetSkip() == nil
}

// Interval is the time between checkpoints that the job is advised to keep. Left
// to Kedge it is Young's sqrt(2 * cost * MTBF), but no less than a save takes.
func (at *Attempts) Interval() time.Duration {
	if ms := at.term.Settings().IntervalMs; ms > 0 {
		return time.Duration(ms) * time.Millisecond
	}
	const (
		first = time.Minute // until a checkpoint has been measured
		// The failure rate starts from one failure in this time, and follows the record from there.
		priorMTBF = 3 * time.Hour
		// A copy made on other cores still takes memory bandwidth from the ranks.
		copyBytesPerS = 20e9
	)
	saved, totals := at.term.LastSave(), at.cat.Totals
	if saved == nil {
		return first
	}
	cost := max(float64(totals.PauseUs+totals.SlowdownUs)/float64(totals.Saved)/1e6, float64(saved.Bytes)/float64(max(1, len(at.runs.Parts())))/copyBytesPerS)
	mtbf := (priorMTBF + time.Duration(max(0, saved.UnixMs-totals.SinceUnixMs))*time.Millisecond).Seconds() / float64(totals.Failures+1)
	seconds := max(math.Sqrt(2*cost*mtbf), 1.5*at.term.SaveTime().Seconds(), 1)
	return time.Duration(seconds) * time.Second
}
