// Package term is what all parts of one leader share: the catalog and its log, the clock, and the way to the store.
package term

import (
	"time"

	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/storejob"
	"halyard.example/kedge/internal/format/pb"
)

// Config is fixed for one term of one leader.
type Config struct {
	Hello *pb.Hello // the leader's own
	Term  uint64
	Nonce uint64 // random; keeps task IDs and confirmations apart from other leaders'
	// RecordHolders is how many nodes keep each commit record; 0 means roles.MaxRecordHolders.
	RecordHolders int
	// TaskStall is how long a task may stand still; 0 means timing.TaskStall.
	TaskStall time.Duration
	// SpareBundles is for catalog.NewSpare.
	SpareBundles int
	// MostBundles is how many the checkpoints on the nodes may have in all; 0 means as many as the leader has memory for.
	MostBundles int
	// Heir says that the last leader handed over in good health, so every node is on its way.
	Heir bool
	// SheetHeard is when this node applied the catalog's timesheet, or zero if that came with the catalog.
	SheetHeard time.Time
	// CommitHeard is the same for the catalog's last commit.
	CommitHeard time.Time
	// Skew is how far this host's clock is ahead of the epoch's, by which all of its leaders date the catalog.
	Skew time.Duration
}

// OnEpochClock converts a time of this host. The coordinator does so with each that it is given, and knows no other.
func (c Config) OnEpochClock(t time.Time) time.Time {
	if t.IsZero() {
		return t
	}
	return t.Add(-c.Skew)
}

// Term is the catalog, the clock, and what the step in hand has decided so far.
type Term struct {
	config  Config
	cat     catalog.Catalog
	now     time.Time
	started time.Time // to lead, and later to serve
	begun   time.Time // the last run that this leader logged

	entries []*pb.Entry
	jobs    []storejob.Job
	again   bool
	load    int // see NoteWork

	watchers []func(*pb.Entry)

	storeError  string
	storeFailed time.Time

	vacating bool
}

// Config returns what the term was started with.
func (tm *Term) Config() Config { return tm.config }

// Now returns the time of the step in hand.
func (tm *Term) Now() time.Time { return tm.now }

// Started returns when this leader began to serve, or else to lead.
func (tm *Term) Started() time.Time { return tm.started }

// RunBegun returns since when this leader has had the current run. The catalog's time for that may be by another's clock.
func (tm *Term) RunBegun() time.Time { return tm.begun }

// StoreError says why the store fails, or is empty.
func (tm *Term) StoreError() string { return tm.storeError }

// New returns a term that owns cat.
func New(config Config, cat catalog.Catalog, now time.Time) *Term {
	return &Term{config: config, cat: cat, now: now, started: now, begun: now}
}

// Catalog returns the catalog, which only Log may change.
func (tm *Term) Catalog() catalog.Catalog { return tm.cat }

// Advance sets the clock, for a step or for a job's result.
func (tm *Term) Advance(now time.Time) { tm.now, tm.again, tm.load = now, false, 0 }

// BeginServing starts the waits for nodes anew.
func (tm *Term) BeginServing() { tm.started = tm.now }

// StepAgain asks for another step at once.
func (tm *Term) StepAgain() { tm.again = true }

// Flush ends a step, and returns what it has decided.
func (tm *Term) Flush() (entries []*pb.Entry, jobs []storejob.Job, again bool) {
	entries, jobs, tm.entries, tm.jobs = tm.entries, tm.jobs, nil, nil
	return entries, jobs, tm.again
}

// Log applies an entry and hands it to the driver to commit. All text enters the catalog here, so the catalog can always be encoded.
func (tm *Term) Log(entry *pb.Entry) {
	if _, err := proto.Marshal(entry); err != nil { // to look at every string of a record takes ten times as long
		pb.MendText(entry)
	}
	tm.NoteWork(len(entry.GetCommit().GetRecord().GetBundles()))
	for _, see := range tm.watchers {
		see(entry)
	}
	if tm.cat.Apply(entry); entry.GetBegin() != nil {
		tm.begun = tm.now
	}
	tm.entries = append(tm.entries, entry)
}

// Watch shows each entry to see, just before it is applied.
func (tm *Term) Watch(see func(*pb.Entry)) { tm.watchers = append(tm.watchers, see) }

// ForEachRun calls reset now, and whenever the current run ends or another begins.
func (tm *Term) ForEachRun(reset func()) {
	reset()
	tm.Watch(func(entry *pb.Entry) {
		end, ends := entry.Op.(*pb.Entry_EndRun)
		if entry.GetBegin() != nil || ends && end.EndRun == tm.cat.Running().GetId() {
			reset()
		}
	})
}

// Event logs an event, with the time.
func (tm *Term) Event(e *pb.Event) {
	e.UnixMs = tm.now.UnixMilli()
	tm.Log(&pb.Entry{Op: &pb.Entry_Event{Event: e}})
}

func (tm *Term) Settings() *pb.Settings { return tm.config.Hello.Settings }

// RestoreWait is how long a restore waits for nodes that are away.
func (tm *Term) RestoreWait() time.Duration {
	return time.Duration(tm.Settings().RestoreWaitMs) * time.Millisecond
}

func (tm *Term) Since(t time.Time) time.Duration { return tm.now.Sub(t) }

// Earliest takes a zero time for none.
func Earliest(a, b time.Time) time.Time {
	if a.IsZero() || !b.IsZero() && b.Before(a) {
		return b
	}
	return a
}

// Apply logs all the entries of a change.
func (tm *Term) Apply(change *catalog.Change) {
	for _, entry := range change.Entries {
		if event := entry.GetEvent(); event != nil {
			tm.Event(event)
		} else {
			tm.Log(entry)
		}
	}
}
