package chaos

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/lab/history"
)

func ownFilesOf(node int) string { return fmt.Sprint(ownFiles, "-of-", node) }

// withOwnFiles goes before a command that is to see a node's directory as ownFiles.
func withOwnFiles(r *runner, node int) []string {
	for _, dir := range []string{ownFiles, ownFilesOf(node), sharedFiles} {
		r.must(os.MkdirAll(dir, 0o700))
	}
	// A disk that loses power must be unmounted for every node.
	r.must(unix.Mount("", "/", "", unix.MS_REC|unix.MS_SHARED, ""))
	return []string{"unshare", "--mount", "--propagation=slave", "sh", "-c", `mount --bind "$0" ` + ownFiles + ` && exec "$@"`, ownFilesOf(node)}
}

// watched has kedge run protect an unchanged program, and strikes while that writes its sets.
func watched(r *runner, habit string) {
	own, shared := "/part.{step}.{rank}", "/whole.{step}"
	if habit == nests {
		own, shared = "/{rank}/{step}", "/{step}/whole"
	}
	words := []string{"run", "--dir", r.Dir, "--spares", "2", "--ranks", fmt.Sprint(r.ranks), "--output", track + "={step}", "--watch", ownFiles + own, "--watch", sharedFiles + shared}
	words = append(words, "--start-from", "none", "--check", fmt.Sprint(r.ranks*(fields+1)*pieceBytes))
	if habit == marks {
		words = append(words, "--done", ownFiles+"/done.{step}.{rank}", "--prune")
	}
	log, err := os.Create(r.cluster.LogPath("run"))
	r.must(err)
	defer log.Close()
	launcher := exec.CommandContext(r.watching, r.cluster.Binary(), append(words, "--", r.cluster.Binary(), "chaos", "unchanged", historyPath(r.Dir), habit)...)
	launcher.Stdout, launcher.Stderr = log, log
	r.must(launcher.Start())

	loseFiles := func(nodes ...int) {
		r.wipe(nodes...)
		for _, node := range nodes {
			r.must(tool("", "find", ownFilesOf(node), "-mindepth", "1", "-delete"))
		}
	}
	blows := []kind{
		{name: "wipe-node", owes: relaunches, aim: on((*runner).aNode, func(_ *runner, nodes ...int) { loseFiles(nodes...) })},
		{name: "wipe-rack", owes: relaunches, aim: on((*runner).aRack, func(_ *runner, nodes ...int) { loseFiles(nodes...) })},
		kindNamed("kill-node"), kindNamed("kill-leader"), kindNamed("kill-agent"), kindNamed("freeze-node"), kindNamed("cut-rack"), kindNamed("power-cut"),
	}
	for i, k := range slices.Repeat(blows, 2) {
		setSaved(r, "a set to be saved", 0)
		strike := k.aim(r)
		r.sleep(r.upTo((fields + 2) * pieceGap))
		hold := holdFile(r.rand.IntN(r.ranks), r.rand.IntN(fields+1))
		if i < len(blows) { // a set lacks little, and lies idle for longer than a save takes
			r.must(os.WriteFile(hold, nil, 0o600))
			r.sleep(2 * time.Second)
		}
		struck := r.record.Now()
		strike()
		r.must(os.RemoveAll(hold))
		if k.owes == relaunches {
			setSaved(r, costPrefix+k.name+", watched", struck)
		}
		r.heal()
		r.settle()
	}
	setSaved(r, "a set to be saved", 0)
	r.must(launcher.Process.Signal(unix.SIGTERM))
	r.owed("kedge run to stop", 0, func(ctx context.Context) error {
		defer context.AfterFunc(ctx, func() { _ = launcher.Process.Kill() })()
		if err := launcher.Wait(); launcher.ProcessState.ExitCode() != 75 {
			return fmt.Errorf("it ended with %v: %w", launcher.ProcessState, err)
		}
		return nil
	})
}

// setSaved waits until a set that is not yet written has been saved.
func setSaved(r *runner, what string, since history.Time) {
	asked := r.record.Now()
	r.owed(what, since, func(ctx context.Context) error {
		for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
			var list []history.Entry
			brief, cancel := context.WithTimeout(ctx, time.Second)
			_ = r.list(brief, &list) // often there is no leader
			cancel()
			events, err := history.Read(historyPath(r.Dir))
			if err != nil {
				return err
			}
			if len(list) > 0 && slices.ContainsFunc(events, func(e history.Event) bool {
				return e.Op == history.Wrote && e.Call > asked && e.Step == list[len(list)-1].Step
			}) {
				return nil
			}
		}
		return fmt.Errorf("kedge run last said: %s", r.cluster.LogTail("run", 3))
	})
}
