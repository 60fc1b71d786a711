package supervisor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
)

func TestAWaitForARestoreIsNoStep(t *testing.T) {
	var p pulse
	p.start(start)
	see := func(after, idle time.Duration, run *pb.RunStatus) {
		node := &pb.NodeStatus{Up: true, Connected: 1, IdleMs: idle.Milliseconds()}
		p.update(Observation{Now: start.Add(after), Status: &pb.Status{Nodes: []*pb.NodeStatus{node}}}, run)
	}
	see(time.Second, 0, &pb.RunStatus{Waiting: true})
	see(time.Hour, time.Hour-time.Second, &pb.RunStatus{Waiting: true})
	see(time.Hour+time.Minute, 0, &pb.RunStatus{LastId: 1})
	require.Equal(t, time.Minute, p.longest)

	see(2*time.Hour, 59*time.Minute, &pb.RunStatus{LastId: 1, Waiting: true})
	see(2*time.Hour+time.Minute, 0, &pb.RunStatus{LastId: 1})
	require.Equal(t, time.Hour, p.longest, "a wait for a save may come at every step")
}

func TestTheSilenceBeforeARestoreIsAStep(t *testing.T) {
	var p pulse
	p.start(start)
	status := &pb.Status{Nodes: []*pb.NodeStatus{{Up: true, Connected: 1}}}
	p.update(Observation{Now: start.Add(time.Second), Status: status}, &pb.RunStatus{})
	p.update(Observation{Now: start.Add(time.Second + time.Hour), Status: status}, &pb.RunStatus{Waiting: true})
	require.Equal(t, time.Hour, p.longest)
}
