package operator

import (
	"fmt"
	"strings"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/format/pb"
)

// Stranded returns an error if a drain up to checkpoint last has had to leave out some that the store's rule names, or the store has lost them.
func Stranded(status *pb.Status, last uint64) error {
	var names []string
	code, needsAgents := errcode.Unreachable, false
	for _, c := range status.GetCheckpoints() {
		if c.Owed && c.Id < last && (c.BundlesUnreachable > 0 || c.State == pb.StateLost) {
			name := fmt.Sprintf("%d (step %d)", c.Id, c.Step)
			if c.Size == 0 {
				name = fmt.Sprintf("%d (whose manifest is unread)", c.Id)
			}
			names = append(names, name)
			if c.State == pb.StateLost && c.StoredBytes > 0 {
				code = errcode.Lost
			} else {
				needsAgents = true
			}
		}
	}
	if names == nil {
		return nil
	}
	advice := "put their files back and run `kedge verify`, or give each up with `kedge unpin ID`"
	if needsAgents { // only they know what the nodes have
		advice = "try again with agents on the nodes that saved them, or " + advice + ", which needs running agents for one that the store never had"
	}
	return errcode.New(code, "the store lacks these checkpoints of its rule, since no whole copy was in reach: %s; %s", strings.Join(names, ", "), advice)
}
