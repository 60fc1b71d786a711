package placement

import "slices"

const (
	// Each node picks so many peers, and is picked about as often.
	picks = 2
	// mostPeers bounds the work of a node in a domain that is far smaller than the others.
	mostPeers = 8
)

// Mesh returns for each node the few with which it exchanges soundings. They are in other domains
// if there are any, and a domain's nodes together reach as many others as they can.
func Mesh(nodes []Node) map[string][]string {
	domains, _ := arrange(nodes, 0, (*Node).rackName)
	mesh := make(map[string][]string, len(nodes))
	link := func(a, b string) {
		if a != b && len(mesh[a]) < mostPeers && len(mesh[b]) < mostPeers && !slices.Contains(mesh[a], b) {
			mesh[a], mesh[b] = append(mesh[a], b), append(mesh[b], a)
		}
	}
	for d, own := range domains {
		for _, m := range own.members {
			for pick := range picks {
				other := domains[(d+1+(picks*m.index+pick)%max(1, len(domains)-1))%len(domains)]
				link(m.Name, other.members[(m.index+pick+1)%len(other.members)].Name)
			}
		}
	}
	// The other domains may be too small to take all of a large one's nodes.
	for _, own := range domains {
		for _, m := range own.members {
			for next := 1; next < len(own.members) && len(mesh[m.Name]) < picks && len(own.members) > mostPeers; next++ {
				link(m.Name, own.members[(m.index+next)%len(own.members)].Name)
			}
		}
	}
	return mesh
}
