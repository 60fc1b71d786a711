package blame

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
)

// ofFour returns the exams of four nodes, of which the last is odd.
func ofFour(usual, odd *pb.Exam) (slots []string, exams map[string]*pb.Exam) {
	exams = map[string]*pb.Exam{}
	for i, e := range []*pb.Exam{usual, usual, usual, odd} {
		slots, exams[fmt.Sprint("n", i)] = append(slots, fmt.Sprint("n", i)), e
	}
	return slots, exams
}

func TestOnlyANodeThatStandsOutFromQuietOnesLags(t *testing.T) {
	well := &pb.Exam{Ranks: 1, SumNs: 100}
	for name, c := range map[string]struct {
		usual, odd *pb.Exam
		want       []string
	}{
		"throttled":             {well, &pb.Exam{Ranks: 1, SumNs: 200}, []string{"n3"}},
		"a stray process":       {well, &pb.Exam{Ranks: 1, SumNs: 100, Denied: 0.5}, []string{"n3"}},
		"stopped now and then":  {&pb.Exam{Ranks: 1, Denied: 0.4}, &pb.Exam{Ranks: 1, Denied: 0.2, Paused: 0.5}, []string{"n3"}},
		"a little slower":       {well, &pb.Exam{Ranks: 1, SumNs: 115, Denied: 0.05}, nil},
		"all are short of room": {&pb.Exam{Ranks: 1, Denied: 0.4}, &pb.Exam{Ranks: 1, Denied: 0.7}, nil},
	} {
		_, exams := ofFour(c.usual, c.odd)
		require.Equal(t, c.want, slices.Sorted(maps.Keys(laggards(exams))), name)
	}
}

func TestAHangIsPutDownToTheNodeThatDiffers(t *testing.T) {
	spins, sleeps, last := &pb.Exam{Ranks: 2}, &pb.Exam{Ranks: 2, Idle: 2}, []string{"n3"}
	stalled := &pb.Exam{Ranks: 2, FilesStalled: true}
	for name, c := range map[string]struct {
		usual, odd *pb.Exam
		want       Failure
	}{
		"stopped":               {spins, &pb.Exam{Ranks: 2, Stuck: 1, Stopped: 1}, Failure{Suspects: last}},
		"without its files":     {spins, stalled, Failure{Suspects: last}},
		"in the kernel":         {spins, &pb.Exam{Ranks: 2, Stuck: 1}, Failure{Suspects: last, Doubtful: true}},
		"asleep":                {spins, sleeps, Failure{Suspects: last, Doubtful: true}},
		"in an endless loop":    {sleeps, spins, Failure{Suspects: last, Doubtful: true}},
		"before kedge_open":     {spins, &pb.Exam{}, Failure{Suspects: last, Doubtful: true}},
		"a deadlock":            {spins, spins, Failure{Doubtful: true}},
		"all without the files": {stalled, &pb.Exam{Ranks: 2, Stuck: 1, FilesStalled: true}, Failure{General: true, Doubtful: true}},
	} {
		c.want.Fault = pb.Blame_HANG
		require.Equal(t, c.want, Hang(ofFour(c.usual, c.odd)), name)
	}
}
