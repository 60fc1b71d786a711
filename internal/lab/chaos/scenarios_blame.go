package chaos

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"halyard.example/kedge/internal/control/jobstate"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/lab/history"
	"halyard.example/kedge/internal/launch/blame"
	"halyard.example/kedge/internal/launch/local"
	"halyard.example/kedge/internal/launch/supervisor"
	"halyard.example/kedge/internal/store"
)

// badNode has kedge run meet a node that kills its ranks, and then a rank that dies wherever it runs.
func badNode(r *runner) {
	const spares = 2
	ranks := len(r.nodes) - spares
	bad := r.rand.IntN(ranks)
	launcher := startCursable(r, "--spares", fmt.Sprint(spares), "--ranks", fmt.Sprint(ranks))
	awaitEvent(r, "a first save", history.Saved)
	curse(r, local.NodeName(bad))
	r.awaitStatus("the node to be blamed", func(s *pb.Status) string {
		if slices.ContainsFunc(s.Blames, func(b *pb.Blame) bool { return b.State == pb.Blame_BLAMED }) {
			return ""
		}
		return "kedge run last said: " + r.cluster.LogTail("run", 5)
	})
	awaitEvent(r, "a save without the node", history.Saved)

	curse(r, fmt.Sprint((bad+1)%ranks))
	r.owed("kedge run to give up", 0, func(ctx context.Context) error {
		defer context.AfterFunc(ctx, func() { _ = launcher.Process.Kill() })()
		_ = launcher.Wait() // its state tells
		return ctx.Err()
	})
	r.expect(launcher.ProcessState.ExitCode() == int(supervisor.GaveUp), "the status of a job that keeps failing", r.cluster.LogTail("run", 5))
	st, err := store.Open(r.storeDir())
	r.must(err)
	defer st.Close()
	notice, err := jobstate.Last(r.ctx, st)
	r.must(err)
	evicted := slices.DeleteFunc(notice.GetBlames(), func(b *pb.Blame) bool { return !blame.IsEvicted(b) })
	r.expect(len(evicted) == 1 && evicted[0].Node == local.NodeName(bad), "no blame for the program, and one for the node", evicted)
}

// fewerNodes has a job of blocks lose a rack with no spare, and get it back. The checker judges each restore cell by cell.
func fewerNodes(r *runner) {
	r.gridLayout = 1 + r.rand.Uint64N(1000)
	launcher := startCursable(r, "--sizes", "12,7,5", "--stop-wait", "1s")
	savesWith := func(ranks uint32) {
		r.awaitStatus(fmt.Sprint("a save with ", ranks, " ranks"), func(s *pb.Status) string {
			if s.Run.GetSize() == ranks && s.Run.LastId != 0 {
				return ""
			}
			return "kedge run last said: " + r.cluster.LogTail("run", 5)
		})
	}
	savesWith(12)
	r.note(history.StopRank, "by their launcher, as the job changes its size", r.nodes...)
	r.kill(pick(r, r.racks)...)
	savesWith(7)
	r.heal()
	r.note(history.StopRank, "likewise", r.nodes...)
	savesWith(12)
	r.must(launcher.Process.Kill())
	_ = launcher.Wait() // it was killed
	readArrays(r)
}

// curse has a rank, or any on a node, killed from now on.
func curse(r *runner, victim string) {
	r.note(history.StopRank, "by their launcher, since "+victim+" is cursed", r.nodes...)
	r.must(os.WriteFile(filepath.Join(r.Dir, "cursed."+victim), nil, 0o600))
}

// startCursable starts kedge run on a job that has no end.
func startCursable(r *runner, flags ...string) *exec.Cmd {
	log, err := os.OpenFile(r.cluster.LogPath("run"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	r.must(err)
	defer log.Close()
	rank := fmt.Sprintf(`node=${KEDGE_SOCKET##*/} dir=$2
is_cursed() { [ -e "$dir/cursed.$node" ] || [ -e "$dir/cursed.$KEDGE_RANK" ]; }
is_cursed && kill -9 $$
(until is_cursed; do sleep 0.05; done; kill -9 $$) &
exec "$0" chaos rank --history "$1" --run $KEDGE_RUN --rank $KEDGE_RANK --size $KEDGE_SIZE --node $node --bytes %d --even --grid %d --mode copy --pace %v --steps -1`,
		r.bytes, r.gridLayout, r.pace)
	launcher := exec.CommandContext(r.watching, r.cluster.Binary(),
		slices.Concat([]string{"run", "--dir", r.Dir}, flags, []string{"--", "sh", "-c", rank, r.cluster.Binary(), historyPath(r.Dir), r.Dir})...)
	launcher.Stdout, launcher.Stderr = log, log
	r.must(launcher.Start())
	return launcher
}
