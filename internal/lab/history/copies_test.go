package history

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyADrainThatNothingElseKeepsMayHaveOneCopy(t *testing.T) {
	// Checkpoint 2 is in the drain.
	diskless := func() *story {
		s := three()
		for i := range 3 {
			s.events[i].Diskless = true
		}
		return s
	}
	single := func(e Entry) Entry {
		e.Short = 2
		return e
	}
	pinned := func() *story { return diskless().add(Event{Op: Pin, ID: 2}) }
	named := func() *story { return diskless().add(Event{Op: Rule, Step: 2, Size: 4}) }
	for name, c := range map[string]struct {
		story *story
		keep  int
		want  []int
	}{
		"it is not listed":                  {diskless().list(one, last), 1, nil},
		"until it is durable":               {diskless().list(one, last).list(one, entry(2, "durable"), last), 1, nil},
		"it goes with its node":             {diskless().list(one, last).harm(Kill, "a").list(one, single(last)).resume("s", "r", 3), 1, nil},
		"a pin keeps both":                  {pinned().list(one, pin("saved"), last), 1, nil},
		"and what the rule names":           {named().list(one, two, last), 1, nil},
		"and any drain on disks":            {three().list(one, two, last), 1, nil},
		"lie: it is still listed as saved":  {diskless().list(one, two, last), 1, []int{8}},
		"lie: the newest has one copy":      {diskless().list(one, single(last)), 1, []int{1}},
		"lie: one of the last has one copy": {diskless().list(one, single(two), last), 2, []int{1}},
		"lie: a pin has one copy":           {pinned().list(one, single(pin("saved")), last), 1, []int{1}},
		"lie: the rule's has one copy":      {named().list(one, single(two), last), 1, []int{1}},
		"lie: one of the last is unlisted":  {diskless().list(one, last), 2, []int{8}},
		"lie: a pin is unlisted":            {pinned().list(one, last), 1, []int{8}},
		"lie: the rule's is unlisted":       {named().list(one, last), 1, []int{8}},
		"lie: a pin goes with one node":     {pinned().harm(Kill, "a").list(one, pin("lost"), last), 1, []int{1}},
		"lie: so does the newest":           {diskless().harm(Kill, "a").resume("s", "r", 1), 1, []int{1}},
	} {
		options := Defaults
		options.Keep = c.keep
		require.Equal(t, c.want, c.story.broken(options), name)
	}
}
