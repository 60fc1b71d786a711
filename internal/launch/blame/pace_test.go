package blame

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
)

// evictedAfter plays saves of a job on 40 nodes, and returns the first nodes to be evicted. laggards names those of each save's exam.
func evictedAfter(saves, relaunchEvery int, laggards func(save int) []int) []string {
	now, slots := time.Unix(1e9, 0), make([]string, 40)
	for i := range slots {
		slots[i] = fmt.Sprint("n", i)
	}
	j := New(nil, now)
	for save := range saves {
		if now = now.Add(5 * time.Minute); save%relaunchEvery == 0 {
			j.Launched(slots)
		}
		examine := j.Saved(now, Save{Step: int64(save), Taken: now}, func([]string) bool { return true })
		if verdicts := j.Verdicts(); len(verdicts) > 0 {
			return verdicts[0].Nodes
		} else if !examine {
			continue
		}
		exams := map[string]*pb.Exam{}
		for _, node := range slots {
			exams[node] = &pb.Exam{Ranks: 1, SumNs: 100}
		}
		for _, slot := range laggards(save) {
			exams[slots[slot]].SumNs = 150
		}
		j.Examined(now, exams)
	}
	return nil
}

func TestNodesThatLagForAMomentDoNotShieldOneThatAlwaysDoes(t *testing.T) {
	require.Equal(t, []string{"n0"}, evictedAfter(20, 100, func(save int) []int { return []int{0, 1 + save} }))
}

func TestNodesThatBeginToLagInTurnGoTogether(t *testing.T) {
	require.Equal(t, []string{"n0", "n1"}, evictedAfter(20, 100, func(save int) []int { return []int{0, 1}[:min(2, 1+save/3)] }))
}

func TestALagOutlastsARelaunchOnlyIfItIsSeenAgain(t *testing.T) {
	require.Equal(t, []string{"n0"}, evictedAfter(8, 4, func(int) []int { return []int{0} }))
	require.Empty(t, evictedAfter(20, 4, func(save int) []int { return []int{0}[:1-min(1, save/4)] }))
}
