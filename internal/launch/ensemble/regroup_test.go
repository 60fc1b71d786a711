package ensemble

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"halyard.example/kedge/internal/format/pb"
)

func TestAMemberLeavesItsLeaderOnlyIfThatLosesNothing(t *testing.T) {
	for name, c := range map[string]struct {
		up             string // a domain for each node
		alive, unheard int
		newest         string
		diskless, want bool
	}{
		"one rack is cut off":       {"b", 2, 2, "saved", false, true},
		"the sides are equal":       {"bb", 2, 2, "durable", false, false},
		"two racks have the copies": {"bc", 3, 3, "saved", false, false},
		"the other copy may be out": {"b", 2, 3, "saved", false, false},
		"the copies are in memory":  {"b", 2, 2, "saved", true, false},
		"the store has everything":  {"bc", 3, 4, "durable", true, true},
	} {
		status := &pb.Status{Checkpoints: []*pb.CheckpointInfo{{Id: 1, State: c.newest, Candidate: true}}}
		for _, domain := range c.up {
			status.Nodes = append(status.Nodes, &pb.NodeStatus{Up: true, Hello: &pb.Hello{Domain: string(domain), Diskless: c.diskless}})
		}
		assert.Equal(t, c.want, ShouldRegroup(status, c.alive, c.unheard), name)
	}
}
