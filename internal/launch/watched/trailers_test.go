package watched

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNoStumpOfAKnownFormatHasItsTrailer(t *testing.T) {
	const whole = "\x00\x02\x9f\x29 state \x00\x02\x9f\x2b"
	for bytes := range len(whole) + 1 {
		require.Equal(t, bytes == len(whole), hasTrailer(strings.NewReader(whole[:bytes]), int64(bytes)), "%q", whole[:bytes])
	}
	const lammps = "LammpS RestartT\x00" // it follows a failed write too
	for _, other := range []string{"another program's 171819: \x00\x02\x9f\x2b", lammps + "atoms" + lammps, "one rank's atoms" + lammps} {
		require.False(t, hasTrailer(strings.NewReader(other), int64(len(other))), "%q", other)
	}
}
