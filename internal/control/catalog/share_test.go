package catalog

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/format/pb"
)

// In each record, only the step counter and one count of NaNs differ.
func TestRecordsShareWhatIsTheSameOnEveryVoter(t *testing.T) {
	const checkpoints = 50
	record := func(step int64) *pb.Record {
		r := &pb.Record{Step: step, Bundles: []*pb.Bundle{{Id: uint64(step)}}, Atlas: &pb.Atlas{Tilings: []*pb.Tiling{{Digest: 9, Owners: []uint32{0}}}, Undescribed: "log"}}
		for i := range 1000 {
			name := fmt.Sprintf("ocean/biogeochemistry/tracer_%04d", i)
			r.Atlas.Arrays, r.Floats = append(r.Atlas.Arrays, &pb.Array{Name: name, Type: "<f8", Shape: []int64{7}}), append(r.Floats, &pb.Floats{Name: name, Values: 7})
		}
		r.Atlas.Arrays[3].Sum, r.Floats[5].Nonfinite = uint64(step), step
		if step == 0 {
			r.Atlas = nil // as in release 0.1.0
		}
		return r
	}
	c := New(&pb.Ledger{Epoch: 1}, nil)
	c.Apply(&pb.Entry{Op: &pb.Entry_Begin_{Begin: &pb.Entry_Begin{Run: &pb.Run{}}}})
	for step := range int64(checkpoints) {
		c.Apply(&pb.Entry{Op: &pb.Entry_Commit_{Commit: &pb.Entry_Commit{Record: record(step)}}})
	}
	before := proto.CloneOf(c.message())
	sent, err := proto.Marshal(c.Image())
	require.NoError(t, err)
	assert.Less(t, len(sent), proto.Size(before)/10)
	image := &pb.Image{}
	require.NoError(t, proto.Unmarshal(sent, image))

	for _, voter := range []Catalog{c, FromImage(image)} {
		require.True(t, proto.Equal(before, voter.message()))
		for step, k := range voter.Checkpoints {
			want := record(int64(step))
			assert.True(t, proto.Equal(&pb.Record{Atlas: want.Atlas, Floats: want.Floats}, &pb.Record{Atlas: k.Record.Atlas, Floats: k.Record.Floats}))
		}
		first, last := voter.Checkpoints[1].Record, voter.Checkpoints[checkpoints-1].Record
		assert.Same(t, first.Atlas.Arrays[0], last.Atlas.Arrays[0])
		assert.Same(t, first.Atlas.Tilings[0], last.Atlas.Tilings[0])
		assert.Same(t, first.Floats[0], last.Floats[0])
	}
}
