package supervisor

import (
	"fmt"
	"slices"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/topology"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/facts"
	"halyard.example/kedge/internal/launch/waits"
)

// sizer gives a job that has declared its sizes the largest for which it has nodes. Without any, it does nothing.
type sizer struct {
	layout   *layout // the supervisor's
	declared []int

	sizes   []int     // those that this allocation could have, largest first; nil until the slots are chosen
	perNode int       // the most ranks that a node has at the full size, and so at any
	full    Shape     // the layout as it was chosen
	roomFor time.Time // since when a larger size has fitted
	warned  bool
}

// begin takes the layout that was chosen for the full size. A command that asks for more ranks than any size adds its own.
func (z *sizer) begin() error {
	l := z.layout
	if len(z.declared) == 0 {
		return nil
	}
	z.full, z.perNode = l.Shape, slices.Max(l.Counts)
	z.sizes = slices.DeleteFunc(slices.Clone(z.declared), func(size int) bool { return size > l.Ranks })
	if l.Ranks > slices.Max(z.declared) {
		z.sizes = append(z.sizes, l.Ranks)
	}
	if len(z.sizes) == 0 {
		return errcode.New(errcode.Invalid, "the job has room for %d ranks, and the least of --sizes is %d; ask for more nodes", l.Ranks, slices.Min(z.declared))
	}
	slices.SortFunc(z.sizes, func(a, b int) int { return b - a })
	return nil
}

func (z *sizer) nodesFor(size int) int {
	if size == z.full.Ranks {
		return len(z.full.Counts)
	}
	return (size + z.perNode - 1) / z.perNode
}

// largest returns the size for so many nodes, or 0. A checkpoint that is not all blocks binds the job to its own.
func (z *sizer) largest(nodes int, status *pb.Status) int {
	for _, size := range z.sizes {
		if z.nodesFor(size) <= nodes && (status.BoundSize == 0 || int(status.BoundSize) == size) {
			return size
		}
	}
	return 0
}

// resize divides l's ranks anew if another size is due. It returns how many nodes could have ranks.
// A node that has only just gone down may yet return, so it counts if it has ranks, and the size waits for it.
func (z *sizer) resize(l *layout, status *pb.Status, t terms) int {
	nodes := facts.ByName(status)
	usable := append(l.filter(func(name string) bool {
		n := nodes[name]
		mayReturn := n != nil && !n.Up && !slices.Contains(l.removed, name) && n.DownForMs < t.returnWait.Milliseconds()
		return l.grade(name, n, t) < hopeless || mayReturn && l.evicted[name] < hopeless
	}), l.sparesBetter(hopeless, nodes, t)...)
	size := z.largest(len(usable), status)
	unsettled := slices.ContainsFunc(usable, func(name string) bool { return !nodes[name].Up })
	if size == 0 || size == l.Ranks || unsettled {
		return len(usable)
	}
	order := topology.Positions(l.pool(nodes))
	l.slots = slices.SortedFunc(slices.Values(usable[:z.nodesFor(size)]), func(a, b string) int { return order[a] - order[b] })
	l.Ranks, l.Counts, l.Parts = size, topology.Spread(size, len(l.slots)), z.full.Parts[:min(len(z.full.Parts), len(l.slots))]
	if size == z.full.Ranks {
		l.Counts = z.full.Counts
	}
	return len(usable)
}

// growth returns why a running job should be launched again with more ranks, if it should. left is as in blame.Save.
func (z *sizer) growth(now time.Time, status *pb.Status, left, relaunch time.Duration) string {
	l := z.layout
	if z.sizes == nil || l.Ranks == z.sizes[0] {
		return ""
	}
	size := z.next(status, terms{barred: ailing}).Ranks
	if size <= l.Ranks {
		z.roomFor = time.Time{}
		return ""
	} else if z.roomFor.IsZero() {
		z.roomFor = now
	}
	// Nodes come back one by one, and the gain must repay a relaunch with some to spare.
	settled := now.Sub(z.roomFor) >= max(waits.ShrinkWait, relaunch/2) || size == z.sizes[0] && now.Sub(z.roomFor) >= waits.ShrinkWait
	repays := left == 0 || float64(size-l.Ranks)/float64(size)*left.Seconds() > 2*relaunch.Seconds()
	if !settled || !repays {
		return ""
	}
	z.roomFor = time.Time{}
	return fmt.Sprintf("there are nodes for %d ranks again", size)
}

// warn says once that the job's checkpoints defeat its sizes.
func (z *sizer) warn(status *pb.Status, out *Decision) {
	if len(z.sizes) > 1 && status.Undescribed != "" && !z.warned {
		z.warned = true
		out.say("resize", "the job cannot change its size, whatever --sizes says, since its region or file %q has no place in a global array", status.Undescribed)
	}
}
