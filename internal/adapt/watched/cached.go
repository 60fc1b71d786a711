package watched

import (
	"os"
	"slices"
	"strconv"
)

// The first node moves shared files aside, and another node's file system may remember the old names for a while.
// A rank there would then write its next set into the files that were moved. So each node looks those names up anew.

// othersRefreshed bounds the names that every node looks up. Each also takes all those that have one of its own ranks.
const othersRefreshed = 256

// movedByNode returns the names that each node is to refresh.
func (s *Session) movedByNode() [][]string {
	var unranked, ranked []string
	ofRank := map[int][]string{}
	for _, path := range where(sorted(s.moved), s.isShared) {
		n, _ := s.parse(path)
		if i := s.outputOf(path); i >= 0 {
			n, _ = s.output[i].match(path)
		}
		if rank, err := strconv.Atoi(n.rank); err == nil {
			ranked, ofRank[rank] = append(ranked, path), append(ofRank[rank], path)
		} else if s.isOutput(path) { // they may be many, and must not crowd a set's names out
			ranked = append(ranked, path)
		} else {
			unranked = append(unranked, path)
		}
	}
	common, names := slices.Concat(unranked, ranked), make([][]string, len(s.Nodes))
	for i, node := range s.Nodes[1:] {
		own := slices.Clone(common[:min(len(common), othersRefreshed)])
		for _, rank := range node.Ranks {
			own = append(own, ofRank[rank]...)
		}
		names[i+1] = sorted(own)
	}
	return names
}

// refreshName has NFS and FUSE ask their server what a name leads to, as they do before any name is made.
// No link to a directory can be made, so unlike a mkdir this leaves nothing that another node could see and remember.
func refreshName(path string) { _ = os.Link("/", path) }
