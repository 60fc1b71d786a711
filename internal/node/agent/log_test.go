package agent

import (
	"io"
	"log/slog"
	"sync"
	"testing"
)

// testLog writes to the test's output until the test ends. A stopped agent may log a last line, at which t.Output would panic.
func testLog(t *testing.T) *slog.Logger {
	w := &divertible{to: t.Output()}
	t.Cleanup(func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.to = io.Discard
	})
	return slog.New(slog.NewTextHandler(w, nil))
}

type divertible struct {
	mu sync.Mutex
	to io.Writer
}

func (w *divertible) Write(p []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.to.Write(p)
}
