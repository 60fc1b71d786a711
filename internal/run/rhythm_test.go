package run

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/control/jobstate"
	"halyard.example/kedge/internal/run/legs"
)

func TestOnlyTheSameCommandOfAnUnfinishedJobInheritsItsRhythm(t *testing.T) {
	p, command := &poster{next: make(chan post, 1), latest: post{state: jobstate.Running}}, []string{"srun", "./model"}
	p.noteRhythm(command, time.Minute)
	require.Len(t, p.next, 1)
	<-p.next
	p.noteRhythm(command, 90*time.Second)
	require.Empty(t, p.next, "the store has one that will do")

	require.Equal(t, time.Minute, inheritedSilence(p.rhythm.Load(), command, true))
	require.Zero(t, inheritedSilence(p.rhythm.Load(), command, false))
	require.Zero(t, inheritedSilence(p.rhythm.Load(), []string{"srun", "./other"}, true))
	require.Zero(t, inheritedSilence(nil, command, true))
}

func TestLegsThatDifferOnlyInTheirDatesShareARhythm(t *testing.T) {
	hash := func(leg legs.Request, command ...string) uint64 {
		return hashOfCommand(rhythmsCommand(&Config{Leg: leg, Command: command}))
	}
	leg := legs.Request{First: "1"}
	require.Equal(t, hash(leg, "./model", "--until", "2030-9"), hash(leg, "./model", "--until", "2030-10"))
	require.NotEqual(t, hash(leg, "./model", "2030-9"), hash(leg, "./other", "2030-9"))
	require.NotEqual(t, hash(legs.Request{}, "./model", "9"), hash(legs.Request{}, "./model", "10"))
}
