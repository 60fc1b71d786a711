package outputs

import (
	"context"
	"os"
	"path/filepath"
	"sync/atomic"

	"halyard.example/kedge/client"
)

// RefusedError is a rank's word that no launch of the job as it stands can keep an output right. See client/c/outputs/relay.c.
type RefusedError string

func (e RefusedError) Error() string { return string(e) }

// takeRefusal deletes the refusals that the ranks have left, and returns one of them or nil.
func (k *Guard) takeRefusal(ctx context.Context) error {
	var found atomic.Pointer[string]
	_ = k.each(ctx, func(name string) error { // it fails only once ctx has ended
		dir, _ := filepath.Split(name)
		link := dir + ".kedge-refused-" + linkName(name)
		if why, err := client.ReadNoteLink(link); err == nil && os.Remove(link) == nil {
			found.Store(&why)
		}
		return nil
	})
	if why := found.Load(); why != nil {
		return RefusedError(*why)
	}
	return nil
}
