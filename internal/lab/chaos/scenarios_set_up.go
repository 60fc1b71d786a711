package chaos

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/lab/history"
)

const setUpRanks = 6

// rememberedSetUp relaunches a job after a lost node, after one rank's key has changed, and while its leader dies in the vote.
func rememberedSetUp(r *runner) {
	launcher := startSettingUp(r)
	file := func(name string, rank int) string { return filepath.Join(r.Dir, fmt.Sprint(name, ".", rank)) }
	crash := func(run string) {
		r.note(history.StopRank, "by their launcher, after a crash", r.nodes...)
		r.must(os.WriteFile(filepath.Join(r.Dir, "crash."+run), nil, 0o600))
	}
	first, maker := awaitSetUp(r, "")
	r.expect(maker == first, "the first launch to compute", maker)

	awaitSpread(r)
	r.note(history.StopRank, "by their launcher, as a node is lost", r.nodes...)
	r.kill(r.rand.IntN(setUpRanks / 2))
	second, maker := awaitSetUp(r, first)
	r.expect(maker == first, "the set-up to outlast a node", maker)
	r.heal()

	r.must(os.WriteFile(file("key", r.rand.IntN(setUpRanks)), []byte("another"), 0o600))
	crash(second)
	third, maker := awaitSetUp(r, second)
	r.expect(maker == third, "a new set-up for a new key", maker)

	late := file("late", r.rand.IntN(setUpRanks))
	r.must(os.WriteFile(late, nil, 0o600))
	since := r.record.Now()
	crash(third)
	awaitHistory(r, "all ranks but one to vote", func(events []history.Event) bool {
		others := func(e history.Event) bool { return e.Op != history.SetUp || e.Call < since }
		return len(slices.DeleteFunc(events, others)) >= setUpRanks-1
	})
	r.kill(r.leader()...)
	r.must(os.Remove(late))
	awaitSetUp(r, third)
	r.must(launcher.Process.Kill())
	_ = launcher.Wait() // it was killed
}

// awaitSetUp waits until a run after that one has saved. It returns that run, and the one
// that computed its set-up. On the way it checks that each run's ranks have all had one set-up.
func awaitSetUp(r *runner, after string) (run, maker string) {
	awaitHistory(r, "a launch to save", func(events []history.Event) bool {
		makers, later := map[string]string{}, map[string]bool{}
		for _, e := range events {
			switch {
			case e.Op == history.SetUp && e.Return != 0 && e.Code == history.OK:
				if _, known := makers[e.Run]; !known {
					makers[e.Run], later[e.Run] = e.Note, after == "" || makers[after] != ""
				}
				r.expect(e.Note == makers[e.Run] && e.Note != "damaged", "one set-up on all ranks", fmt.Sprint(makers[e.Run], " and ", e.Note, " in ", e.Run))
			case e.Op == history.Saved && later[e.Run]:
				run, maker = e.Run, makers[e.Run]
			}
		}
		return run != ""
	})
	return run, maker
}

func awaitSpread(r *runner) {
	r.owed("the set-up to be in two domains", 0, func(ctx context.Context) error {
		for rpc.Sleep(ctx, 20*time.Millisecond) {
			answer, _ := r.cluster.Do(ctx, &pb.Command{Verb: pb.Command_STATUS}) // it is asked again
			if slices.ContainsFunc(answer.GetStatus().GetEvents(), func(e *pb.Event) bool { return e.Kind == "remembered" }) {
				return nil
			}
		}
		return ctx.Err()
	})
}

func awaitHistory(r *runner, what string, done func([]history.Event) bool) {
	r.owed(what, 0, func(ctx context.Context) error {
		for rpc.Sleep(ctx, 20*time.Millisecond) {
			if events, err := history.Read(historyPath(r.Dir)); err != nil || done(events) {
				return err
			}
		}
		return fmt.Errorf("kedge run last said: %s", r.cluster.LogTail("run", 3))
	})
}

// startSettingUp starts kedge run on a job that has no end. Rank 0 of a run dies once the file crash.RUN exists.
func startSettingUp(r *runner) *exec.Cmd {
	log, err := os.OpenFile(r.cluster.LogPath("run"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	r.must(err)
	defer log.Close()
	rank := fmt.Sprintf(`[ $KEDGE_RANK != 0 ] || (until [ -e "$2/crash.$KEDGE_RUN" ]; do sleep 0.05; done; kill -9 $$) &
KEDGE_INPUT=table exec "$0" chaos rank --history "$1" --rank $KEDGE_RANK --size $KEDGE_SIZE --set-ups "$2" --bytes %d --mode copy --pace %v --steps -1`,
		r.bytes, r.pace)
	launcher := exec.CommandContext(r.watching, r.cluster.Binary(), "run", "--dir", r.Dir, "--ranks", fmt.Sprint(setUpRanks), "--spares", fmt.Sprint(len(r.nodes)-setUpRanks/2),
		"--", "sh", "-c", rank, r.cluster.Binary(), historyPath(r.Dir), r.Dir)
	launcher.Stdout, launcher.Stderr = log, log
	r.must(launcher.Start())
	return launcher
}
