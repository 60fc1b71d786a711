package console

import (
	"context"

	"halyard.example/kedge/internal/format/pb"
)

// Relaunch asks `kedge run` to stop the job and launch it again.
func (c *Console) Relaunch(ctx context.Context) error {
	if _, err := c.do(ctx, &pb.Command{Verb: pb.Command_RELAUNCH}); err != nil {
		return err
	}
	return c.print(done, "The job will take a checkpoint, and be launched again on the same nodes.\n")
}
