package chaos

import (
	"fmt"
	"strings"
	"time"

	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/lab/history"
	"halyard.example/kedge/internal/store"
)

// lastingScenarios each have one fault that never heals.
func lastingScenarios() []scenario {
	aNode, aRack, leader := (*runner).aNode, (*runner).aRack, (*runner).leader
	return []scenario{
		{name: "lasting-refused-node", script: lasting(on(aNode, refuse))},
		{name: "lasting-refused-leader", script: lasting(on(leader, refuse))},
		{name: "lasting-cut-rack", script: lasting(on(leadersRack, estrange))},
		{name: "lasting-one-way", script: lasting(on(leader, oneWay))},
		{name: "lasting-cut-data", script: lasting(on(aRack, cutData))},
		{name: "lasting-frozen-leader", script: lasting(on(leader, (*runner).freeze))},
		{name: "lasting-leader-without-store", script: lasting(on(leader, cutFromStore))},
		{name: "lasting-full-disk", script: lasting(on(aNode, (*runner).fill)), root: true},
		{name: "lasting-dead-disk", script: lasting(on(aNode, breakDisks)), root: true},
		{name: "lasting-dead-disk-two-racks", script: lasting(on(aNode, breakDisks)), root: true, layout: []int{2, 2}},
		{name: "lasting-uneven-racks", script: lasting(on(aNode, (*runner).kill)), layout: []int{6, 2}},
		// Only 16 nodes keep the commit records.
		{name: "lasting-twenty-nodes", script: lasting(on(leadersRack, (*runner).wipe)), layout: []int{5, 5, 5, 5}, ranks: 20, bytes: 256 << 10},
	}
}

// lasting strikes once. With the fault still there, the job must go on to restore, save and drain, and then end rightly.
func lasting(aim func(*runner) (strike func())) func(*runner) {
	const mostEpochs = 2 // the side that is cut off may take the store once, and the other side take it back
	return func(r *runner) {
		warmUp(r)
		strike := aim(r)
		first := r.job.now().saved.ID
		pick(r, phases).reach(r)
		strike()
		for round, began := 0, time.Now(); round < 3 || time.Since(began) < r.longOutage; round++ {
			r.restored()
			for range 5 {
				r.saving()
			}
			saved := r.job.now().saved.ID
			r.until("a drain while the fault lasts", 0, func(_ *job, h heard) bool { return h.durable.ID >= saved })
		}
		epochs := epochsBetween(r, first, r.job.now().saved.ID)
		r.expect(epochs <= mostEpochs, "the cluster to stay with one leader's side", fmt.Sprint(epochs, " new epochs"))
		r.conclude()
	}
}

// epochsBetween counts those that began after one checkpoint and before another.
func epochsBetween(r *runner, first, last uint64) (count int) {
	st, err := store.Open(r.storeDir())
	r.must(err)
	defer st.Close()
	log, err := ledger.Read(r.ctx, st)
	r.must(err)
	for _, e := range log.Epochs {
		if began := ledger.BaseID(e.Number); first < began && began < last {
			count++
		}
	}
	return count
}

// refuse has a firewall answer with a reset between nodes and all others, as if their agents were dead. All keep the store.
func refuse(r *runner, nodes ...int) {
	r.note(history.Cut, "resets both ways", nodes...)
	r.avoid(nodes)
	addresses := func(nodes []int) string {
		var all []string
		for _, node := range nodes {
			all = append(all, nodeIP(node))
		}
		return "{" + strings.Join(all, ",") + "}"
	}
	r.must(tool(fmt.Sprintf(`table ip refuse { chain between { type filter hook forward priority 0
		ip saddr %[1]s ip daddr %[2]s meta l4proto tcp reject with tcp reset
		ip saddr %[2]s ip daddr %[1]s meta l4proto tcp reject with tcp reset
	}
	}`, addresses(nodes), addresses(r.except(nodes))), "nft", "-f", "-"))
	r.undo = append(r.undo, func() { r.must(tool("", "nft", "delete", "table", "ip", "refuse")) })
}

// breakDisks makes every read and write of nodes' disks fail for good. Their agents and ranks live on.
func breakDisks(r *runner, nodes ...int) {
	r.note(history.Corrupt, "its disk gives I/O errors", nodes...)
	for _, node := range nodes {
		findPlanted(r, r.disk(node))
		r.must(shutDown(r.disk(node)))
	}
}
