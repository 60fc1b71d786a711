package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/retention"
)

func TestWhatAnEarlierReleaseLeftIsBelievedOnlyOfEpochsThatItLedInThisLog(t *testing.T) {
	entry := &pb.Ledger{Number: 9, Epoch: 2, Nonce: 20}
	claim := func(epoch uint64) {
		ListOldEpochs(entry)
		entry.Epoch, entry.Nonce = epoch, 10*epoch
		ListEpoch(entry)
	}
	believed := func() (epochs []uint64) {
		for epoch := uint64(1); epoch <= entry.Epoch; epoch++ {
			id := epoch*epochSpan + 1
			foreign := Foreign(entry, &pb.Record{Id: id})
			require.Equal(t, foreign, New(entry, nil).Believed(&pb.Notices{Gaps: []*pb.Gap{{After: 1, Before: id}}}) == nil)
			if !foreign {
				epochs = append(epochs, epoch)
			}
		}
		return epochs
	}
	claim(3)
	claim(6)
	require.Equal(t, []uint64{1, 2}, believed())
	entry.Epoch, entry.Nonce = 7, 70 // the job goes back to that release for a while
	claim(8)
	require.Equal(t, []uint64{1, 2, 3, 4, 5, 6, 7}, believed())
}

func TestAnEarlierReleaseGoesBehindTheNewestDurableCheckpointOnlyForAReason(t *testing.T) {
	const floor = epochSpan + 2
	rollback := []*pb.Gap{{After: floor - 1, Before: floor + 1}}
	for name, c := range map[string]struct {
		record  *pb.Record
		logged  []*pb.Gap
		foreign bool
	}{
		"goes on":                       {record: &pb.Record{Step: 91, Parent: floor + 4}},
		"replaces":                      {record: &pb.Record{Step: 5, Parent: floor}},
		"has a name of its own":         {record: &pb.Record{Step: 5, Parent: floor + 4, Label: "ice", ClockMs: 700}},
		"has a name, after a reset":     {record: &pb.Record{Step: 5, Parent: floor + 4, Label: "ice", ClockMs: 1}, foreign: true},
		"follows a logged rollback":     {record: &pb.Record{Step: 5, Parent: floor + 4}, logged: rollback},
		"follows an unlogged rollback":  {record: &pb.Record{Step: 5, Parent: floor + 4, Gaps: rollback}},
		"follows another log's reset":   {record: &pb.Record{Step: 5}, foreign: true},
		"follows another log's fall":    {record: &pb.Record{Step: 5, Parent: floor - 1}, foreign: true},
		"has run on since one of those": {record: &pb.Record{Step: 5, Parent: floor + 4}, foreign: true},
	} {
		claim := &pb.Ledger{
			Epoch: 2, Nonce: 20, Epochs: []*pb.Epoch{{Number: 1}}, Floor: floor, Durable: []*pb.DurableEntry{{Id: floor}}, Gaps: c.logged,
		}
		c.record.Id = floor + 5
		require.Equal(t, c.foreign, New(claim, map[uint64]*pb.Record{floor: {Id: floor, Step: 90, ClockMs: 600}}).Foreign(c.record), name)
	}
}

func TestWorkThatTheLogLacksIsBelievedOnlyIfItGoesStraightOnFromTheStore(t *testing.T) {
	const own, later = 2 * epochSpan, 3 * epochSpan
	const floor, run = own + 4, own + 10
	for name, c := range map[string]struct {
		traces  Traces
		record  *pb.Record
		foreign bool
	}{
		"the log's run":                       {record: &pb.Record{Id: own + 9, Run: run, LogFloor: floor}},
		"after a drain that the store lacks":  {record: &pb.Record{Id: own + 9, Run: run, LogFloor: own + 5}, foreign: true},
		"after a drain that it has":           {record: &pb.Record{Id: own + 9, Run: run, LogFloor: own + 5}, traces: Traces{ID: own + 5}},
		"a run after the backup":              {record: &pb.Record{Id: own + 9, Run: run + 2, LogFloor: floor}, foreign: true},
		"a run that had begun to drain":       {record: &pb.Record{Id: own + 9, Run: run + 2, LogFloor: floor}, traces: Traces{Drain: run + 3}},
		"a rollback after the backup":         {record: &pb.Record{Id: own + 9, LogFloor: floor}, foreign: true},
		"a rollback that had begun to drain":  {record: &pb.Record{Id: own + 9, LogFloor: floor}, traces: Traces{ID: own + 9}},
		"an epoch after the backup":           {record: &pb.Record{Id: later + 1, Run: later + 1, LogFloor: floor}, traces: Traces{Epoch: 2}, foreign: true},
		"an epoch that has led the store":     {record: &pb.Record{Id: later + 1, Run: later + 1, LogFloor: floor}, traces: Traces{Epoch: 3}},
		"the same, after a reset or rollback": {record: &pb.Record{Id: later + 2, Run: later + 3, LogFloor: later + 1}, traces: Traces{Epoch: 3}, foreign: true},
	} {
		entry := &pb.Ledger{Number: 7, Epoch: 2, Nonce: 20, Floor: floor, Run: run}
		ListEpoch(entry)
		EndEpoch(entry, 7, c.traces)
		entry.Epoch, entry.Nonce = 4, 40
		ListEpoch(entry)
		c.record.EpochNonce, c.record.LogEntry = 10*EpochOf(c.record.Id), 9
		require.Equal(t, c.foreign, Foreign(entry, c.record), name)
	}
}

func TestARecordTellsOfAResetOrAStepBackThatNothingDurableShowsYet(t *testing.T) {
	j := newJob(retention.Stored("5"))
	j.save(10, time.Minute)
	first := j.head.Id
	j.save(10, time.Minute)
	j.drain()
	j.drain()
	floor := j.head.Id
	j.save(10, time.Minute)
	require.Equal(t, floor, j.head.LogFloor)
	j.rollback(t, first)
	rollback := j.head.Id
	j.start()
	j.save(10, time.Minute)
	require.Equal(t, []uint64{floor, rollback}, []uint64{j.Next.Floor, j.head.LogFloor})
	last := j.head.Id
	j.do(t, &pb.Command{Verb: pb.Command_RESET})
	j.start()
	j.save(10, time.Minute)
	require.Greater(t, j.head.LogFloor, last)
}
