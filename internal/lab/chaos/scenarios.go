package chaos

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/lab/history"
	"halyard.example/kedge/reader"
)

// scenario is a script and the cluster that it needs. A zero field takes the value in withDefaults.
type scenario struct {
	name   string
	script func(*runner)
	root   bool // needs disk images, or another user
	long   bool // runs only when it is named

	layout          []int // nodes in each rack
	rows            []int // the row of each rack, if there are rows
	diskless        bool
	keep            int  // the agents' --keep; 0 for the default
	unlisted        bool // no operator keeps asking for the list, which has the leader look at the store
	plainStore      bool
	memory, diskCap int64
	defaultCaps     bool     // agents get no --memory or --disk
	imageBytes      int64    // of each disk
	flags           []string // for each agent
	ranks           int
	bytes           int64 // the mean size of a shard
	pace            time.Duration
	longOutage      time.Duration
	linkRate        string // into each node, as tc spells it; by default no limit
	even            bool   // every shard has that size
	smooth          bool   // most of the state compresses; otherwise it is noise
	fullNodes       bool   // a spinning rank is bound to each of a node's cores
	freeCores       int    // such a node has so many more, with no rank
	gridLayout      uint64 // if not 0, ranks hold blocks of global arrays
	reshards        bool   // in a layout that changes between launches
	byValue         bool   // see Rank
	ownFiles        bool   // each node sees a directory of its own at one path
	outputs         string // see Rank
}

func (s scenario) withDefaults() scenario {
	if s.layout == nil {
		s.layout = []int{2, 2, 2}
	}
	if !s.defaultCaps {
		s.memory, s.diskCap = cmp.Or(s.memory, 64<<20), cmp.Or(s.diskCap, 160<<20)
	}
	s.imageBytes = cmp.Or(s.imageBytes, 256<<20)
	s.ranks, s.bytes = cmp.Or(s.ranks, 8), cmp.Or(s.bytes, 1<<20)
	s.pace, s.longOutage = cmp.Or(s.pace, 200*time.Millisecond), cmp.Or(s.longOutage, 15*time.Second)
	return s
}

// noDrains leaves the nodes' copies as the only ones.
var noDrains = []string{"--drain-rate", "10kB/s"}

// slowDrains takes several checkpoints' time over one, so that pins queue up.
var slowDrains = []string{"--drain-rate", "8MB/s"}

func scenarios() []scenario {
	all := slices.Concat(smoothScenarios(), lastingScenarios(), greyScenarios(), disklessScenarios(), handOverScenarios(), keeperJobScenarios(), shrinkScenarios(), readAheadScenarios(), rowScenarios(), thirdScenarios())
	for _, k := range kinds {
		all = append(all, scenario{name: k.name, root: k.root, script: func(r *runner) {
			warmUp(r)
			for _, p := range phases {
				episode(r, k, p)
			}
			r.conclude()
		}})
	}
	few := tour("kill-leader", "wipe-rack", "power-cut", "cut-rack", "kill-agent", "wipe-node")
	many := []string{"kill-leader", "wipe-rack", "power-cut", "cut-data", "kill-agent", "spoil-rack", "freeze-node", "kill-store", "wipe-all"}
	return append(all,
		scenario{name: "tour", script: tour("kill-leader", "wipe-rack", "cut-rack", "power-cut"), layout: []int{2, 1, 1}, ranks: 4, bytes: 800 << 10, pace: 400 * time.Millisecond, longOutage: time.Second},
		scenario{name: "two-racks", script: few, layout: []int{2, 2}},
		scenario{name: "two-nodes", script: few, layout: []int{1, 1}, ranks: 3},
		scenario{name: "three-nodes", script: few, layout: []int{1, 1, 1}, ranks: 4},
		scenario{name: "unequal-racks", script: few, layout: []int{4, 1, 2}},
		scenario{name: "five-racks", script: few, layout: []int{1, 2, 1, 2, 1}},
		scenario{name: "three-copies", script: few, flags: []string{"--copies", "3"}, memory: 96 << 20, diskCap: 200 << 20},
		scenario{name: "diskless", script: few, diskless: true, memory: 192 << 20},
		scenario{name: "large-shards", script: few, ranks: 6, bytes: 4 << 20, pace: 400 * time.Millisecond, memory: 128 << 20, diskCap: 200 << 20},
		// A rank copies the first 16 MiB of a shard while the rest is verified, and one shard here has 22.
		scenario{name: "streamed-restores", script: streamedRestores, layout: []int{1, 1, 1}, ranks: 3, bytes: 8 << 20, pace: 500 * time.Millisecond, memory: 160 << 20, diskCap: 220 << 20},
		scenario{name: "plain-store", script: tour("kill-leader", "wipe-rack", "wipe-all", "freeze-leader"), plainStore: true},
		scenario{name: "one-rack", script: oneRack, layout: []int{3}},
		scenario{name: "one-rack-plain-store", script: oneRackOnADirectory, layout: []int{3}, plainStore: true, root: true},
		scenario{name: "each-rack", script: eachRack, flags: noDrains},
		scenario{name: "unsent", script: unsent, layout: []int{1, 1, 1}, ranks: 3, bytes: 64 << 10},
		scenario{name: "unsent-racks", script: unsent, flags: noDrains},
		scenario{name: "unsynced", script: unsynced, flags: noDrains, root: true},
		scenario{name: "repair", script: repair, flags: noDrains, layout: []int{1, 2, 1, 2}},
		scenario{name: "loss-in-repair", script: lossInRepair, flags: slices.Concat(noDrains, []string{"--copies", "3"}),
			layout: []int{1, 1, 1, 1, 1}, ranks: 2, bytes: 2 << 20, even: true, linkRate: "20mbit"},
		scenario{name: "five-restores", script: fiveRestores},
		scenario{name: "rival-runs", script: rivalRuns},
		scenario{name: "outputs", script: withOutputs},
		scenario{name: "wrong-step", script: wrongStep},
		scenario{name: "full-memory", script: fullMemory, memory: 16 << 20},
		scenario{name: "full-cap", script: fullCap, flags: noDrains, diskCap: 48 << 20},
		scenario{name: "tight-memory", script: few, layout: []int{1, 1, 1, 1}, ranks: 8, bytes: 1 << 20, memory: 10 << 20},
		scenario{name: "damage-log", script: damageLog},
		scenario{name: "damage", script: damageTiers},
		scenario{name: "damage-all", script: damageAll},
		scenario{name: "purge", script: purge, unlisted: true},
		scenario{name: "torn-writes", script: tornWrites},
		// Its last save must not drain in the moment before the power cut.
		scenario{name: "passed-over", script: passedOver, layout: []int{1, 1, 1, 1, 1, 1, 1}, ranks: 1,
			flags: []string{"--drain-rate", "1MB/s"}},
		scenario{name: "missing-copies", script: missingCopies, layout: []int{1, 1}, ranks: 2, bytes: 64 << 10},
		scenario{name: "operator", script: operate},
		scenario{name: "recover", script: recoverMinority, layout: []int{1, 1, 2, 2}},
		scenario{name: "allocations", script: allocations},
		scenario{name: "unrestored", script: unrestored},
		scenario{name: "old-log", script: oldLog, plainStore: true},
		scenario{name: "old-data", script: oldData, plainStore: true},
		scenario{name: "fork", script: fork, plainStore: true},
		scenario{name: "added-nodes", script: addedNodes, root: true, layout: []int{2, 2, 1}, ranks: 2, flags: []string{"--restore-wait", "20s"}},
		scenario{name: "late-file", script: lateFile, plainStore: true},
		scenario{name: "pins", script: pins, flags: slowDrains},
		scenario{name: "stranded-pins", script: strandedPins, flags: slowDrains},
		scenario{name: "exit-status", script: exitStatus, plainStore: true, layout: []int{1, 1, 1, 1, 1}, ranks: 2},
		scenario{name: "bad-node", script: badNode, layout: []int{2, 2, 2}, bytes: 256 << 10},
		scenario{name: "set-up", script: rememberedSetUp, layout: []int{1, 1, 1, 1, 1}, bytes: 256 << 10, defaultCaps: true},
		scenario{name: "fewer-nodes", script: fewerNodes, layout: []int{2, 2, 2}, reshards: true},
		scenario{name: "silence-after-stalls", script: silenceAfterStalls, layout: []int{3, 3, 3}, bytes: 64 << 10, pace: time.Second},
		scenario{name: "hung-disk", script: hungDisk, root: true},
		scenario{name: "slow-disk", script: backToBack(slowDisk), root: true, defaultCaps: true},
		scenario{name: "slow-partner", script: backToBack(slowLink), defaultCaps: true},
		scenario{name: "slow-leader", script: backToBack(slowLeader), defaultCaps: true, longOutage: 40 * time.Second},
		scenario{name: "slow-disk-and-partner", script: backToBack(slowDisk, slowLink), root: true, defaultCaps: true},
		scenario{name: "no-agents", script: noAgents, plainStore: true},
		scenario{name: "default-caps", script: few, defaultCaps: true},
		// The largest shard is too big for an agent to keep twice by default, so replicas go straight to the disk.
		scenario{name: "default-caps-large", script: largeOnDefaults, defaultCaps: true, imageBytes: 1 << 30, plainStore: true,
			layout: []int{1, 1, 1}, ranks: 3, bytes: 20 << 20, pace: time.Second, longOutage: 3 * time.Second},
		scenario{name: "plain-wire", script: tour(many...), flags: []string{"--wire", "plain"}},
		scenario{name: "full-nodes", script: onFullNodes(many...), fullNodes: true, defaultCaps: true, layout: []int{1, 1, 1}, ranks: 3 * coresPerNode, bytes: 2 << 20, pace: 500 * time.Millisecond, longOutage: 3 * time.Second},
		// A rank has copied a small shard before the agent can begin to read it.
		scenario{name: "lent-cores", script: onFullNodes("kill-rank", "freeze-agent", "kill-rank"), fullNodes: true, defaultCaps: true, smooth: true, even: true, imageBytes: 1 << 30,
			layout: []int{1, 1}, ranks: 2 * coresPerNode, bytes: 24 << 20, pace: 600 * time.Millisecond, longOutage: 3 * time.Second},
		scenario{name: "free-core", script: onFullNodes(many[:6]...), fullNodes: true, freeCores: 1, defaultCaps: true,
			layout: []int{1, 1, 1}, ranks: 3 * coresPerNode, bytes: 2 << 20, pace: 500 * time.Millisecond, longOutage: 3 * time.Second},
		scenario{name: "full-nodes-large", script: onFullNodes(many[:6]...), fullNodes: true, defaultCaps: true, imageBytes: 2 << 30,
			layout: []int{1, 1, 1}, ranks: 3 * coresPerNode, bytes: 20 << 20, pace: 2 * time.Second, longOutage: 3 * time.Second},
		scenario{name: "reshard", script: reshard, reshards: true, longOutage: 3 * time.Second},
		scenario{name: "by-value", script: tour("kill-agent", "kill-rank", "freeze-agent", "wipe-rack", "spoil-rack", "kill-leader"), byValue: true, longOutage: 3 * time.Second},
		scenario{name: "by-value-overwritten", script: overwritten, root: true, byValue: true, even: true, layout: []int{1, 1, 1}, ranks: 3, bytes: 8 << 20, defaultCaps: true},
		scenario{name: "by-value-reshard", script: reshard, byValue: true, reshards: true, longOutage: 3 * time.Second},
		scenario{name: "thinning-steps", script: thinning(bySteps), flags: []string{"--keep-durable", "2,10steps:6"}, gridLayout: 1, longOutage: 3 * time.Second},
		scenario{name: "thinning-time", script: thinning(byTime), flags: []string{"--keep-durable", "2,3s:6"}, gridLayout: 1, longOutage: 3 * time.Second},
		scenario{name: "blow-ups", script: blowUps, gridLayout: 1},
		scenario{name: "watch", script: func(r *runner) { watched(r, keeps) }, ownFiles: true},
		scenario{name: "watch-prunes", script: func(r *runner) { watched(r, marks) }, ownFiles: true},
		scenario{name: "watch-deletes", script: func(r *runner) { watched(r, deletes) }, ownFiles: true},
		scenario{name: "watch-directories", script: func(r *runner) { watched(r, nests) }, ownFiles: true},
		scenario{name: "strangers", script: (*runner).strangers, layout: []int{1, 1}, ranks: 2, bytes: 64 << 10},
		scenario{name: "soak", script: soak, layout: []int{3, 3, 3, 3}, ranks: 12, bytes: 800 << 10, longOutage: 10 * time.Second, long: true},
		// Copies, commits and restores take most of the time here, so that is where the blows land.
		scenario{name: "slow-soak", script: soak, linkRate: "100mbit", bytes: 1 << 20, pace: 600 * time.Millisecond, longOutage: 6 * time.Second, long: true},
		scenario{name: "reshard-soak", script: soak, reshards: true, longOutage: 6 * time.Second, long: true},
		scenario{name: "full-soak", script: soak, fullNodes: true, defaultCaps: true, layout: []int{1, 1, 1}, ranks: 3 * coresPerNode, pace: 400 * time.Millisecond, longOutage: 6 * time.Second, long: true},
		scenario{name: "steady", script: steady, layout: []int{1, 1, 1}, ranks: 3, bytes: 16 << 10, pace: 25 * time.Millisecond, long: true},
	)
}

// tour is one episode of each of some kinds.
func tour(kinds ...string) func(*runner) {
	return func(r *runner) {
		warmUp(r)
		for _, name := range kinds {
			episode(r, kindNamed(name), pick(r, phases))
		}
		r.conclude()
	}
}

// oneRack has the store for its second domain. It loses the rack, and the store's
// unsynced writes, the moment that a checkpoint is called saved.
func oneRack(r *runner) {
	r.relaunch()
	for range 3 {
		r.saving()
		r.wipe(r.nodes...)
		r.stopStore(history.Kill)
		r.heal()
		r.restored()
	}
	r.saving()
	r.stopStore(history.Freeze)
	r.sleep(10 * r.pace)
	r.wipe(r.nodes...)
	r.stopStore(history.Kill)
	r.undo = r.undo[1:] // a store that was killed needs no thaw
	r.heal()
	r.restored()
	r.saving()
	tour("kill-leader", "wipe-node", "kill-rank", "cut-leader")(r)
}

// oneRackOnADirectory is the start of oneRack for a store whose syncs are the agents' own, and not a server's.
func oneRackOnADirectory(r *runner) {
	r.relaunch()
	for range 3 {
		r.saving()
		r.must(tool("", "sync", "-f", r.storeDir())) // so that a missing sync costs a checkpoint, and not the whole store
		r.saving()
		r.wipe(r.nodes...)
		r.note(history.Kill, "power cut", theStore)
		r.losePower(r.storeDir())
		newest, err := reader.Open(r.ctx, r.storeDir(), 0)
		r.expect(err == nil, "a checkpoint in the store after its power cut", err)
		newest.Close()
		r.heal()
		r.restored()
	}
	r.conclude()
}

// loseRack wipes a rack, which returns empty, and goes on from what is left.
func loseRack(r *runner, rack []int) {
	r.wipe(rack...)
	r.stop()
	r.heal()
	r.restored()
	r.saving()
}

// eachRack loses every rack in turn, the moment that a checkpoint is called saved.
func eachRack(r *runner) {
	r.relaunch()
	for _, rack := range r.racks {
		r.saving()
		loseRack(r, rack)
		r.settle()
	}
	r.conclude()
}

// unsent loses a rack whose latest chunks have reached neither a partner nor the store.
// Each rack is lost twice, since a hedge's third copy can hide a badly placed second.
func unsent(r *runner) {
	r.relaunch()
	for turn := range 2 * len(r.racks) {
		rack := r.racks[turn%len(r.racks)]
		r.saving()
		cutData(r, rack...)
		cutFromStore(r, rack...)
		r.sleep(4 * r.pace)
		loseRack(r, rack)
		r.settle()
	}
	r.conclude()
}

// overwritten restores checkpoints that were taken by copy-on-write, and after which each rank at once wrote the end that is copied last.
func overwritten(r *runner) {
	for range 8 {
		h := r.ended("the end of a run", r.relaunch("--steps", "2", "--pace", "0", "--lockstep", "--mode", "cow"))
		r.expect(h.finished == r.ranks, "a run with no fault to finish", fmt.Sprintf("%+v", h))
	}
	r.conclude()
}

// unsynced cuts all power the moment that a checkpoint is called saved.
func unsynced(r *runner) {
	r.splitDisks()
	r.relaunch()
	for range 3 {
		r.saving()
		r.kill(r.nodes...)
		r.heal()
		r.restored()
	}
	r.conclude()
}

// repair loses every rack in turn with no checkpoint between, so that only repair can keep the last one.
func repair(r *runner) {
	r.steps(3)
	for _, rack := range r.racks {
		r.wipe(rack...)
		r.heal()
		r.settle()
	}
	// Repaired copies must be synced too. This failure also lands in the repair of the one before.
	r.wipe(r.aNode()...)
	r.heal()
	r.settle()
	r.kill(r.nodes...)
	r.heal()
	r.wipe(r.aRack()...)
	r.heal()
	r.conclude()
}

func fiveRestores(r *runner) {
	want := r.steps(3).saved
	for _, name := range []string{"kill-node", "wipe-rack", "kill-leader", "power-cut", "wipe-node"} {
		kindNamed(name).aim(r)()
		r.heal()
		got := r.steps(0).from
		r.expect(got == want, fmt.Sprint("checkpoint ", want, " again"), got)
		r.settle()
	}
	r.conclude()
}

// streamedRestores strikes while ranks copy their shards.
func streamedRestores(r *runner) {
	warmUp(r)
	for _, name := range []string{"kill-node", "wipe-rack", "freeze-node", "spoil-rack", "cut-data", "power-cut"} {
		episode(r, kindNamed(name), phases[len(phases)-1])
	}
	r.conclude()
}

// largeOnDefaults loses each rack, and then all power, the moment that a checkpoint is called saved.
func largeOnDefaults(r *runner) {
	r.relaunch()
	for _, rack := range r.racks {
		r.saving()
		loseRack(r, rack)
		r.settle()
	}
	r.saving()
	r.kill(r.nodes...)
	r.heal()
	tour("cut-data", "kill-agent", "spoil-rack")(r)
}

// rivalRuns starts each run while the last one is still saving.
func rivalRuns(r *runner) {
	warmUp(r)
	for _, p := range phases[:4] {
		p.reach(r)
		r.launch(nil)
		r.recovered()
	}
	r.conclude()
}

func wrongStep(r *runner) {
	// One rank shares its node, and one is alone on it.
	for _, wrong := range []int{0, 2, 3} {
		r.stop()
		r.launch(func(rank int) []string { return []string{fmt.Sprint("--wrong-step=", rank == wrong)} })
		h := r.until("a skip for the step", 0, func(_ *job, h heard) bool { return strings.Contains(h.skip, "1000000") })
		r.expect(strings.Contains(h.skip, "rank"), "the ranks to be named", h.skip)
		r.saving()
	}
	r.conclude()
}

// fullMemory holds up attempts until they fill every pool.
func fullMemory(r *runner) {
	warmUp(r)
	cutData(r, r.nodes...)
	r.until("a skip for want of memory", 0, func(_ *job, h heard) bool { return strings.Contains(h.skip, "memory") })
	used := snapshotBytes(r.cluster.Pid(r.job.nodes[0]))
	r.expect(used > 0, "snapshot buffers where the check of the cap looks for them", used)
	r.awaitStatus("the operator to be told of the skip", func(s *pb.Status) string {
		if s.GetTotals().GetSkips()["memory"] == 0 {
			return fmt.Sprint(s.Totals)
		}
		return ""
	})
	r.heal()
	r.recovered()
	r.conclude()
}

// fullCap pins checkpoints that cannot be drained, until the disks are at their caps.
// Plain calls are then skipped, and a pinned one waits for room.
func fullCap(r *runner) {
	// Eight checkpoints fit on empty disks, but not in what full ones have left, wherever the ranks go.
	pinning := func() *job { return r.relaunch("--pin-every", "1", "--steps", "8") }
	noneMissed := func(j *job) heard {
		h := r.ended("the job's pins", j)
		r.expect(h.finished == r.ranks && h.skip == "" && h.saved.Step == h.called, "every pinned call to be saved", fmt.Sprintf("%+v", h))
		return h
	}
	full := func(h heard) bool {
		return strings.Contains(h.skip, "disk") && h.called > max(h.from.Step, h.saved.Step)+5
	}
	h := noneMissed(pinning())
	for r.relaunch(); !full(h); {
		last := h.saved.ID
		h = r.until("a save, or a skip for want of disk", 0, func(_ *job, h heard) bool { return h.saved.ID > last || full(h) })
		r.expect(h.called < int64(patience/r.pace), "a skip for want of disk", fmt.Sprintf("%+v", h))
		ctx, cancel := context.WithTimeout(r.ctx, patience)
		_ = r.do(ctx, history.Pin, &pb.Command{Verb: pb.Command_PIN, Id: h.saved.ID}) // later saves may have pushed it out
		cancel()
	}
	r.stop()
	r.kill(r.aNode()...)
	r.heal()
	r.steps(0)

	waiting := pinning()
	r.until("a pinned call", 0, func(_ *job, h heard) bool { return h.called > 0 })
	r.sleep(4 * time.Second) // plain calls would have been skipped by then
	r.expect(waiting.now().exited == 0, "the pinned calls to wait for room", waiting.now())
	unpinAll(r)
	noneMissed(waiting)
	unpinAll(r)
	r.relaunch()
	r.recovered()
	r.conclude()
}

// steady takes Checkpoints small checkpoints. Their rate is capped, because what an agent
// holds at one time rises with the rate, which would otherwise follow the machine's other work.
func steady(r *runner) {
	e := r.record.Begin(history.Event{Op: history.Steady})
	r.relaunch("--lockstep")
	for step := int64(0); step < r.Checkpoints; {
		step = r.until("the next checkpoint", 0, func(_ *job, h heard) bool { return h.saved.Step >= min(step+100, r.Checkpoints) }).saved.Step
	}
	r.record.End(e)
	r.conclude()
}
