package chaos

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/lab/history"
	"halyard.example/kedge/internal/ops/stored"
	"halyard.example/kedge/internal/store"
)

// supervisedSteps is how many steps each launch under kedge run takes.
const supervisedSteps = 8

// exitStatus has kedge run supervise a program that heeds no error, and strikes as that pins and as it ends.
func exitStatus(r *runner) {
	r.expect(supervised(r, 0, func() {}) == 0, "a job with no fault to finish", r.cluster.LogTail("run", 3))
	idle := r.nodes[r.ranks:]
	for _, calls := range []int{2, supervisedSteps - 1} {
		// Most voters restart, and the next cluster ends the run.
		supervised(r, calls, func() {
			r.kill(idle...)
			r.sleep(r.upTo(2 * time.Second))
			r.heal()
		})
		r.settle()
		// An agent stands still over several calls, and is back before its node counts as lost. A pin waits for it, so a rank's wrong step has one skipped.
		supervisedWith(r, "--pin-every 2 --wrong-step=$((KEDGE_RANK == 1))", calls, func() {
			r.freezeAgent(0)
			r.sleep(5 * r.pace)
			r.heal()
		})
		r.reallocate(func() {})
		supervised(r, 0, func() {})
		r.owed("the missed pins to be given up", 0, func(ctx context.Context) error {
			return r.do(ctx, history.Unpin, &pb.Command{Verb: pb.Command_UNPIN, Missed: true})
		})
		r.expect(supervised(r, 0, func() {}) == 0, "a job that owes no pin to finish", r.cluster.LogTail("run", 3))
	}
	// With no pin to miss, only the last call itself can keep the status from being 0.
	supervisedWith(r, "", supervisedSteps-3, func() {
		r.freezeAgent(0)
		r.sleep(5 * r.pace)
		r.heal()
	})
}

// supervised runs kedge run to its end, strikes after some of the program's calls, and returns the exit status.
func supervised(r *runner, calls int, strike func()) int {
	return supervisedWith(r, "--pin-every 2", calls, strike)
}

// supervisedWith is supervised with other flags for the ranks, as text for their shell.
func supervisedWith(r *runner, flags string, calls int, strike func()) int {
	log, err := os.OpenFile(r.cluster.LogPath("run"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	r.must(err)
	defer log.Close()
	rank := fmt.Sprintf(`KEDGE_MAX_STALL=0.05 exec "$0" chaos rank --history "$1" --run $KEDGE_RUN --rank $KEDGE_RANK --size $KEDGE_SIZE --node "${KEDGE_SOCKET##*/}" `+
		"--bytes 64KiB --mode copy --heedless %s --pace %v --steps %d", flags, r.pace, supervisedSteps)
	launcher := exec.CommandContext(r.watching, r.cluster.Binary(), "run", "--dir", r.Dir, "--ranks", fmt.Sprint(r.ranks), "--", "sh", "-c", rank, r.cluster.Binary(), historyPath(r.Dir))
	launcher.Stdout, launcher.Stderr = log, log
	ended := history.Event{Op: history.Ended, Call: r.record.Now()}
	r.must(launcher.Start())
	r.owed("the program's calls", 0, func(ctx context.Context) error {
		for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			events, err := history.Read(historyPath(r.Dir))
			events = slices.DeleteFunc(events, func(e history.Event) bool { return e.Op != history.Checkpoint || e.Rank != 0 || e.Call < ended.Call })
			if err != nil || len(events) >= calls {
				return err
			}
		}
		return ctx.Err()
	})
	strike()
	r.owed("kedge run to end", 0, func(ctx context.Context) error {
		defer context.AfterFunc(ctx, func() { _ = launcher.Process.Signal(unix.SIGKILL) })()
		_ = launcher.Wait() // the checker judges its status
		return ctx.Err()
	})
	ended.Return, ended.Code = r.record.Now(), launcher.ProcessState.ExitCode()
	st, err := store.Open(r.storeDir())
	r.must(err)
	defer st.Close()
	all, err := stored.List(r.ctx, st)
	r.must(err)
	for _, k := range all {
		ended.Entries = append(ended.Entries, entries([]*pb.CheckpointInfo{k.Info})...)
	}
	r.record.Write(ended)
	return ended.Code
}
