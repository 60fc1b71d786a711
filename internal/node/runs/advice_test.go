package runs

import (
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
)

func TestOnlyCallsAfterTheAdviceToStopCountAgainstARun(t *testing.T) {
	r := &run{ranks: map[uint32]*rank{0: {calls: 4}, 1: {calls: 5}}, outcomes: map[uint64]*pb.Outcome{}}
	r.learn(&pb.Outcome{Seq: 1, Id: 1})
	r.advice.give(r.ranks)
	r.ranks[0].calls = 8
	for seq := uint64(2); seq <= 7; seq++ {
		r.advice.give(r.ranks)
		r.learn(&pb.Outcome{Seq: seq, Id: seq})
		r.learn(&pb.Outcome{Seq: seq, Id: seq, Durable: true})
	}
	r.learn(&pb.Outcome{Seq: 8, Skip: &pb.Skip{}})
	require.EqualValues(t, 2, r.advice.saves)
}
