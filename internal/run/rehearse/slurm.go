package rehearse

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"github.com/kballard/go-shellquote"
	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/vfs"
	"halyard.example/kedge/internal/control/setup"
	"halyard.example/kedge/internal/launch/process"
	"halyard.example/kedge/internal/launch/slurm"
	"halyard.example/kedge/internal/launch/standin"
)

// confinedTasks lets MPI work in tasks that are confined one by one. They may not read each other's memory, or write in Slurm's TmpFS.
var confinedTasks = []string{"OMPI_MCA_btl_vader_single_copy_mechanism=none", "OMPI_MCA_smsc=^cma", "UCX_POSIX_USE_PROC_LINK=n", "SLURM_PMIX_TMPDIR=/dev/shm"}

// inSlurm runs work on this job's nodes. The agents keep off the nodes' disks, where the real job has its copies.
func (r *rehearsal) inSlurm(name, bucket string, work func(venue) error) error {
	dir := filepath.Join(r.dir, "store")
	store, socket := cmp.Or(bucket, dir), filepath.Join("/dev/shm", filepath.Base(r.dir)+".sock")
	// The other nodes keep what a take leaves in its TMPDIR, so each take has its own.
	v := venue{store: store, temporary: filepath.Join(os.TempDir(), filepath.Base(r.dir)+"-"+name)}
	v.env = []string{"TMPDIR=" + v.temporary}
	v.flags = []string{"--store", store, "--spares", fmt.Sprint(r.Spares)}
	for _, flags := range append(r.AgentFlags, shellquote.Join("--store", store, "--socket", socket, "--diskless", "--dir=", "--disk=0")) {
		v.flags = append(v.flags, "--agent", flags)
	}
	v.kill = func(ctx context.Context) error { return onFirstNode(ctx, r.kedge, "rehearsal", "kill", socket) }
	v.wipe = func(ctx context.Context) error {
		return errors.Join(onFirstNode(ctx, "rm", "-rf", "--", v.temporary), vfs.MakeOwnDir(v.temporary, vfs.Private))
	}
	if !r.Unconfined {
		// Slurm's tasks are no children of srun, so each has to confine itself.
		srun, err := exec.LookPath("srun")
		if err != nil {
			return err
		}
		bin := filepath.Join(r.dir, "bin")
		guard := shellquote.Join(slices.Concat(r.confined, []string{r.dir, v.temporary})...)
		if err := standin.Make(bin, standin.Srun, r.kedge, "rehearsal", "srun", guard, srun); err != nil {
			return err
		}
		// A search of PATH would pass over it without a word.
		if _, err := exec.LookPath(filepath.Join(bin, "srun")); err != nil {
			return errcode.New(errcode.Invalid, "the guard of your real files cannot be executed in %s; choose another --dir", filepath.Dir(r.dir))
		}
		if v.env = slices.Concat(v.env, confinedTasks, []string{"PATH=" + bin + ":" + r.moved(os.Getenv("PATH"))}); filepath.Base(r.Command[0]) == "srun" {
			r.Command[0] = "srun"
		}
	}
	if err := errors.Join(vfs.MakeOwnDir(v.temporary, vfs.Private), setup.InitAt(context.Background(), store)); err != nil {
		return err
	}
	return errors.Join(work(v), os.RemoveAll(dir), os.RemoveAll(v.temporary))
}

func onFirstNode(ctx context.Context, argv ...string) error {
	cmd, err := slurm.OnFirstNode(ctx, argv...)
	if err != nil {
		return err
	} else if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, out)
	}
	return nil
}

// Srun replaces this process with argv, an srun whose tasks then begin with the guard, a quoted command.
// Its last two words are the directories in which they may write.
func Srun(guard string, argv []string) error {
	prefix, err := shellquote.Split(guard)
	if err != nil || len(prefix) < 2 {
		return errcode.New(errcode.Invalid, "%q is no guard", guard)
	}
	args, err := slurm.Prefixed(argv[1:], prefix, prefix[len(prefix)-2])
	if err != nil {
		return err
	}
	return fmt.Errorf("start %s: %w", argv[0], unix.Exec(argv[0], append([]string{"srun"}, args...), os.Environ()))
}

// KillAgent kills the agent that listens on a socket.
func KillAgent(path string) error {
	pid, err := process.AgentAt(path)
	if err != nil {
		return err
	}
	return unix.Kill(pid, unix.SIGKILL)
}
