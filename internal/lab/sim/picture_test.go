package sim

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/format/pb"
)

// message is a node's state, and what goes to the leader in its place.
type message struct{ whole, short *pb.Up }

func (s *session) send(whole *pb.Up) {
	short := proto.CloneOf(whole)
	s.reporter.Shorten(short)
	s.ups = append(s.ups, message{whole, short})
}

// checkPictures holds what a leader has pieced together against what each node had when it sent its last report.
func checkPictures(w *world, l *leader) {
	known, err := l.c.Audit()
	if err != nil {
		w.violate("%s: %v", l.node.name, err)
	}
	for _, n := range w.nodes {
		picture, own := known[n.name], l.heard[n]
		if picture == nil || own == nil || picture == l.checked[n] {
			continue
		}
		l.checked[n] = picture
		same := func(a, b *pb.Holding) bool { return proto.Equal(a, b) }
		if !slices.Equal(picture.Records, own.Records) || !slices.EqualFunc(picture.Report.Holdings, own.Report.Holdings, same) {
			w.violate("%s takes %s to have %v, and it has %v", l.node.name, n.name, picture, own)
		}
	}
}
