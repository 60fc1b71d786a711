package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/control/storejob"
	"halyard.example/kedge/internal/format/pb"
)

// lackRoom has some calls skipped, and returns all that the first node has dropped.
func (s *story) lackRoom(run *pb.RunReport) (dropped []uint64) {
	for range 5 {
		s.capture(run, partnersAreFull)
		s.pass(time.Minute)
		dropped = append(dropped, s.obeyDrops()...)
	}
	return dropped
}

// rollBack goes to the oldest checkpoint.
func (s *story) rollBack(nonce uint64, pinNewer bool) {
	command := &pb.Command{Verb: pb.Command_ROLLBACK, Id: s.c.cat.Checkpoints[0].Record.Id, Nonce: nonce, PinNewer: pinNewer}
	require.Empty(s, s.ask(command).Error)
}

const leftover = 77 // a bundle

// leave gives the first node a copy of a call that was never committed.
func (s *story) leave(run string) {
	s.ups[0].Report.Holdings = append(s.ups[0].Report.Holdings, &pb.Holding{Bundle: leftover, Run: run, Seq: 9, Synced: true})
}

func TestUnknownCopiesGoForRoomOnlyAfterARollbackAndOnceTheStoreLogHasPassedThemOver(t *testing.T) {
	s, unknown := overlap(t)
	s.loseDisks()
	run, _ := s.resume("run2")
	require.Empty(t, s.lackRoom(run))
	require.True(t, s.sent["a"].Orders.PastDisk, "the calls try the store")
	require.Contains(t, s.events("keep")[0].Detail, "kedge rollback")

	s.rollBack(1, false)
	run, _ = s.resume("run3")
	require.Empty(t, s.obeyDrops(), "nothing has lacked room since")
	s.holds = func(storejob.Job) bool { return true }
	require.Empty(t, s.lackRoom(run))
	s.release()
	s.pass(time.Minute)
	require.Equal(t, []uint64{unknown}, s.obeyDrops())
}

func TestARestoreThatLacksRoomBesideUnknownCopiesNamesTheWayOn(t *testing.T) {
	s, unknown := overlap(t)
	s.ups[0].Report.Holdings[0].Synced = false
	s.loseDisks()
	restore := func(id string) *pb.Choice {
		s.ups[0].Report.Runs = nil
		s.launch(id).Rounds = []*pb.RoundReport{{NoRoom: "no memory"}}
		s.pass(40 * time.Second)
		return s.c.cat.Round(0).GetChoice()
	}
	require.Contains(t, restore("run2").GetError(), "kedge rollback")
	require.Empty(t, s.obeyDrops())
	s.rollBack(1, false)
	require.Empty(t, restore("run3").GetError())
	require.Equal(t, []uint64{unknown}, s.obeyDrops())
}

func TestCopiesThatARollbackMayHavePinnedGoForRoomOnlyAfterAnotherRollback(t *testing.T) {
	s, unknown := overlap(t)
	s.rollBack(1, false)
	s.rollBack(2, true)
	run, _ := s.resume("run2")
	s.saveOne(run)
	s.finishTasks(s.writeBundle)
	require.NotContains(t, s.lackRoom(run), unknown)
	require.True(t, s.sent["a"].Orders.PastDisk, "the calls go through the store")
	s.rollBack(3, false)
	run, _ = s.resume("run3")
	require.Contains(t, s.lackRoom(run), unknown)
}

func TestALaterRunsCopiesAreNoPinsOfARollback(t *testing.T) {
	s, unknown := overlap(t)
	s.rollBack(1, true)
	s.resume("run2") // it dies in its first save, with all agents
	holdings := s.ups[0].Report.Holdings
	s.claim("fourth", "a", "b")
	s.hello.Settings.Nodes, s.ups[0].Report.Holdings = 2, holdings
	s.leave("run2")
	s.pass(time.Minute)
	run, _ := s.resume("run3")
	s.saveOne(run)
	s.pass(time.Minute)
	require.Equal(t, []uint64{leftover}, s.obeyDrops())
	require.NotNil(t, holding(s.ups[0], unknown))
}

func TestARollbackThatHasHeardAllNodesLeavesNoCopiesInDoubt(t *testing.T) {
	s, _ := drainedOnce(t)
	s.leave("run1")
	s.ups[0].Report.Runs = nil
	s.restart()
	s.pass(time.Minute)
	s.rollBack(1, true)
	s.pass(5 * time.Second)
	s.restart()
	s.pass(time.Minute)
	s.resume("run2")
	require.Equal(t, []uint64{leftover}, s.obeyDrops())
}

func TestTheCopiesOfAnEarlierEpochsThinnedDrainAreNotInDoubt(t *testing.T) {
	s, _ := overlap(t)
	s.leave("run1")
	holding(s.ups[0], leftover).Thinned = true
	s.loseDisks()
	s.resume("run2")
	require.Equal(t, []uint64{leftover}, s.obeyDrops())
}

func TestOnlyACallThatSomeNodeNeverMadeIsNotInDoubt(t *testing.T) {
	s, unknown := overlap(t)
	s.leave("run1")
	for _, h := range s.ups[0].Report.Holdings {
		h.Synced = false
	}
	s.loseDisks()
	s.resume("run2")
	s.ups[0].Report.LastCall = &pb.LastCall{Run: "run1", Seq: holding(s.ups[0], leftover).Seq}
	s.pass(time.Minute)
	require.Empty(t, s.obeyDrops())
	s.ups[1].Report.LastCall = &pb.LastCall{Run: "run1", Seq: holding(s.ups[0], unknown).Seq}
	s.pass(time.Minute)
	require.Equal(t, []uint64{leftover}, s.obeyDrops())
}
