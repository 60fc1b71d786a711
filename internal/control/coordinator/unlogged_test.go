package coordinator

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/control/epoch"
	"halyard.example/kedge/internal/control/storejob"
	"halyard.example/kedge/internal/format/ledger"
)

// The log knows step 1 only as an unfinished drain, as an old log would. The drains of the newer saves never end.
func TestAnEarlierEpochsWholeDrainBecomesDurableBehindNewerSaves(t *testing.T) {
	for name, recordKept := range map[string]bool{"a node has its record": true, "no node has": false} {
		s := newStory(t)
		s.claim("first", "a", "b")
		run := s.launch("run1")
		for range 4 {
			s.saveOne(run)
		}
		k := s.c.cat.Checkpoints[0]
		s.writeBundle(s.c.tasks.All()[0])
		require.NoError(t, ledger.WriteManifest(t.Context(), s.store, k.Dir, k.Record))
		s.ups[0].Report.Runs = nil
		for _, up := range s.ups {
			if !recordKept {
				up.Records = up.Records[1:]
			}
		}
		s.restart()
		s.pass(10 * time.Second)
		require.Equal(t, []int64{1, 3, 4}, s.steps(), name)
		require.Equal(t, "durable", s.c.reporter.List()[0].State, name)
	}
}

// The nodes get such a record once the rollback is durable, so the log that lacks it is an old one.
func TestARollbackThatTheLogLacksTakesEffectThoughANodeHasItsRecord(t *testing.T) {
	s, _ := threeDrained(t)
	id := s.c.cat.LastId + 1
	s.holds = func(job storejob.Job) bool {
		write, ok := job.(*storejob.WriteManifest)
		s.storeDown = s.storeDown || ok && write.Record.Id == id
		return false
	}
	s.c.Command(1, backTo(2))
	s.pass(10 * time.Second)
	s.holds = nil
	k := s.c.cat.Find(id)
	require.True(t, s.c.cat.Announced(k))
	require.NoError(t, ledger.WriteManifest(t.Context(), s.store, k.Dir, k.Record))
	s.records[k.Record.Id] = k.Record
	s.ups[0].Records, s.ups[0].Report.Runs = append(s.ups[0].Records, k.Record.Id), nil
	s.restart()
	_, choice := s.resume("run2")
	require.Equal(t, k.Record.Id, choice.GetId())
}

// The log has step 2 as an unfinished drain, and step 1's directory has the manifest of a rollback.
func TestAWholeDrainIsPassedOverOnlyForARollbackThatIsNewerThanTheLog(t *testing.T) {
	for name, oldLog := range map[string]bool{"the log is older": true, "the log has taken the rollback back": false} {
		s := newStory(t)
		s.claim("first", "a", "b")
		run := s.launch("run1")
		s.saveOne(run)
		s.finishTasks(s.writeBundle)
		s.saveOne(run)
		source, k := s.c.cat.Checkpoints[0], s.c.cat.Checkpoints[1]
		s.writeBundle(s.c.tasks.All()[0])
		require.NoError(t, ledger.WriteManifest(t.Context(), s.store, k.Dir, k.Record))
		rollback := proto.CloneOf(source.Record)
		rollback.Id, rollback.Parent, rollback.Run, rollback.LogEntry = k.Record.Id+1, source.Record.Id, 0, s.c.Stored().Number
		if !oldLog {
			rollback.LogEntry--
		}
		require.NoError(t, ledger.WriteManifest(t.Context(), s.store, source.Dir, rollback))
		s.ups[0].Report.Runs = nil
		s.seed++
		require.Equal(t, oldLog, ledger.Match(t.Context(), s.store, s.c.Stored()) != nil, name)
		if oldLog {
			_, err := epoch.Salvage(t.Context(), s.store, rand.New(rand.NewPCG(2, 0)), s.now, nil)
			require.NoError(t, err)
		}
		s.restart()
		s.now = s.now.Add(time.Minute) // a rebuilt log waits for nodes that it may have forgotten
		_, choice := s.resume("run2")
		require.Equal(t, map[bool]int64{true: 1, false: 2}[oldLog], choice.GetStep(), name)
	}
}
