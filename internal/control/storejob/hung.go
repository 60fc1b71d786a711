package storejob

import (
	"sync"
	"time"

	"halyard.example/kedge/internal/control/timing"
)

// mostHung bounds the threads that a dead server can take from one leader's patrol.
const mostHung = 32

// Hung is the patrol's looks that have yet to end. Its zero value is ready.
type Hung struct {
	mu    sync.Mutex
	files map[place]bool
}

type place struct {
	dir      string
	position int
}

// Count returns how many there are.
func (h *Hung) Count() int {
	h.mu.Lock()
	defer h.mu.Unlock()
	return len(h.files)
}

// await returns look's answer, or false if that hangs. It never repeats one that still does.
func (h *Hung) await(f KeptFile, look func() bool) bool {
	at, answer := place{f.Dir, f.Position}, make(chan bool, 1)
	if !h.mark(at, true) {
		return false
	}
	go func() {
		spoiled := look()
		h.mark(at, false)
		answer <- spoiled
	}()
	for {
		select {
		case spoiled := <-answer:
			return spoiled
		case <-time.After(timing.StoreRead):
			if h.Count() < mostHung {
				return false
			}
		}
	}
}

func (h *Hung) mark(at place, begun bool) (changed bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.files == nil {
		h.files = map[place]bool{}
	}
	if changed = h.files[at] != begun; begun {
		h.files[at] = true
	} else {
		delete(h.files, at)
	}
	return changed
}
