// Package spool keeps a log that nobody reads from stopping the program that writes it.
package spool

import (
	"bytes"
	"io"
	"sync"
	"time"
)

const (
	// maxBytes of lines wait for the destination, at most.
	maxBytes = 1 << 20
	// closePatience is how long Close waits for them.
	closePatience = time.Second
)

// Writer passes each Write on as one, in order, and never waits. It drops what it has no room for.
type Writer struct {
	out     io.Writer
	dropped func(lines int)

	mu      sync.Mutex
	queue   [][]byte
	bytes   int
	lost    int
	writing chan struct{} // closed when the queue has emptied; nil while it is empty
}

// New returns a Writer that calls dropped, which may write to it, when out has caught up after a loss.
func New(out io.Writer, dropped func(lines int)) *Writer { return &Writer{out: out, dropped: dropped} }

// Write never fails.
func (w *Writer) Write(line []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	// A gap lasts until the reader has caught up, so that its notice stands in its place, and has room.
	if w.bytes > maxBytes || w.lost > 0 {
		w.lost++
		return len(line), nil
	}
	w.queue, w.bytes = append(w.queue, bytes.Clone(line)), w.bytes+len(line)
	if w.writing == nil {
		w.writing = make(chan struct{})
		go w.pump()
	}
	return len(line), nil
}

func (w *Writer) pump() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for len(w.queue) > 0 || w.lost > 0 {
		lines, lost := w.queue, 0
		if w.queue, w.bytes = nil, 0; len(lines) == 0 {
			lost, w.lost = w.lost, 0
		}
		w.mu.Unlock()
		for _, line := range lines {
			_, _ = w.out.Write(line) // there is nowhere to report it
		}
		if lost > 0 {
			w.dropped(lost)
		}
		w.mu.Lock()
	}
	close(w.writing)
	w.writing = nil
}

// Close waits a little for the lines that are left.
func (w *Writer) Close() {
	w.mu.Lock()
	writing := w.writing
	w.mu.Unlock()
	if writing != nil {
		select {
		case <-writing:
		case <-time.After(closePatience):
		}
	}
}
