package run

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"halyard.example/kedge/internal/run/legs"
)

func TestAFirstLegWithNoLegIsNamed(t *testing.T) {
	for leg, want := range map[legs.Request]string{{}: "going on without --first-leg, since there is no --leg", {First: "2"}: ""} {
		var said string
		sayUnused(&site{Config: &Config{Typed: []string{"first-leg"}, Leg: leg}, emit: func(e Event) { said += e.Text }})
		assert.Equal(t, want, said)
	}
}
