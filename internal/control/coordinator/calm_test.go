package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestACheckpointFromBeforeAMovingMaskRoseIsKept(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b")
	run := s.launch("run1")
	for step := int64(1); step <= 45; step++ {
		s.saveOne(run, withNaNs(200+10*(step%2)+min(700, int64(1)<<max(0, step-29)/2)))
		s.finishTasks(succeed)
	}
	all := s.c.reporter.List()
	blowUps := all[len(all)-1].BlowUps
	b := blowUps[len(blowUps)-1]
	require.EqualValues(t, 28, b.CalmStep)
	require.True(t, s.c.cat.Find(b.Calm).Durable())
}
