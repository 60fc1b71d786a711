package agent

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/client"
	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/node/tier"
)

// busyShard is a saved shard whose buffer stays in use, as it does while a slow disk writes it.
type busyShard struct {
	*node
	socket string
	fields []client.Field
	source *pb.Source
	pin    *tier.Window
	before func(*client.Client) // a load, if it is not nil
}

func (s *busyShard) connect(t *testing.T, run string) *client.Client {
	c, err := client.Open(client.Options{Socket: s.socket, Run: run, Size: 1, MaxStall: patience})
	require.NoError(t, err)
	return c
}

func newBusyShard(t *testing.T) *busyShard {
	site := newSite(t)
	s := &busyShard{node: site.start("owner")}
	s.socket = site.socket(s.node)
	// Fields end anywhere in a chunk, and the last chunks do not compress.
	for field := range slices.Chunk(slices.Concat(ocean(1), ocean(2), ocean(3), ocean(4), state(5, shardBytes)), 333_333) {
		s.fields = append(s.fields, client.Field{Name: fmt.Sprint("f", len(s.fields)), Data: field})
	}
	s.Obey(&pb.Orders{Copies: 1})
	c := s.connect(t, "first")
	require.NoError(t, c.SaveFields(10, client.Required, s.fields))
	b := s.sealed(t, 1)
	s.until(t, "a copy", holds(b.Id, true))
	s.Obey(&pb.Orders{Runs: outcome("first", &pb.Outcome{Seq: 1, Step: 10, Id: 7})})
	require.NoError(t, c.Close())
	s.source, s.pin = &pb.Source{Bundle: b}, s.held.Pool.OpenWindow(tier.Key{Bundle: b.Id}, bundle.ChunkBytes)
	t.Cleanup(s.pin.Release)
	return s
}

// load plays the leader for a run that loads those fields. It requires the right bytes or an error.
func (s *busyShard) load(t *testing.T, saved []client.Field) (report *pb.RoundReport, err error) {
	run, fields := fmt.Sprint("run-", rand.Uint64()), slices.Clone(saved)
	for i, f := range saved {
		fields[i].Data = bytes.Repeat([]byte{1}, len(f.Data.([]byte)))
	}
	obey := func(c *pb.Choice) {
		s.Obey(&pb.Orders{Runs: []*pb.RunOrders{{Id: run, Number: 2, Choices: []*pb.Choice{c}}}})
	}
	c := s.connect(t, run)
	defer c.Close()
	var rank sync.WaitGroup
	rank.Go(func() {
		if s.before != nil {
			s.before(c)
		}
		_, err = c.LoadFields(fields)
	})
	s.until(t, "the end of a restore", func(r *pb.Report) bool {
		obey(&pb.Choice{Id: 7, Step: 10, Sources: []*pb.Source{s.source}})
		for _, r := range r.Runs {
			if r.Id == run && len(r.Rounds) > 0 {
				report = r.Rounds[0]
			}
		}
		return report.GetRestored() > 0 || report.GetError() != ""
	})
	obey(&pb.Choice{Id: 7, Restored: report.Error == "", Error: report.Error})
	rank.Wait()
	for i, f := range saved {
		require.True(t, err != nil || bytes.Equal(f.Data.([]byte), fields[i].Data.([]byte)), f.Name)
	}
	return report, err
}

func TestARestoreNeedsNoSecondBuffer(t *testing.T) {
	t.Parallel()
	s := newBusyShard(t)
	for rank := uint32(1); ; rank++ {
		rest, err := s.held.Pool.Take(rank, 16<<20)
		if err != nil {
			break
		}
		defer rest.Release()
	}
	for _, fields := range [][]client.Field{s.fields, s.fields[:1], s.fields[len(s.fields)-1:]} {
		report, err := s.load(t, fields)
		require.NoError(t, err)
		require.Equal(t, s.source.Bundle.Bytes, report.Tiers.Memory)
	}
}

func TestAWindowServesFieldsInAnyOrder(t *testing.T) {
	t.Parallel()
	s := newBusyShard(t)
	shuffle := func(f []client.Field) {
		rand.New(rand.NewPCG(1, 2)).Shuffle(len(f), func(i, j int) { f[i], f[j] = f[j], f[i] })
	}
	for _, order := range []func([]client.Field){slices.Reverse[[]client.Field], shuffle} {
		order(s.fields)
		report, err := s.load(t, s.fields)
		require.NoError(t, err)
		require.Less(t, report.Tiers.Memory, 4*s.source.Bundle.Bytes)
	}
}

func TestAWindowGivesNoDamagedChunk(t *testing.T) {
	t.Parallel()
	s := newBusyShard(t)
	for _, chunk := range []uint32{3, 9} { // one is packed, and one raw
		s.pin.Packed(chunk).Data[100_000] ^= 1
	}
	report, err := s.load(t, s.fields)
	require.NoError(t, err)
	require.EqualValues(t, 2*bundle.ChunkBytes, report.Tiers.Disk)

	flip(t, s.file(t, s.source.Bundle.Id), 3)
	for _, fields := range [][]client.Field{s.fields, s.fields[len(s.fields)-1:]} {
		_, err = s.load(t, fields)
		require.ErrorIs(t, err, client.ErrLost)
	}
}

func TestAShardThatYieldedItsMemoryAfterTheProbeIsFetchedAgain(t *testing.T) {
	s := newBusyShard(t)
	for _, evicted := range []bool{false, true, true} {
		var probed error
		s.before = func(c *client.Client) {
			_, probed = c.Probe()
			if s.runs.YieldMemory(&tier.Shortage{}); evicted {
				s.evict(s.source.Bundle.Id)
			}
		}
		_, err := s.load(t, s.fields)
		require.NoError(t, probed)
		require.NoError(t, err)
	}
}
