package epoch

import (
	"context"
	"time"

	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/store"
)

// keepBeating calls beat, if set, at each renewal until stop returns. An old manifest may hang for longer
// than a lease lasts, and each agent in turn would then claim the epoch from the one that waits for it.
func keepBeating(ctx context.Context, st store.Store, beat func(context.Context) error) (stop func()) {
	if beat == nil || st.Properties().AtOnce == 0 {
		return func() {}
	}
	over, ended := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(ended)
		for {
			select {
			case <-over:
				return
			case <-time.After(timing.Renewal):
				_ = briefly(ctx, beat) // a claim that is lost shows at its next write
			}
		}
	}()
	return func() {
		close(over)
		<-ended
	}
}
