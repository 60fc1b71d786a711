package fleet

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"halyard.example/kedge/internal/control/changes"
	"halyard.example/kedge/internal/control/coordinator/term"
	"halyard.example/kedge/internal/format/pb"
)

// Node is a member of the cluster, or one that is joining.
type Node struct {
	hello     *pb.Hello
	receiver  *pb.Peer  // follows from hello and zone
	session   uint64    // 0 while it is down
	changed   time.Time // when it last came up or went down
	awaited   time.Time // when its loss last set lastLoss
	joining   bool      // it has a session, but no entry has been logged since
	lost      bool      // it went down since the last Step
	unbroken  bool      // the same process reconnected before it was missed
	earlier   bool      // it was a member of an earlier allocation
	role      Role
	zone      string
	downSince time.Time // as the catalog has it; zero unless it is listed as absent
	prospect  prospect
	inherited []*pb.Record
	brought   broughtRecords
	lineage   *pb.Lineage // as of its first report

	up       *pb.Up // its latest, kept while it is down
	picture  changes.Picture
	reported time.Time
	dirty    bool      // its orders may have changed
	review   time.Time // when to look at them anyway, if ever

	touchedCopies []uint64

	conduct conduct
	notes   []any // one of each type
}

// Hello returns how the node last introduced itself. For one that never connected, that is only a name and a domain.
func (n *Node) Hello() *pb.Hello { return n.hello }

// Session returns 0 while the node is down.
func (n *Node) Session() uint64 { return n.session }

// Changed returns when it last came up or went down.
func (n *Node) Changed() time.Time { return n.changed }

// Earlier reports whether it was a member of an earlier allocation.
func (n *Node) Earlier() bool { return n.earlier }

// DownSince returns zero unless the catalog lists it as absent.
func (n *Node) DownSince() time.Time { return n.downSince }

// Lineage returns what it knew of its run when it connected.
func (n *Node) Lineage() *pb.Lineage { return n.lineage }

// Up returns its latest message, made whole, which is kept while it is down.
func (n *Node) Up() *pb.Up { return n.up }

// Reported returns when that came.
func (n *Node) Reported() time.Time { return n.reported }

func (n *Node) Name() string   { return n.hello.Name }
func (n *Node) Domain() string { return n.hello.Domain }
func (n *Node) Live() bool     { return n.session != 0 }

// DiskTrouble reports whether the node has said that its disk fails or hangs.
func (n *Node) DiskTrouble() bool { return n.up.GetReport().GetDiskTrouble() != "" }

// Run returns the node's latest report of a run, or nil.
func (n *Node) Run(id string) *pb.RunReport {
	for _, r := range n.up.GetReport().GetRuns() {
		if r.Id == id {
			return r
		}
	}
	return nil
}

// StateBytes returns the size of the state of the node's ranks.
func (n *Node) StateBytes() (bytes int64) {
	for _, r := range n.up.GetReport().GetRuns() {
		bytes = max(bytes, r.StateBytes)
	}
	return bytes
}

// Touch says that the node's orders may have changed.
func (n *Node) Touch() { n.dirty = true }

// TouchBy is Touch for a change that can wait until the given time.
func (n *Node) TouchBy(when time.Time) { n.review = term.Earliest(n.review, when) }

// PutOff reports whether a TouchBy stands.
func (n *Node) PutOff() bool { return !n.review.IsZero() }

// Touched reports whether it is time to work out the node's orders.
func (n *Node) Touched(now time.Time) bool { return n.dirty || n.PutOff() && now.After(n.review) }

// Untouch takes in that they are being worked out.
func (n *Node) Untouch() { n.dirty, n.review = false, time.Time{} }

// Notes returns what another package keeps about n, for as long as the fleet knows n. With a T that is not exported, that is private.
func Notes[T any](n *Node) *T {
	for _, notes := range n.notes {
		if own, found := notes.(*T); found {
			return own
		}
	}
	own := new(T)
	n.notes = append(n.notes, own)
	return own
}

// Peer describes n for other nodes.
func Peer(n *Node) *pb.Peer {
	return &pb.Peer{Name: n.Name(), Domain: n.Domain(), DataAddress: n.hello.DataAddress, Diskless: n.hello.Diskless}
}

// Receiver is Peer for a node that is to be sent copies. All orders share it.
func Receiver(n *Node) *pb.Peer {
	if n.receiver == nil {
		n.receiver = Peer(n)
		n.receiver.Disk, n.receiver.DiskSite, n.receiver.Zone = n.hello.Disk, n.hello.DiskSite, n.zone
	}
	return n.receiver
}

// Names lists nodes for people.
func Names(nodes []*Node) string {
	const most = 8
	var list []string
	for _, n := range nodes[:min(len(nodes), most)] {
		list = append(list, n.Name())
	}
	text := strings.Join(list, ", ")
	if len(nodes) > most {
		text += fmt.Sprintf(" and %d more", len(nodes)-most)
	}
	return cmp.Or(text, "no node")
}

// Roomy reports whether n could take b, and then its own and its partner's share of the next checkpoint.
func Roomy(n *Node, b *pb.Bundle) bool {
	usage := n.up.GetReport().GetUsage()
	return !n.DiskTrouble() && (usage.GetDiskCap() == 0 || usage.DiskUsed+3*b.Bytes <= usage.DiskCap)
}

// MemoryRoom is 0 for a node with a disk.
func (n *Node) MemoryRoom() int64 {
	if !n.hello.Diskless {
		return 0
	}
	return n.up.GetReport().GetUsage().GetMemoryRoom()
}
