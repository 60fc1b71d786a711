package chaos

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestOnlyTheLackOfACoreExcusesAPause(t *testing.T) {
	for name, c := range map[string]struct {
		own, helper coreTime
		starved     time.Duration
	}{
		"it waits for the agent":            {coreTime{10, 20}, coreTime{}, 20},
		"its helper works":                  {coreTime{10, 20}, coreTime{900, 0}, 20},
		"its helper has no core":            {coreTime{10, 20}, coreTime{10, 700}, 690},
		"it keeps the core from its helper": {coreTime{1000, 0}, coreTime{0, 1000}, 0},
		"both wait at once":                 {coreTime{400, 500}, coreTime{0, 900}, 500},
		"both wait, and then it sleeps":     {coreTime{0, 300}, coreTime{0, 300}, 300},
	} {
		assert.Equal(t, c.starved, starvedOf(1000, c.own, c.helper, 0), name)
	}
	assert.EqualValues(t, 20, starvedOf(1000, coreTime{10, 20}, coreTime{10, 900}, 950), "another of its threads has the core")
}
