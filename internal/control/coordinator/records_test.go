package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/pb"
)

// durableUnrecorded leaves a lone checkpoint that is durable, and whose record the only node has yet to write.
func durableUnrecorded(t *testing.T) (*story, *pb.RunReport) {
	s, run := alone(t)
	s.noRecords = 1
	s.capture(run)()
	s.c.Command(1, &pb.Command{Verb: pb.Command_DRAIN, Wait: true})
	s.finishTasks(drained)
	s.pass(5 * time.Second)
	require.True(t, s.c.cat.Checkpoints[0].Durable())
	return s, run
}

func TestNobodyWhoWaitsHearsOfALoneCheckpointBeforeADiskHasItsRecordOrCannot(t *testing.T) {
	for name, end := range map[string]func(*story){
		"it is synced":          func(s *story) { s.ups[0].Unsynced = false },
		"the disk is given up":  func(s *story) { s.ups[0].Report.DiskTrouble = "it hangs" },
		"the write never ends":  func(s *story) { s.pass(timing.TaskStall) },
		"another leader begins": func(s *story) { s.lead(s.c.cat); s.c.Command(1, &pb.Command{Verb: pb.Command_DRAIN, Wait: true}) },
	} {
		s, _ := durableUnrecorded(t)
		s.ups[0].Records, s.ups[0].Unsynced = []uint64{s.c.cat.LastId}, true
		s.pass(2 * time.Second)
		require.Empty(t, s.outcomes(), name)
		require.Nil(t, s.answers[1], name)
		end(s)
		s.pass(5 * time.Second)
		require.True(t, s.outcomes()[0].Durable, name)
		require.NotNil(t, s.answers[1], name)
	}
}

func TestADiskThatTakesNoRecordsHoldsUpOnlyOneCheckpoint(t *testing.T) {
	s, run := durableUnrecorded(t)
	s.ups[0].Records, s.ups[0].Unsynced = []uint64{s.c.cat.LastId}, true
	s.pass(timing.TaskStall)
	s.capture(run)()
	s.finishTasks(drained)
	require.True(t, s.outcomes()[1].Durable)
}
