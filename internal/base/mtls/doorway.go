package mtls

import (
	"context"
	"math"

	"halyard.example/kedge/internal/base/rlimit"
)

// Doorway bounds a listener's connections that have shown no credentials yet, since anyone can open them.
// Further ones wait in the kernel's queue, where they take no descriptor.
type Doorway chan struct{}

// NewDoorway has room for a quarter of this process's descriptors.
func NewDoorway() Doorway {
	files, limited := rlimit.OpenFiles.Value()
	if !limited {
		files = math.MaxInt32
	}
	return make(Doorway, max(1, files/4))
}

// Enter waits for room, unless ctx ends. The caller leaves once the handshake is over.
func (d Doorway) Enter(ctx context.Context) (leave func()) {
	select {
	case d <- struct{}{}:
		return func() { <-d }
	case <-ctx.Done():
		return func() {}
	}
}
