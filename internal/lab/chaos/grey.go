package chaos

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/lab/history"
	"halyard.example/kedge/internal/launch/local"
)

// An ailment is a fault of some nodes' network that leaves them alive, and never heals.
type ailment func(r *runner, nodes []int)

func addressSet(nodes []int) string {
	var all []string
	for _, node := range nodes {
		all = append(all, nodeIP(node))
	}
	return "{" + strings.Join(all, ",") + "}"
}

// filter has the router drop the packets that match, including those of the store and the operator. It replaces the last filter.
func filter(matches ...string) error {
	rules := "add table ip grey\ndelete table ip grey\ntable ip grey {\n"
	for _, hook := range []string{"input", "forward", "output"} {
		rules += fmt.Sprintf("chain %s { type filter hook %[1]s priority 0\n%s\n}\n", hook, strings.Join(append(matches, ""), " drop\n"))
	}
	return tool(rules+"}\n", "nft", "-f", "-")
}

func leaving(nodes []int) string {
	return fmt.Sprintf("ip saddr %s ip daddr != %[1]s", addressSet(nodes))
}

func entering(nodes []int) string {
	return fmt.Sprintf("ip daddr %s ip saddr != %[1]s", addressSet(nodes))
}

func chance(percent int) string { return fmt.Sprint(" numgen random mod 100 < ", percent) }

func loses(percent int) ailment {
	return func(r *runner, nodes []int) {
		r.note(history.Cut, fmt.Sprint(percent, "% of its packets"), nodes...)
		r.must(filter(leaving(nodes)+chance(percent), entering(nodes)+chance(percent)))
	}
}

func allLose(percent int) ailment {
	return func(r *runner, _ []int) {
		r.note(history.Cut, fmt.Sprint(percent, "% of all packets"), r.nodes...)
		r.must(filter(chance(percent)))
	}
}

func deaf(r *runner, nodes []int) {
	r.note(history.Cut, "all that is sent to it", nodes...)
	r.must(filter(entering(nodes)))
}

func mute(r *runner, nodes []int) {
	r.note(history.Cut, "all that it sends", nodes...)
	r.must(filter(leaving(nodes)))
}

func partedFrom(rack int) ailment {
	return func(r *runner, nodes []int) {
		r.note(history.Cut, fmt.Sprint("from rack", rack), nodes...)
		between := "ip saddr %s ip daddr %s"
		a, b := addressSet(nodes), addressSet(r.racks[rack])
		r.must(filter(fmt.Sprintf(between, a, b), fmt.Sprintf(between, b, a)))
	}
}

// flaps cuts nodes off for 4 s in every 8.
func flaps(r *runner, nodes []int) {
	const spell = 4 * time.Second
	r.note(history.Cut, "again and again", nodes...)
	r.watch(2*spell, func(ctx context.Context) func() {
		return func() {
			err := filter(leaving(nodes), entering(nodes))
			if err == nil && rpc.Sleep(ctx, spell) {
				err = filter()
			}
			if err != nil {
				r.record.Note(history.Event{Op: history.Await, Note: "a link to flap", Error: err.Error()})
			}
		}
	})
}

// A link takes greyMbits a second, and a thin one a tenth of that each way.
const greyMbits = 160

func thins(r *runner, nodes []int) {
	r.note(history.Slow, "its link has a tenth of its rate", nodes...)
	limit := []string{"root", "tbf", "rate", fmt.Sprint(greyMbits/10, "mbit"), "burst", "256k", "latency", "100ms"}
	for _, node := range nodes {
		r.must(tool("", append([]string{"tc", "qdisc", "replace", "dev", local.NodeName(node)}, limit...)...))
		r.must(tool("", append(append(inNode(node), "tc", "qdisc", "replace", "dev", "eth0"), limit...)...))
	}
}

func allThin(r *runner, _ []int) { thins(r, r.nodes) }

func allSlowDisks(r *runner, _ []int) {
	for _, node := range r.nodes {
		slowDisk(r, node)
	}
}

// with strikes a second rack too, as if both were behind one switch.
func with(rack int, ails ailment) ailment {
	return func(r *runner, nodes []int) { ails(r, slices.Concat(nodes, r.racks[rack])) }
}

func noDatagrams(r *runner, _ []int) {
	r.note(history.Slow, "it gets no datagrams", r.nodes...)
	r.must(filter("meta l4proto udp"))
}
