package operator

import (
	"fmt"
	"strings"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/format/pb"
)

// Stranded returns an error if a drain up to checkpoint last has had to leave out some that the store's rule names.
func Stranded(status *pb.Status, last uint64) error {
	var names []string
	for _, c := range status.GetCheckpoints() {
		if c.Owed && c.Id < last && (c.BundlesUnreachable > 0 || c.State == pb.StateLost) {
			names = append(names, fmt.Sprintf("%d (step %d)", c.Id, c.Step))
		}
	}
	if names == nil {
		return nil
	}
	return errcode.New(errcode.Unreachable, "the store lacks these checkpoints of its rule, since no whole copy was in reach: %s; "+
		"try again with agents on the nodes that saved them, or give each up with `kedge unpin ID` while agents are running", strings.Join(names, ", "))
}
