package supervisor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
)

func TestTheLeadIsTheSumOfWhatIsLeftToDo(t *testing.T) {
	const drain, minute = 20 * time.Minute, time.Minute
	const plain = drain*3/2 + 3*minute
	for name, c := range map[string]struct {
		save          time.Duration
		open          uint32
		drained, next int64
		want          time.Duration
	}{
		"a quick save is within the margin": {save: 20 * time.Second, open: 1, drained: 100, next: 100, want: plain},
		"a slow save":                       {save: 4 * minute, drained: 100, next: 100, want: plain + 5*minute},
		"a backlog":                         {save: 4 * minute, open: 2, drained: 100, next: 100, want: plain + 17*minute},
		"a state that has doubled":          {drained: 100, next: 200, want: plain + drain*3/2},
		"a state that has shrunk":           {drained: 100, next: 10, want: plain},
		"a tiny drain counts as no measure": {drained: 1, next: 1e12, want: 72*minute*3/2 + 3*minute},
	} {
		t.Run(name, func(t *testing.T) {
			s := stopper{started: start, given: start.Add(12 * time.Hour)}
			run := &pb.RunStatus{SaveMs: c.save.Milliseconds(), OpenAttempts: c.open}
			status := &pb.Status{Drain: &pb.DrainStatus{LastTookMs: drain.Milliseconds()}, Checkpoints: []*pb.CheckpointInfo{
				{Id: 1, State: pb.StateDurable, Candidate: true, Bytes: c.drained}, {Id: 2, State: pb.StateSaved, Candidate: true, Bytes: c.next},
			}}
			for now := start; s.update(Observation{Now: now, Status: status}, run, 0) == ""; now = now.Add(time.Second) {
				run.SaveMs = 0 // as under a new leader
			}
			require.Equal(t, c.want, s.deadline.Sub(s.since))
		})
	}
}

func TestTheJobsOwnTrafficDoesNotLengthenADrain(t *testing.T) {
	const bytes, alone = 2000 << 20, 2000 * time.Second
	for name, c := range map[string]struct {
		own, beside int64 // MiB in each 10 s of the second drain
		fallsAt     int   // in such turns
		want        time.Duration
	}{
		"beside a read-back":                {own: 5, beside: 5, want: alone},
		"on a store whose reads are free":   {own: 10, beside: 10, want: alone},
		"on a store that has become slow":   {own: 2, beside: 2, want: alone * 5 / 2},
		"with no excuse":                    {own: 5, want: 2 * alone},
		"begun again after a node was lost": {own: 10, fallsAt: 150, want: alone},
	} {
		t.Run(name, func(t *testing.T) {
			var s stopper
			status := &pb.Status{Drain: &pb.DrainStatus{Id: 2, Bytes: bytes, LastTookMs: alone.Milliseconds()}}
			d, usage := status.Drain, &pb.Usage{}
			status.Nodes = []*pb.NodeStatus{{Usage: usage}}
			for turn := 1; d.BytesDone < bytes; turn++ {
				s.takeStock(status, nil)
				require.LessOrEqual(t, s.drainTakes, c.want*21/20)
				d.AgeMs, d.BytesDone = d.AgeMs+10_000, d.BytesDone+c.own<<20
				usage.StoreWritten, usage.StoreRead = usage.StoreWritten+c.own<<20, usage.StoreRead+c.beside<<20
				if turn == c.fallsAt {
					d.BytesDone = 0
				}
			}
			status.Drain = &pb.DrainStatus{LastTookMs: d.AgeMs}
			s.takeStock(status, nil)
			require.InEpsilon(t, c.want, s.drainTakes, 0.05)
		})
	}
}

func TestAPartOfADrainWithNoReadsBesideItWillDo(t *testing.T) {
	const bytes = 2000 << 20
	var s stopper
	d, usage := &pb.DrainStatus{Id: 1, Bytes: bytes}, &pb.Usage{}
	for d.BytesDone < bytes {
		s.takeStock(&pb.Status{Drain: d, Nodes: []*pb.NodeStatus{{Usage: usage}}}, nil)
		own := int64(10 << 20)
		if d.BytesDone > bytes/5 {
			own /= 2
			usage.StoreRead += own
		}
		d.AgeMs, d.BytesDone, usage.StoreWritten = d.AgeMs+10_000, d.BytesDone+own, usage.StoreWritten+own
	}
	require.InEpsilon(t, 2000*time.Second, s.drainTakes, 0.05)
}
