package coordinator

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/coordinator/tasks"
	"halyard.example/kedge/internal/control/epoch"
	"halyard.example/kedge/internal/control/storejob"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

// story plays scripted nodes, each in a domain of its own, against a leader with
// the default settings. Nodes keep records and echo by themselves.
type story struct {
	*testing.T
	c         *Coordinator
	store     store.Store
	storeDown bool
	fullDisk  uint64 // the session of a node that can keep no notice
	noRecords uint64 // that of one that can keep no record
	unmounted string // the name of one whose drains do not reach the store
	now       time.Time
	hello     *pb.Hello
	ups       []*pb.Up              // by session, from 1
	records   map[uint64]*pb.Record // that any node was given
	sent      map[string]*pb.Down   // the last to each node
	answers   map[uint64]*pb.Answer
	heir      *pb.Voter
	config    Config
	holds     func(storejob.Job) bool // picks the jobs that wait for release
	held      []storejob.Job
	between   func() // is called after each step, before its jobs are done
	seed      uint64 // for the nonce of the next claim
}

func newStory(t *testing.T) *story {
	st, err := store.Open(t.TempDir())
	require.NoError(t, err)
	t.Cleanup(func() { st.Close() })
	return &story{T: t, store: st, now: time.Unix(1_800_000_000, 0), answers: map[uint64]*pb.Answer{}, records: map[uint64]*pb.Record{}}
}

// claim starts an epoch, whose only nodes are the named ones.
func (s *story) claim(allocation string, names ...string) {
	s.hello = &pb.Hello{Allocation: allocation, Settings: &pb.Settings{Keep: 2, KeepDurable: 2, Copies: 2, RestoreWaitMs: 30_000, AttemptDeadlineMs: 120_000}}
	watcher := &epoch.Watcher{Store: s.store, Hello: s.hello, Rand: rand.New(rand.NewPCG(1, s.seed))}
	var view epoch.View
	for ; view.Claimed.State == nil; s.now = s.now.Add(time.Minute) {
		var err error
		view, err = watcher.Look(s.Context(), s.now)
		require.NoError(s, err)
	}
	s.ups = nil
	for _, name := range names {
		hello := proto.CloneOf(s.hello)
		hello.Name, hello.Domain, hello.Incarnation = name, name, 1
		s.ups = append(s.ups, &pb.Up{Hello: hello, Report: &pb.Report{}})
	}
	s.lead(view.Claimed)
}

func (s *story) lead(cat catalog.Catalog) {
	s.config.Hello, s.config.Term, s.config.Nonce = s.hello, 1, 1
	s.c, s.sent = New(s.config, cat, s.now), map[string]*pb.Down{}
	for i, up := range s.ups {
		s.c.Connect(uint64(i+1), proto.CloneOf(up), s.now)
	}
}

// pass steps the leader once a second.
func (s *story) pass(d time.Duration) {
	for end := s.now.Add(d); s.now.Before(end); s.now = s.now.Add(time.Second) {
		for i, up := range s.ups {
			s.c.Report(uint64(i+1), proto.CloneOf(up), s.now)
		}
		s.writeDrained()
		stepLeader(s)
	}
}

// stepLeader makes one step, with what the store and the nodes do at once.
func stepLeader(s *story) {
	out := s.c.Step(s.now)
	s.heir = cmp.Or(out.Heir, s.heir)
	for _, down := range out.Downs {
		s.sent[s.ups[down.Session-1].Hello.Name] = down.Message
	}
	if s.between != nil {
		s.between()
	}
	for _, job := range out.Jobs {
		if s.holds != nil && s.holds(job) {
			s.held = append(s.held, job)
		} else if !s.storeDown {
			s.do(job)
		}
	}
	for _, down := range out.Downs {
		up := s.ups[down.Session-1]
		if up.Confirm = down.Message.Confirm; down.Message.Notices != nil && down.Session != s.fullDisk {
			up.Notices = down.Message.Notices
		}
		if down.Message.Fence != 0 {
			up.Fence, up.Lineage = down.Message.Fence, down.Message.Lineage
		}
		for _, record := range down.Message.Keep {
			if s.records[record.Id] = record; !slices.Contains(up.Records, record.Id) && down.Session != s.noRecords {
				up.Records = append(up.Records, record.Id)
			}
		}
	}
	for id, answer := range out.Answers {
		s.answers[id] = answer
	}
}

func (s *story) do(job storejob.Job) {
	s.c.Finish(job, storejob.Run(s.Context(), s.store, s.c.Stored(), job), s.now)
}

func is[J storejob.Job](job storejob.Job) bool {
	_, ok := job.(J)
	return ok
}

// release does the jobs that were held, and holds no more.
func (s *story) release() {
	for _, job := range s.held {
		s.do(job)
	}
	s.holds, s.held = nil, nil
}

// writeDrained leaves a file in the store for each drain that a node reports as done.
func (s *story) writeDrained() {
	for _, t := range s.c.tasks.All() {
		done := func(r *pb.TaskReport) bool { return r.Id == t.ID() && r.Done && r.Error == "" }
		if t.Kind == pb.Task_DRAIN && t.Node.Name() != s.unmounted && slices.ContainsFunc(t.Node.Up().GetReport().GetTasks(), done) {
			s.writeBundle(t)
		}
	}
}

// launch starts a run of one rank on the first node.
func (s *story) launch(id string) *pb.RunReport {
	run := &pb.RunReport{Id: id, Job: "job", Size: 1, Ranks: []*pb.Span{{Count: 1, Stride: 1}}, Connected: 1, Active: true}
	s.ups[0].Report.Runs = append(s.ups[0].Report.Runs, run)
	return run
}

// capture seals a run's next checkpoint, and returns what makes its copies.
func (s *story) capture(run *pb.RunReport, edits ...func(*pb.AttemptReport)) (replicate func()) {
	seq := uint64(len(run.Attempts) + 1)
	attempt := &pb.AttemptReport{Seq: seq, Step: int64(seq), Bundle: &pb.Bundle{Id: rand.Uint64(), Ranks: run.Ranks}}
	for _, edit := range edits {
		edit(attempt)
	}
	run.Attempts = append(run.Attempts, attempt)
	s.pass(time.Second)
	return func() {
		for _, up := range s.ups[:min(2, len(s.ups))] {
			up.Report.Holdings = append(up.Report.Holdings, &pb.Holding{Bundle: attempt.Bundle.Id, Run: run.Id, Seq: seq, Synced: true})
		}
	}
}

func replacing(a *pb.AttemptReport) { a.Replaces = math.MaxUint64 }

// slowSaves leaves a run that has exited with one checkpoint saved, which took
// 40 s, and a second captured.
func slowSaves(t *testing.T) (s *story, replicate func()) {
	s = newStory(t)
	s.claim("first", "a", "b")
	run := s.launch("run1")
	replicate = s.capture(run)
	s.pass(40 * time.Second)
	replicate()
	s.pass(5 * time.Second)
	require.Len(t, s.c.reporter.List(), 1)
	replicate = s.capture(run)
	run.Connected = 0
	return s, replicate
}

func (s *story) requireDrainAnswersTheSecond() {
	s.pass(10 * time.Second)
	require.NotNil(s, s.answers[1])
	require.EqualValues(s, 2, s.answers[1].Checkpoints[0].Step)
}

func TestDrainWaitsForALastCheckpointThatIsSlowToSync(t *testing.T) {
	s, replicate := slowSaves(t)
	s.c.Command(1, &pb.Command{Verb: pb.Command_DRAIN})
	s.pass(100 * time.Second)
	replicate()
	s.requireDrainAnswersTheSecond()
}

func TestDrainWaitsForALastCheckpointThatIsSlowToHash(t *testing.T) {
	s, replicate := slowSaves(t)
	attempt := s.ups[0].Report.Runs[0].Attempts[1]
	bundle := attempt.Bundle
	attempt.Bundle = nil
	s.c.Command(1, &pb.Command{Verb: pb.Command_DRAIN})
	s.pass(5 * time.Second)
	attempt.Bundle = bundle
	replicate()
	s.requireDrainAnswersTheSecond()
}

func TestDrainWaitsForTheLastLeadersCommit(t *testing.T) {
	s, replicate := slowSaves(t)
	replicate()
	s.pass(time.Second)
	s.lead(s.c.cat)
	s.c.Command(1, &pb.Command{Verb: pb.Command_DRAIN})
	s.requireDrainAnswersTheSecond()
}

func TestANewRunWaitsAboutAsLongAsASaveTakes(t *testing.T) {
	for wait, saved := range map[time.Duration]int{40 * time.Second: 2, 110 * time.Second: 1} {
		s, replicate := slowSaves(t)
		s.launch("run2")
		s.pass(wait)
		replicate()
		s.pass(5 * time.Second)
		require.Equal(t, "run2", s.c.cat.Run.Id)
		require.Len(t, s.c.reporter.List(), saved)
	}
}

// Until the store has a new allocation's roster, a rival epoch would wait for nobody.
func TestEchoesConfirmNothingUntilTheStoreKnowsTheAllocation(t *testing.T) {
	s, _ := slowSaves(t)
	s.claim("second", "a", "b")
	s.storeDown = true
	s.capture(s.launch("run2"), replacing)()
	s.pass(time.Minute)
	require.Empty(t, s.c.reporter.List())
}

func TestTheLastAllocationsNodesAreNotNeededToRestart(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b", "c", "d")
	s.pass(5 * time.Second)
	s.claim("second", "e", "f")
	s.pass(5 * time.Second)
	s.claim("second", "e", "f")
	s.pass(5 * time.Second)
	require.Empty(t, s.c.fleet.Blocker())
}

func TestTheLastAllocationsNodesAreNotNeededToSaveWithoutTheStore(t *testing.T) {
	s, _ := slowSaves(t)
	s.claim("second", "c", "d")
	s.pass(time.Minute)
	s.storeDown = true
	s.capture(s.launch("run2"), replacing)()
	s.pass(time.Minute)
	require.Len(t, s.c.reporter.List(), 1)
}

func TestWhatIsLeftOfALostCheckpointIsNotRepaired(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b")
	s.pass(time.Second)
	s.claim("second", "a", "b")
	s.ups[0].Inherited = []*pb.Record{{Id: 1, Job: "job", Size: 2, Bundles: []*pb.Bundle{{Id: 1}, {Id: 2}}}}
	s.ups[0].Report.Holdings = []*pb.Holding{{Bundle: 1, Synced: true}}
	s.lead(s.c.cat)
	s.pass(10 * time.Second)
	require.Equal(t, "lost", s.c.reporter.List()[0].State)
	require.Empty(t, s.c.tasks.All())
}

func TestANewLeaderHearsWhatOthersKeepBeforeItCollects(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b")
	s.ups[1].Hello.Settings.KeepDurable = 3
	s.lead(s.c.cat)
	run := s.launch("run1")
	for range 3 {
		s.capture(run)()
		s.pass(4 * time.Second)
		s.ups[0].Report.Tasks = []*pb.TaskReport{{Id: s.c.tasks.All()[0].ID(), Done: true}}
		s.pass(4 * time.Second)
	}
	s.c = New(s.c.term.Config(), s.c.cat, s.now)
	s.c.Step(s.now)
	require.Len(t, s.c.reporter.List(), 3)
}

// finishTasks has every task end with the report that result makes.
func (s *story) finishTasks(result func(*tasks.Task) *pb.TaskReport) {
	for range 10 {
		s.pass(time.Second)
		for _, t := range s.c.tasks.All() {
			report := result(t)
			report.Id, report.Done = t.ID(), true
			up := s.ups[t.Node.Session()-1]
			up.Report.Tasks = append(up.Report.Tasks, report)
		}
	}
}

// rollBackOnNodes leaves what releases up to 0.4.0 did of a rollback to a pin that the store lacked: a record with no directory yet.
func (s *story) rollBackOnNodes(source uint64) {
	record := proto.CloneOf(s.records[source])
	record.Id, record.Parent, record.Run, record.Gaps = source+1, source, 0, []*pb.Gap{{After: source, Before: source + 1}}
	require.Empty(s, s.ask(&pb.Command{Verb: pb.Command_PIN, Id: source}).Error)
	s.writeBundle(s.c.tasks.All()[0])
	s.records[record.Id], s.ups[0].Report.Runs = record, nil
	for _, up := range s.ups {
		up.Records = append(up.Records, record.Id)
	}
	s.restart()
	s.pass(5 * time.Second)
}

// drainedTwice leaves a checkpoint and its rollback durable, each in its own directory.
func drainedTwice(t *testing.T) (s *story, source uint64) {
	s, _ = slowSaves(t)
	source = s.c.reporter.List()[0].Id
	s.rollBackOnNodes(source)
	s.finishTasks(func(*tasks.Task) *pb.TaskReport { return &pb.TaskReport{} })
	return s, source
}

func TestVerifyMendsTheFilesOfARollbacksSource(t *testing.T) {
	s, source := drainedTwice(t)
	s.c.Command(2, &pb.Command{Verb: pb.Command_VERIFY, Id: source})
	rewritten := false
	s.finishTasks(func(t *tasks.Task) *pb.TaskReport {
		if t.Kind == pb.Task_CHECK_STORE {
			return &pb.TaskReport{Error: "damaged", Corrupt: true}
		}
		rewritten = rewritten || t.Kind == pb.Task_DRAIN && t.Checkpoint.Record.Id == source
		return &pb.TaskReport{}
	})
	require.True(t, s.answers[2].Findings[0].Mended)
	require.True(t, rewritten)
}

func TestARottenRollbackLeavesItsSourcesOwnFiles(t *testing.T) {
	s, source := drainedTwice(t)
	for _, up := range s.ups {
		up.Report.Holdings = nil
	}
	s.c.Command(2, &pb.Command{Verb: pb.Command_VERIFY})
	s.finishTasks(func(t *tasks.Task) *pb.TaskReport {
		if t.Checkpoint.Record.Id == source {
			return &pb.TaskReport{}
		}
		return &pb.TaskReport{Error: "damaged", Corrupt: true}
	})
	require.Equal(t, "durable", s.c.reporter.List()[0].State)
	require.Equal(t, "lost", s.c.reporter.List()[1].State)
}

func TestANodeIsRememberedUntilItsCopiesAreReplaced(t *testing.T) {
	s, _ := slowSaves(t)
	s.c.Disconnect(2, s.now)
	s.pass(70 * time.Second)
	require.True(t, s.c.fleet.AnyAbsent())
}

func TestARestoreWaitsForNodesThatMayKnowOfANewerCheckpoint(t *testing.T) {
	s, _ := slowSaves(t)
	s.finishTasks(func(*tasks.Task) *pb.TaskReport { return &pb.TaskReport{} })
	s.claim("first", "a")
	s.pass(time.Minute)
	s.launch("run2").Rounds = []*pb.RoundReport{{}}
	s.pass(20 * time.Second)
	require.Nil(t, s.c.cat.Round(0))
	s.pass(12 * time.Second)
	require.EqualValues(t, 1, s.c.cat.Round(0).GetChoice().GetStep())
}

func TestCopiesThatAnAbsentNodeMayVouchForStayThoughTheirRoomIsNeeded(t *testing.T) {
	s, _ := slowSaves(t)
	s.claim("first", "a")
	s.loseDisks()
	s.ups[0].Report.Holdings = []*pb.Holding{{Bundle: 7, Run: "run1", Seq: 1, Synced: true}}
	run := s.launch("run2")
	s.pass(time.Minute)
	require.Empty(t, s.sent["a"].Orders.Drop)
	run.Attempts = []*pb.AttemptReport{{Seq: 1, Skip: &pb.Skip{Cause: "disk", Shortage: pb.Skip_DISK}}}
	s.pass(10 * time.Second)
	require.Empty(t, s.sent["a"].Orders.Drop, "the next call tries the store first")
	for range 4 {
		s.capture(run, partnersAreFull)
		s.pass(10 * time.Second)
		require.Empty(t, s.sent["a"].Orders.Drop)
	}
}

func TestASkipThatDroppingThemWouldNotPreventFreesNoCopiesInDoubt(t *testing.T) {
	s, _ := slowSaves(t)
	s.claim("first", "a")
	s.ups[0].Report.Holdings = []*pb.Holding{{Bundle: 7, Run: "run1", Seq: 1, Synced: true}}
	run := s.launch("run2")
	s.pass(time.Minute)
	run.Attempts = []*pb.AttemptReport{{Seq: 1, Skip: &pb.Skip{Cause: "memory", Shortage: pb.Skip_MEMORY}}}
	s.pass(10 * time.Second)
	require.Empty(t, s.sent["a"].Orders.Drop)
}

func TestRepairGivesWayToASaveThatMoves(t *testing.T) {
	for name, c := range map[string]struct {
		done              int64
		afterSkip, yields bool
	}{"just begun": {yields: true}, "well on": {done: 50}, "after a skip": {afterSkip: true}} {
		s := newStory(t)
		s.claim("first", "a", "b", "c")
		run := s.launch("run1")
		s.capture(run)()
		run.Attempts[0].Bundle.Bytes = 100
		s.pass(5 * time.Second)
		s.c.Disconnect(2, s.now)
		s.pass(5 * time.Second)
		spare := s.c.fleet.Named("c")
		require.Len(t, s.c.tasks.Of(spare), 1)
		s.ups[2].Report.Tasks = []*pb.TaskReport{{Id: s.c.tasks.Of(spare)[0].ID(), BytesDone: c.done}}
		if c.afterSkip {
			s.capture(run, func(a *pb.AttemptReport) { a.Skip = &pb.Skip{Cause: "stalled"} })
		}
		s.capture(run)
		for range 10 {
			run.Attempts[len(run.Attempts)-1].Progress++
			s.pass(time.Second)
			require.Equal(t, c.yields, len(s.c.tasks.Of(spare)) == 0, name)
		}
		s.pass(5 * time.Second)
		require.Len(t, s.c.tasks.Of(spare), 1, "%s: the save stands still", name)
	}
}

func TestRepairPrefersANodeThatKeepsRoomForTheNextCheckpoint(t *testing.T) {
	for _, full := range []int{2, 3} {
		s := newStory(t)
		s.claim("first", "a", "b", "c", "d")
		run := s.launch("run1")
		s.capture(run)()
		run.Attempts[0].Bundle.Bytes = 100
		s.ups[full].Report.Usage = &pb.Usage{DiskUsed: 800, DiskCap: 1000}
		s.pass(5 * time.Second)
		s.c.Disconnect(2, s.now)
		s.pass(5 * time.Second)
		require.Empty(t, s.c.tasks.Of(s.c.fleet.Named(s.ups[full].Hello.Name)))
		require.Len(t, s.c.tasks.Of(s.c.fleet.Named(s.ups[5-full].Hello.Name)), 1)
	}
}

// A later epoch that found no job in the store log would say that there is no checkpoint yet.
func TestAJobsFirstSaveWaitsForTheStoreLog(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b")
	run := s.launch("run1")
	s.pass(5 * time.Second)
	s.storeDown = true
	s.capture(run)()
	s.pass(time.Minute)
	require.True(t, s.c.cat.Checkpoints[0].Saved())
	require.Empty(t, s.c.reporter.List())
	require.EqualValues(t, 1, s.c.confirmer.FirstUnsavedSeq())
}
