package process

import (
	"bytes"
	"crypto/rand"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func pipedInput(t *testing.T) (*Input, *os.File) {
	r, w, err := os.Pipe()
	require.NoError(t, err)
	t.Cleanup(func() { r.Close(); w.Close() })
	return NewInput(r), w
}

// The first launch is still waiting for more when the second begins.
func TestEveryLaunchGetsAllOfAPipe(t *testing.T) {
	in, source := pipedInput(t)
	text := make([]byte, 1<<20)
	_, _ = rand.Read(text)
	resume, first := make(chan struct{}), in.reader()
	go func() {
		defer source.Close()
		_, _ = source.Write(text[:1000])
		<-resume
		_, _ = source.Write(text[1000:])
	}()
	head := make([]byte, 1000)
	_, err := io.ReadFull(first, head)
	require.NoError(t, err)
	go first.Read(make([]byte, 100)) //nolint:errcheck // its launch is over

	second := in.reader()
	_, err = io.ReadFull(second, head)
	require.NoError(t, err)
	close(resume)
	rest, err := io.ReadAll(second)
	require.NoError(t, err)
	require.True(t, bytes.Equal(text, append(head, rest...)))

	// The third is on another host.
	var rope, got bytes.Buffer
	require.NoError(t, sendInput(&rope, in.reader()))
	r, w := io.Pipe()
	go receiveInput(&rope, w)
	_, err = got.ReadFrom(r)
	require.NoError(t, err)
	require.True(t, bytes.Equal(text, got.Bytes()))
}

func TestInputThatCannotBeKeptIsNotCutShort(t *testing.T) {
	t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "missing"))
	in, source := pipedInput(t)
	_, err := source.WriteString("steps 100\n")
	require.NoError(t, err)
	for range 2 {
		var rope bytes.Buffer
		require.ErrorIs(t, sendInput(&rope, in.reader()), errInput)
		require.Empty(t, rope.String())
	}
}
