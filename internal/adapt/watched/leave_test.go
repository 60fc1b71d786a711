package watched

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestALaunchWaitsForSlowStartNotesButNotForALostNode(t *testing.T) {
	const slow, never = 3 * partWait, time.Hour
	for name, c := range map[string]struct {
		told               bool
		census, note, want time.Duration
	}{
		"slow":                {false, slow, slow, 2 * slow},
		"slow, and told":      {true, 0, slow, slow},
		"dead, and told":      {true, never, never, partWait},
		"dead, and not found": {false, never, never, noteWait},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := &Session{Config: Config{Nodes: []Node{{Link: NewLink(io.Discard, nil)}}}, step: -1, deafen: func() {}, parting: make(chan report, 2)}
			for _, after := range []time.Duration{c.census, c.census + c.note} {
				defer time.AfterFunc(after, func() { s.parting <- report{} }).Stop()
			}
			told, began := make(chan struct{}), time.Now()
			if c.told {
				close(told)
			}
			s.Leave(told)
			require.Equal(t, c.want, time.Since(began), name)
		})
	}
}
