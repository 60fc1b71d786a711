package tier

import (
	"sync"
	"sync/atomic"

	"halyard.example/kedge/internal/format/bundle"
)

// Window is a small buffer through which a rank gets a shard that stays packed in its own. Its memory is that of work.
type Window struct {
	*Buffer
	packed *Buffer
	forms  []bundle.Form
	unpin  sync.Once
	users  atomic.Int32
}

// OpenWindow returns one of so many bytes. It returns nil unless a buffer holds the shard packed, and there is memory to spare.
func (p *Pool) OpenWindow(key Key, bytes int64) *Window {
	p.mu.Lock()
	defer p.mu.Unlock()
	s := p.byKey[key]
	if s == nil || !p.withdraw(s) || !s.whole || s.forms == nil || !p.canSpare(bytes) {
		return nil
	}
	p.memfds++
	own, err := newSlab(p.memfds, p.ledger.grant(forWork, 0))
	if err != nil {
		return nil
	}
	if own.resize(bytes, s.numaNode, func() {}) != nil {
		own.close(false)
		return nil
	}
	w := &Window{Buffer: p.view(own), packed: p.pin(s), forms: s.forms}
	w.Hold()
	return w
}

// Packed returns a chunk of the shard where it lies, unverified.
func (w *Window) Packed(chunk uint32) bundle.Packed {
	form := w.forms[chunk]
	return bundle.Packed{Form: form, Data: w.packed.data[int64(chunk)*bundle.ChunkBytes:][:form.Length]}
}

// Unpin lets go of the buffer with the shard. No call of Packed follows.
func (w *Window) Unpin() { w.unpin.Do(w.packed.Release) }

// Hold keeps the window open for one more Release.
func (w *Window) Hold() { w.users.Add(1) }

// Release closes the window after its last user. A rank that has it mapped can still read it.
func (w *Window) Release() {
	if w.users.Add(-1) == 0 {
		w.slab.close(false)
		w.Unpin()
	}
}
