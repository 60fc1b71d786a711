package facts

import "halyard.example/kedge/internal/format/pb"

// ByName indexes the nodes.
func ByName(status *pb.Status) map[string]*pb.NodeStatus {
	nodes := make(map[string]*pb.NodeStatus, len(status.GetNodes()))
	for _, n := range status.GetNodes() {
		nodes[n.Hello.GetName()] = n
	}
	return nodes
}

// LeaderOf returns nil if the status does not list the leader.
func LeaderOf(status *pb.Status) *pb.Hello {
	for _, n := range status.GetNodes() {
		if n.Hello.GetName() == status.Leader {
			return n.Hello
		}
	}
	return nil
}

// MostSignals returns the most that any agent has outlived.
func MostSignals(status *pb.Status) (most uint32) {
	for _, n := range status.GetNodes() {
		most = max(most, n.Signals.GetAll())
	}
	return most
}

// HostsOf returns the host of each node.
func HostsOf(nodes []*pb.Hello) []string {
	hosts := make([]string, len(nodes))
	for i, node := range nodes {
		hosts[i] = node.Host
	}
	return hosts
}
