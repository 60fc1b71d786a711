package notify

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestACommandThatFailsOrHangsIsOnlyLogged(t *testing.T) {
	for command, want := range map[string]string{
		"echo no relay; exit 3": "exit status 3: no relay",
		"yes":                   "y\ny\n",
		"sleep 1000 & wait":     "it was ended after",
	} {
		var said string
		h := New(command, "store", func(text string) { said = text })
		if want == "it was ended after" {
			h.limit = time.Millisecond
		}
		h.Send(Event{Kind: Finished, Text: "a\x00b"})
		h.running.Wait()
		require.Contains(t, said, want)
	}
}

func TestAStallIsToldOnceAndASlowJobIsLearned(t *testing.T) {
	start := time.Now()
	s, id := &Stall{since: start}, uint64(0)
	var alarms []int
	saves := map[int]bool{10: true, 20: true, 200: true, 210: true, 400: true, 600: true, 800: true, 1000: true}
	for minute := range 1700 {
		now := start.Add(time.Duration(minute) * time.Minute)
		if saves[minute] {
			id++
		}
		s.Saved(id, int64(id), 5*time.Minute, now)
		if _, due := s.check(now); due {
			alarms = append(alarms, minute)
		}
	}
	require.Equal(t, []int{80, 270, 460, 1600}, alarms)
}
