package chaos

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/local"
)

// thirdScenarios lose a third of the nodes, among them both holders of a bundle, while a drain takes many checkpoints' time.
func thirdScenarios() []scenario {
	third := func(name string, diskless bool, script func(*runner)) scenario {
		return scenario{name: name, script: script, diskless: diskless, layout: slices.Repeat([]int{1}, 9), ranks: 9, bytes: 512 << 10, even: true,
			flags: []string{"--drain-rate", "1200kB/s", "--restore-wait", "2s"}}
	}
	return []scenario{
		third("third-power-cut", false, thirdWithDisks),
		third("third-wiped", false, thirdAndAnother),
		third("third-diskless", true, thirdAndAnother),
	}
}

// awaitFallBack runs the job until the durable checkpoint has left the nodes, and returns a third of them that newer ones cannot do without.
func awaitFallBack(r *runner) (third []int) {
	r.relaunch()
	r.saving()
	status := r.awaitStatus("a durable checkpoint that has left the nodes", func(s *pb.Status) string {
		if i := slices.IndexFunc(s.Checkpoints, func(k *pb.CheckpointInfo) bool { return k.Id == s.Floor }); i < 0 || s.Run.GetLastId() < s.Floor+4 {
			return "it has not"
		}
		return ""
	})
	byName := func(name string) int {
		return slices.IndexFunc(r.nodes, func(node int) bool { return local.NodeName(node) == name })
	}
	first := pick(r, status.Nodes)
	third = []int{byName(first.Hello.Name), byName(first.Partners[0])}
	return append(third, pick(r, r.except(third)))
}

// readOnlyTheLost expects that the last restore has read from the store no more than the share of so many nodes.
func readOnlyTheLost(r *runner, lost int) {
	var tiers *pb.TierBytes
	r.owed("the restore's event", 0, func(ctx context.Context) error {
		answer, err := r.cluster.Do(ctx, &pb.Command{Verb: pb.Command_STATUS})
		for _, e := range answer.GetStatus().GetEvents() {
			if e.Kind == "restore" {
				tiers = e.Tiers
			}
		}
		return err
	})
	all := total(tiers)
	r.expect(all > 0 && tiers.GetStore()*int64(len(r.nodes)) <= all*int64(lost), "a restore that reads only what was lost", fmt.Sprint(tiers))
}

// bundlesOnlyOn counts the bundles that some diskless nodes would leave to the store. A drain keeps one copy of each, so that is
// one for each node, unless the leader's plan shows that a hedge has given one of them a second.
func bundlesOnlyOn(r *runner, nodes []int) (count int) {
	r.owed("a plan", 0, func(ctx context.Context) error {
		answer, err := r.cluster.Do(ctx, &pb.Command{Verb: pb.Command_PLAN_RESTORE, AssumeDead: names(nodes)})
		if tiers := answer.GetPlan().GetTiers(); total(tiers) > 0 {
			count = int(tiers.Store * int64(len(r.nodes)) / total(tiers))
		}
		return err
	})
	r.expect(count <= len(nodes)+2, "caches of the bundles on the other nodes", count)
	return max(count, len(nodes))
}

func total(t *pb.TierBytes) int64 { return t.GetMemory() + t.GetDisk() + t.GetPeer() + t.GetStore() }

func cacheFiles(r *runner) []string {
	cached, err := filepath.Glob(filepath.Join(r.Dir, "node*", "*", "bundles", "*.cached"))
	r.must(err)
	return cached
}

// thirdWithDisks falls back with caches that are whole, and then with damaged ones while the nodes come back.
func thirdWithDisks(r *runner) {
	// A late node gets a further partner, so a newer checkpoint may outlast the loss.
	for round, fellBack := 1, false; !fellBack; round++ {
		r.expect(round <= 5, "a fall-back", "none")
		third := awaitFallBack(r)
		r.awaitStatus("caches in place of its copies", func(*pb.Status) string {
			if len(cacheFiles(r)) < len(r.nodes)*3/2 { // of two for each
				return "the nodes have yet to drop them"
			}
			return ""
		})
		saved := r.job.now().saved
		r.kill(third...)
		fellBack = r.restored().from.Step+2 <= saved.Step
		readOnlyTheLost(r, len(third))
		r.heal()
	}

	third := awaitFallBack(r)
	r.kill(third...)
	r.must(eachFile(cacheFiles(r), r.tear)) // a cache is no copy, so this is no harm that could excuse anything
	r.relaunch()
	r.sleep(r.upTo(3 * time.Second))
	r.heal()
	r.saving()
	r.conclude()
}

// thirdAndAnother loses their disks too, and one more node during the restore.
func thirdAndAnother(r *runner) {
	third := awaitFallBack(r)
	another := pick(r, r.except(third))
	lost := len(third) + 1
	if r.diskless {
		lost = bundlesOnlyOn(r, append(slices.Clone(third), another))
	}
	r.wipe(third...)
	r.relaunch()
	r.awaitStatus("a choice", func(s *pb.Status) string {
		if s.Run.GetId() != r.job.run || s.Run.Progress == 0 {
			return "no byte has moved"
		}
		return ""
	})
	r.wipe(another)
	r.restored()
	readOnlyTheLost(r, lost)
	r.heal()
	r.saving()
	r.conclude()
}
