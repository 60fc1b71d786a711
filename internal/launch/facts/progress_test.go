package facts

import (
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
)

func listing(checkpoints ...*pb.CheckpointInfo) *pb.Status {
	return &pb.Status{Checkpoints: checkpoints}
}

func checkpointAt(id uint64, step int64, state string) *pb.CheckpointInfo {
	return &pb.CheckpointInfo{Id: id, Step: step, State: state, Candidate: true}
}

func TestASaveThatEndsAfterTheStopIsProgress(t *testing.T) {
	var p Progress
	require.False(t, p.Saved(checkpointAt(1, 10, pb.StateDurable)), "nothing was launched")
	began := listing(checkpointAt(1, 10, pb.StateDurable))
	p.Follow(began)
	require.False(t, p.Saved(nil, Newest(began)))
	lack, wantsTime := p.Lack(began)
	require.Equal(t, []any{"it saved no checkpoint", true}, []any{lack, wantsTime})

	require.False(t, p.Saved(checkpointAt(2, 10, pb.StateDurable)), "that is the step that it restored")
	require.True(t, p.Saved(checkpointAt(2, 11, pb.StateSaved)))
}

func TestAJobThatIsLeftUndrainedHasGotOnOnlyIfTheStoreHasGained(t *testing.T) {
	for durable, gained := range map[uint64]bool{1: false, 2: true} {
		var p Progress
		p.Follow(listing(checkpointAt(1, 10, pb.StateDurable)))
		last := listing(checkpointAt(durable, 10*int64(durable), pb.StateDurable), checkpointAt(3, 30, pb.StateSaved))
		p.Follow(last)
		require.True(t, p.Saved())
		require.Equal(t, gained, p.Stored(last))
	}
}

func TestOnlyAHaltSinceTheFirstStatusCounts(t *testing.T) {
	old := &pb.Status{HaltUnixMs: 5, Halts: 1}
	for name, c := range map[string]struct {
		next      *pb.Status
		own, want bool
	}{
		"none since":                   {old, false, false},
		"a new epoch":                  {&pb.Status{Halts: 1}, false, false},
		"another":                      {&pb.Status{HaltUnixMs: 6, Halts: 2}, false, true},
		"one in an epoch that is over": {&pb.Status{Halts: 2}, false, true},
		"its agents are its own":       {old, true, true},
	} {
		var h Halt
		h.HearCount(1)
		h.Hear(old, false)
		h.Hear(c.next, c.own)
		h.Hear(&pb.Status{}, false)
		require.Equal(t, c.want, h.Heard(), name)
	}
}
