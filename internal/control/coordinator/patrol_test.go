package coordinator

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/storejob"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
)

func (s *story) cutShort(k *pb.Checkpoint) {
	require.NoError(s, s.store.Put(s.Context(), ledger.BundleKey(k.Dir, 0, k.Record.Bundles[0].Id), strings.NewReader("data")))
}

func TestWhatTheStoreLosesIsMendedWithNobodyAsking(t *testing.T) {
	for name, spoil := range map[string]func(*story, *pb.Checkpoint){
		"all":       func(s *story, k *pb.Checkpoint) { s.purge(k, "manifest-*", "00/*") },
		"a bundle":  func(s *story, k *pb.Checkpoint) { s.purge(k, "00/*") },
		"a copy":    func(s *story, k *pb.Checkpoint) { s.purge(k, "manifest-*.copy") },
		"cut short": (*story).cutShort,
	} {
		s, k := drainedOnce(t)
		spoil(s, k)
		s.pass(time.Minute)
		require.Equal(t, name == "a copy", s.c.reporter.List()[0].State == "durable", name)
		s.finishTasks(succeed)
		s.finishTasks(succeed)
		require.Equal(t, "durable", s.c.reporter.List()[0].State, name)
		require.False(t, ledger.ManifestSpoiled(t.Context(), s.store, k.Dir, k.Record.Id), name)
		require.False(t, ledger.BundleSpoiled(t.Context(), s.store, k.Dir, k.Record, 0), name)
	}
}

func TestADrainDoesNotEndOnAFileThatWasCutShort(t *testing.T) {
	s, k := drainedOnce(t)
	s.c.cat.Next.Patrol = &pb.Patrol{LapUnixMs: s.now.UnixMilli()}
	s.cutShort(k)
	s.c.Command(1, &pb.Command{Verb: pb.Command_DRAIN, Wait: true})
	s.pass(10 * time.Second)
	require.Nil(t, s.answers[1])
	s.finishTasks(succeed)
	require.Equal(t, "durable", s.answers[1].Checkpoints[0].State)
}

// A lap takes 20 s here, and no leader lasts half of that.
func TestThePatrolGoesOnWhereTheLastLeaderOrAllocationStopped(t *testing.T) {
	const nodes = 300
	for _, allocations := range []bool{false, true} {
		s, k := drainedOnce(t)
		record := &pb.Record{Id: k.Record.Id, Job: "job", Size: nodes}
		for position := range nodes {
			record.Bundles = append(record.Bundles, &pb.Bundle{Id: uint64(position + 1), Ranks: []*pb.Span{{First: uint32(position), Count: 1, Stride: 1}}})
			if position < nodes-1 {
				require.NoError(t, s.store.Put(t.Context(), ledger.BundleKey(k.Dir, position, uint64(position+1)), strings.NewReader("KEDGEBDL")))
			}
		}
		require.NoError(t, ledger.WriteManifest(t.Context(), s.store, k.Dir, record))
		s.claim("second", "a", "b")
		leaders := 0
		for ; catalog.Secure(s.c.cat.Checkpoints[0]); leaders++ {
			require.Less(t, leaders, 20)
			if s.pass(5 * time.Second); !allocations {
				s.lead(s.c.cat)
				continue
			}
			s.c.cat.NextChanged = true // as by an allocation's last drain
			s.c.term.Log(&pb.Entry{Op: &pb.Entry_Barrier{Barrier: true}})
			s.pass(2 * time.Second)
			s.claim(fmt.Sprint("short", leaders), "a", "b")
		}
		require.Greater(t, leaders, 2)
		require.Equal(t, []uint32{nodes - 1}, s.c.cat.Checkpoints[0].Health.Bad)
	}
}

func TestTheNodesKeepAnEarlierAllocationsPinUntilItsFilesHaveBeenListed(t *testing.T) {
	s, pin := drainedOnce(t)
	bundle, run := pin.Record.Bundles[0].Id, s.ups[0].Report.Runs[0]
	s.ask(&pb.Command{Verb: pb.Command_PIN, Id: pin.Record.Id})
	s.purge(pin, "00/*")
	s.ups[0].Report.Tasks, run.Connected, run.Number = nil, 1, s.c.cat.Run.Number
	s.restart()
	s.holds = is[*storejob.Patrol] // it may be hours from this file
	for range 3 {
		s.saveOne(run)
	}
	require.NotContains(t, s.sent["a"].Orders.Drop, bundle)
	s.finishTasks(succeed)
	s.requireInStore(pin)
	require.Contains(t, s.sent["a"].Orders.Drop, bundle)
}
