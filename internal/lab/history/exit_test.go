package history

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnExitStatusOf0NeedsTheLastCheckpointAndEveryPin(t *testing.T) {
	ended := func(code int, entries ...Entry) Event { return Event{Op: Ended, Code: code, Entries: entries} }
	missed := func() *story { return three().both(Event{Op: Checkpoint, Step: 4, Pinned: true}).save(5) }
	five := entry(5, "durable")
	for name, c := range map[string]struct {
		story *story
		want  []int
	}{
		"all is stored":             {three().add(ended(0, entry(3, "durable"))), nil},
		"the last is not":           {three().call(4).add(ended(0, entry(3, "durable"))), []int{13}},
		"and the status says so":    {three().call(4).add(ended(70, entry(3, "durable"))), nil},
		"a pin is missing":          {missed().add(ended(0, five)), []int{13}},
		"its call failed":           {three().both(Event{Op: Checkpoint, Step: 4, Pinned: true, Code: -2, Error: "no agent"}).save(5).add(ended(0, five)), nil},
		"from an earlier run":       {missed().add(ended(75, five)).resume("s", "r", 5).add(ended(0, five)), []int{13}},
		"it is stored with no pin":  {missed().add(ended(0, four, five)), []int{13}},
		"it was given up":           {missed().add(Event{Op: Unpin}).add(ended(0, five)), nil},
		"the job never got past it": {three().both(Event{Op: Checkpoint, Step: 4, Pinned: true}).resume("s", "r", 3).save(5).add(ended(0, five)), nil},
	} {
		require.Equal(t, c.want, c.story.broken(Defaults), name)
	}
}
