package operator

import (
	"context"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
)

// Change is Do for a user's command that changes the job. A copy of the store at the same path on another machine has
// the job's key and lease. So the leader first adds an entry to its log, and the command is sent only if that shows here.
func (c *Client) Change(ctx context.Context, command *pb.Command) (*pb.Answer, error) {
	glance, cancel := context.WithTimeout(ctx, lookTimeout)
	defer cancel()
	top, err := ledger.Top(glance, c.store)
	if err != nil {
		return c.Do(ctx, command) // which reports a store that fails
	}
	switch answer, err := c.Do(ctx, &pb.Command{Verb: pb.Command_MARK}); {
	case answer == nil:
		return nil, err
	case err == nil:
		if grown, err := ledger.HasGrown(ctx, c.store, top); err != nil {
			return nil, err
		} else if !grown {
			return nil, errcode.New(errcode.Unsafe, "nothing was changed, since this store does not show what the job's leader has just written to its own. "+
				"If it is a copy, move it to another path, where it is a job of its own; if not, run the command on one of the job's nodes")
		}
	}
	return c.Do(ctx, command)
}
