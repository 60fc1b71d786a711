package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/format/pb"
)

func TestTwoGroupsThatOpenOneRunSaveNothing(t *testing.T) {
	for job, reason := range map[string]string{"job": "2 processes have opened a run of 1", "ice": `opened job "ice"`} {
		s := newStory(t)
		s.claim("first", "a", "b")
		run := s.launch("run")
		s.pass(3 * time.Second)
		other := proto.CloneOf(run)
		other.Job = job
		s.ups[1].Report.Runs = []*pb.RunReport{other}
		require.Zero(t, s.call(run, 1, 0).GetId())
		for _, n := range s.c.fleet.Live() {
			require.Contains(t, s.sent[n.Name()].Orders.Runs[0].Refused, reason)
		}
	}
}
