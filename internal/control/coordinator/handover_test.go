package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/control/storejob"
	"halyard.example/kedge/internal/format/pb"
)

const successorSession = 99

// offered has a job that has saved twice and ended, and a successor that is ready.
func offered(t *testing.T) *story {
	s, replicate := slowSaves(t)
	replicate()
	s.c.Connect(successorSession, &pb.Up{Successor: true, Hello: &pb.Hello{Name: "c", Domain: "c", Allocation: "second"}}, s.now)
	s.c.Command(1, &pb.Command{Verb: pb.Command_TAKE_OVER, From: "first", To: "second"})
	s.pass(4 * time.Second)
	return s
}

func handOver(s *story) *pb.Answer {
	s.c.Command(2, &pb.Command{Verb: pb.Command_HAND_OVER, From: "first", To: "second", Id: s.c.cat.Epoch()})
	s.pass(10 * time.Second)
	require.NotNil(s, s.answers[2])
	return s.answers[2]
}

func TestTheJobStaysIfItsSuccessorHasLostANode(t *testing.T) {
	s := offered(t)
	s.c.Disconnect(successorSession, s.now)
	require.Contains(t, handOver(s).Error, "no longer ready")
	s.launch("run2")
	s.pass(time.Minute)
	require.Equal(t, "run2", s.c.cat.Running().GetId())
}

func TestNoRunBeginsInAnEpochThatHasHandedOver(t *testing.T) {
	s := offered(t)
	s.holds = is[*storejob.Cede]
	require.Empty(t, handOver(s).Error)
	s.lead(s.c.cat)
	s.launch("run2")
	s.pass(time.Minute)
	require.Nil(t, s.c.cat.Running())
	require.Len(t, s.held, 2, "each leader tells the store")
}

func TestEchoesConfirmNothingWhileDonorsMayTakeTheJobBack(t *testing.T) {
	s := offered(t)
	require.Empty(t, handOver(s).Error)
	s.claim("second", "c", "d")
	s.pass(time.Minute)
	s.storeDown = true
	s.capture(s.launch("run2"), replacing)()
	s.pass(time.Minute)
	require.Empty(t, s.c.reporter.List())
}
