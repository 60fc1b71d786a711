// Package idle keeps large buffers between their uses.
package idle

import (
	"sync"
	"weak"
)

// List holds no more than were in use at once, until the next collection. A sync.Pool also holds one for each core that a user has run on.
type List[T any] struct {
	New func() *T

	mu   sync.Mutex
	free []weak.Pointer[T]
}

// Get returns the one that was put last, or a new one.
func (l *List[T]) Get() *T {
	var item *T
	l.mu.Lock()
	for last := len(l.free) - 1; last >= 0 && item == nil; last-- {
		item, l.free = l.free[last].Value(), l.free[:last]
	}
	l.mu.Unlock()
	if item == nil {
		return l.New()
	}
	return item
}

// Put takes one back.
func (l *List[T]) Put(item *T) {
	pointer := weak.Make(item)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.free = append(l.free, pointer)
}
