package health

import (
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
)

func TestASickRackIsBlamedOnce(t *testing.T) {
	s := &pb.Status{}
	for _, name := range []string{"n1", "n2"} {
		s.Nodes = append(s.Nodes, &pb.NodeStatus{Hello: &pb.Hello{Name: name, Domain: "r1"}, Up: true, Sick: "r1 loses packets", SickDomain: true})
	}
	blamed := suspects(s)
	require.Len(t, blamed, 1)
	require.Equal(t, "sick: r1 loses packets", blamed[0].Why)
}
