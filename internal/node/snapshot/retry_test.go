package snapshot

import (
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/client"
)

func TestASecondTryIsNotSavedWithoutItsFiles(t *testing.T) {
	t.Parallel()
	h := newHost(t)
	c := open(t, h, client.Options{})
	writeFile(t, c, "ocean", []byte("day 1"))
	save(t, c, 1)
	for range 2 {
		requireError(t, c.Checkpoint(1, client.Required), client.ErrInvalid, `write "ocean" again`)
	}
	writeFile(t, c, "ice", []byte("day 1"))
	save(t, c, 1)
	requireSaved(h, 4, "ice", []byte("day 1"))

	writeFile(t, c, "ocean", []byte("day 2"))
	require.ErrorIs(t, c.SkipCall(2, 0, "no ice"), client.ErrSkipped)
	requireError(t, c.Checkpoint(2, client.Required), client.ErrInvalid, `write "ocean" again`)
	require.NoError(t, c.Unprotect("ocean"))
	save(t, c, 2)

	// Not every step needs files.
	writeFile(t, c, "ocean", []byte("day 3"))
	save(t, c, 3)
	save(t, c, 4)
}

func TestASecondTryIsNotSavedWithSomeOfItsFiles(t *testing.T) {
	t.Parallel()
	h := newHost(t)
	c := open(t, h, client.Options{})
	write := func(names ...string) {
		for _, name := range names {
			writeFile(t, c, name, []byte(name))
		}
	}
	write("ocean", "ice", "land")
	save(t, c, 1)
	write("ocean")
	requireError(t, c.Checkpoint(1, client.Required), client.ErrInvalid, `write "ice", "land" again`)
	write("ice")
	requireError(t, c.Checkpoint(1, client.Required), client.ErrInvalid, `write "land" again`)
	require.NoError(t, c.Unprotect("land"))
	save(t, c, 1)
	requireSaved(h, 4, "ocean", []byte("ocean"))

	write("ocean", "ice")
	save(t, c, 2)
	write("ocean")
	save(t, c, 3)
}
