package console

import (
	"fmt"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"halyard.example/kedge/internal/control/health"
	"halyard.example/kedge/internal/control/health/healthtest"
	"halyard.example/kedge/internal/format/pb"
)

const screenHeight = 30

func requireOneScreen(t *testing.T, text string) {
	t.Log("\n" + text)
	lines := strings.Split(strings.TrimSuffix(text, "\n"), "\n")
	require.LessOrEqual(t, len(lines), screenHeight)
	for _, l := range lines {
		require.LessOrEqual(t, utf8.RuneCountInString(l), screenWidth, l)
	}
}

func TestOneScreenAnswersTheThreeQuestions(t *testing.T) {
	for nodes, racks := range map[int]int{8: 4, 2048: 64, 10000: 313} {
		s := healthtest.Troubled(nodes, racks)
		s.Timesheet.SpentMs, s.Handover = []int64{1e8, 1e8, 1e8, 1e8, 1e8, 1e8, 1e8}, &pb.HandoverStatus{Donors: []string{"last"}}
		text := screen(s, health.Summarize(s))
		require.Contains(t, text, "83.33% of 6d22h: 5d18h, with 0 failures; queued or stopped 27h46m")
		requireOneScreen(t, text)
		require.Contains(t, text, "if a rack dies now:  37m00s of work, back to step 11200")
		require.Contains(t, text, "no space left on device")
		require.Contains(t, text, "12 of 131: memory 3,")
		require.Contains(t, strings.Join(strings.Fields(text), " "), "checkpoint less often, or raise --memory")
		require.Regexp(t, fmt.Sprintf(`Blame +rack1: all \d+ nodes down for 1m00s\n +node%d in rack%d: skipped 3`, nodes-1, racks-1), text)
	}
}

func TestAPlanFitsOneScreen(t *testing.T) {
	plan := &pb.RestorePlan{Id: 7, Step: 70, Reason: "it is the newest checkpoint that is whole", Tiers: &pb.TierBytes{Store: 80e12}}
	for range 1000 {
		plan.Passed = append(plan.Passed, "checkpoint 1000000016 (step 489) has no good copy in reach of 1024 of its 2048 bundles")
	}
	requireOneScreen(t, planText(plan))
	require.Contains(t, planText(plan), "73 TiB from the store")
	require.Contains(t, planText(plan), "and 996 more")
}

func TestNamesCannotDriveTheTerminal(t *testing.T) {
	const name = "a\x1b[2J\r\nOK\tb\u202e%s"
	s := healthtest.Troubled(8, 4)
	s.Job, s.StoreError, s.Nodes[7].Hello.Name = name, name, name
	for _, text := range []string{screen(s, health.Summarize(s)), nodeTable(s, health.Summarize(s))} {
		require.Contains(t, text, "a?[2J??OK?b?%s")
		require.False(t, strings.ContainsAny(text, "\x1b\r\t\u202e"))
	}
}

// A follower looks at random moments at a log that keeps only its last few
// events. It must print each at most once, in order, and mark every hole.
func TestAFollowerRepeatsNothingAndMarksEveryGap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const kept = 3
		s, at := &pb.Status{Epoch: 1}, cursor{epoch: 1}
		var made, printed uint64
		serial, excused := uint64(0), false
		t.Repeat(map[string]func(*rapid.T){
			"event": func(t *rapid.T) {
				made, serial = made+1, serial+rapid.Uint64Range(1, 5).Draw(t, "entries")
				if s.Events = append(s.Events, &pb.Event{Id: made, Serial: serial}); len(s.Events) > kept {
					s.EventsAfter, s.Events = s.Events[0].Serial, s.Events[1:]
				}
			},
			"epoch": func(*rapid.T) { s, serial = &pb.Status{Epoch: s.Epoch + 1}, 0 },
			"look": func(t *rapid.T) {
				sameEpoch := at.epoch == s.Epoch
				for _, e := range at.advance(s) {
					if e.Kind == "gap" {
						excused = true
						continue
					}
					require.Greater(t, e.Id, printed)
					if hole := e.Id > printed+1; hole || sameEpoch {
						require.Equal(t, hole, excused)
					}
					printed, excused = e.Id, false
				}
				if len(s.Events) > 0 {
					require.Equal(t, made, printed)
				}
			},
		})
	})
}

func TestAFollowerMissesNoEventsAfterABackupIsPutBack(t *testing.T) {
	status := func(epoch, nonce, serial uint64) *pb.Status {
		return &pb.Status{Epoch: epoch, EpochNonce: nonce, Events: []*pb.Event{{Serial: serial}}}
	}
	for _, epoch := range []uint64{2, 3} {
		var at cursor
		require.Len(t, at.advance(status(3, 7, 900)), 1)
		fresh := at.advance(status(epoch, 8, 5))
		require.Len(t, fresh, 2)
		require.Equal(t, "gap", fresh[0].Kind)
		require.Empty(t, at.advance(status(3, 7, 900)), "the old leader lingers")
		require.Len(t, at.advance(status(epoch, 8, 6)), 1)
	}
}
