package console

import (
	"context"
	"fmt"

	"halyard.example/kedge/internal/format/pb"
)

// Clean frees the nodes' disks, once the store has the newest checkpoint and the pins.
func (c *Console) Clean(ctx context.Context) error {
	return c.change(ctx, &pb.Command{Verb: pb.Command_CLEAN, Wait: true}, func(k *pb.CheckpointInfo) string {
		return fmt.Sprintf("The store holds %s, and the nodes that are up have dropped their copies.", named(k))
	})
}
