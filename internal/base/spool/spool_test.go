package spool

import (
	"bufio"
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAStalledReaderCostsLinesAndIsToldHowMany(t *testing.T) {
	const lines = 5000
	r, pipe := io.Pipe()
	var w *Writer
	w = New(pipe, func(lost int) { fmt.Fprintln(w, "lost", lost) })
	for i := range lines {
		fmt.Fprintf(w, "line %1000d\n", i)
	}
	w.Close()

	in := bufio.NewReader(r)
	for i := 0; ; i++ {
		var word string
		var n int
		_, err := fmt.Fscanln(in, &word, &n)
		require.NoError(t, err)
		if word == "lost" {
			require.Equal(t, lines-i, n)
			return
		}
		require.Equal(t, i, n)
	}
}
