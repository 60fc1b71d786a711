package rehearse

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"

	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/base/errcode"
)

// Landlock has no right that covers a file's mode, owner or times. Read-only mounts do, but not every site allows a mount namespace; see Supervise.

// guard returns the words that confine a command, before the arguments of Confine.
func (r *rehearsal) guard(ctx context.Context) ([]string, error) {
	// A Go program has threads, so it cannot enter a user namespace itself.
	unshare, _ := exec.LookPath("unshare") // the trial fails without it
	words := []string{unshare, "--mount", "--propagation=slave"}
	if os.Geteuid() != 0 {
		words = append(words, "--map-current-user", "--keep-caps")
	}
	for _, guard := range [][]string{append(words, r.kedge, "rehearsal", "confine-mounts"), {r.kedge, "rehearsal", "supervise"}} {
		if exec.CommandContext(ctx, guard[0], slices.Concat(guard[1:], []string{r.dir, r.dir, "chmod", "u+w", r.dir})...).Run() == nil {
			return guard, nil
		}
	}
	if !r.UnconfinedModes {
		return nil, errcode.New(errcode.Unsafe, "this machine allows neither a mount namespace nor a supervisor of system calls, so the job could change the modes and times "+
			"of your real files, though not their contents. If it changes none, give --unconfined-modes")
	}
	return []string{r.kedge, "rehearsal", "confine"}, nil
}

// ConfineMounts is Confine in a new mount namespace, where all else becomes read-only.
func ConfineMounts(dir, temporary string, argv []string) error {
	return confine(dir, temporary, argv, readOnlyBut)
}

func readOnlyBut(writable []string) error {
	cwd, err := unix.Getwd()
	if err != nil {
		return err
	}
	// Copies that are made first stay writable.
	copies := make([]int, len(writable))
	for i, path := range writable {
		if copies[i], err = unix.OpenTree(unix.AT_FDCWD, path, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC|unix.AT_RECURSIVE); err != nil {
			return fmt.Errorf("copy the mount of %s: %w", path, err)
		}
	}
	if err := unix.MountSetattr(unix.AT_FDCWD, "/", unix.AT_RECURSIVE, &unix.MountAttr{Attr_set: unix.MOUNT_ATTR_RDONLY}); err != nil {
		return os.NewSyscallError("mount_setattr", err)
	}
	for i, path := range writable {
		if err := unix.MoveMount(copies[i], "", unix.AT_FDCWD, path, unix.MOVE_MOUNT_F_EMPTY_PATH|unix.MOVE_MOUNT_T_SYMLINKS); err != nil {
			return fmt.Errorf("mount %s: %w", path, err)
		}
		// Slurm's tasks are confined one by one, and must share their memory.
		if path == "/dev" && os.Getenv("SLURM_JOB_ID") == "" {
			if err := ownSharedMemory(); err != nil {
				return fmt.Errorf("give the run a %s of its own: %w", sharedMemory, err)
			}
		}
	}
	// The job gets none of the capabilities that unshare has passed on.
	if err := unix.Prctl(unix.PR_CAP_AMBIENT, unix.PR_CAP_AMBIENT_CLEAR_ALL, 0, 0, 0); err != nil {
		return os.NewSyscallError("prctl", err)
	}
	return os.Chdir(cwd) // the old one is on a mount that is now covered
}
