package rehearse

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/vfs"
)

// writes are Landlock's rights to change files. Version 3 is the first that has them all.
const (
	writes = unix.LANDLOCK_ACCESS_FS_WRITE_FILE | unix.LANDLOCK_ACCESS_FS_TRUNCATE | unix.LANDLOCK_ACCESS_FS_REFER |
		unix.LANDLOCK_ACCESS_FS_REMOVE_DIR | unix.LANDLOCK_ACCESS_FS_REMOVE_FILE | unix.LANDLOCK_ACCESS_FS_MAKE_DIR |
		unix.LANDLOCK_ACCESS_FS_MAKE_REG | unix.LANDLOCK_ACCESS_FS_MAKE_SYM | unix.LANDLOCK_ACCESS_FS_MAKE_SOCK | unix.LANDLOCK_ACCESS_FS_MAKE_FIFO
	landlockVersion = 3
)

// CanConfine returns an error unless this kernel has what Confine needs.
func CanConfine() error {
	if version, _, errno := unix.Syscall(unix.SYS_LANDLOCK_CREATE_RULESET, 0, 0, unix.LANDLOCK_CREATE_RULESET_VERSION); errno != 0 || version < landlockVersion {
		return errcode.New(errcode.Unsafe, "this kernel cannot keep the job from your real files, which needs Landlock as in Linux 6.2. "+
			"If the job writes only inside its working directory, by relative paths and through no link, give --unconfined")
	}
	return nil
}

// Confine replaces this process with argv. It and its children can change files only in dir, in
// temporary, which is or holds their TMPDIR, and where devices, shared memory and Slurm's PMIx have theirs.
func Confine(dir, temporary string, argv []string) error {
	return confine(dir, temporary, argv, func([]string) error { return nil })
}

func confine(dir, temporary string, argv []string, first func(writable []string) error) error {
	program, err := restrict(dir, temporary, argv[0], first)
	if err != nil {
		return err
	}
	return fmt.Errorf("start %s: %w", program, unix.Exec(program, argv, os.Environ()))
}

// restrict binds the calling thread, after it has called first there with the writable directories. It returns the path of a command.
func restrict(dir, temporary, command string, first func(writable []string) error) (program string, err error) {
	program, err = exec.LookPath(command)
	if !strings.HasPrefix(os.Getenv("TMPDIR"), temporary+"/") {
		err = errors.Join(err, os.Setenv("TMPDIR", temporary))
	}
	if err = errors.Join(err, CanConfine(), vfs.MakeOwnDir(temporary, vfs.Shared)); err != nil {
		return "", err
	} else if err := os.MkdirAll(os.Getenv("TMPDIR"), 0o700); err != nil {
		return "", err
	}
	// The rules bind one thread, which is then the one that starts the program.
	runtime.LockOSThread()
	writable := slices.DeleteFunc([]string{"/dev", dir, temporary, "/proc", os.Getenv("PMIX_SERVER_TMPDIR")}, func(p string) bool { return p == "" })
	if err := first(writable); err != nil {
		return "", err
	}
	handled := unix.LandlockRulesetAttr{Handled_access_fs: writes}
	rules, _, errno := unix.Syscall(unix.SYS_LANDLOCK_CREATE_RULESET, uintptr(unsafe.Pointer(&handled)), unsafe.Sizeof(handled), 0)
	if errno != 0 {
		return "", os.NewSyscallError("landlock_create_ruleset", errno)
	}
	for _, path := range writable {
		fd, err := unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0)
		if err != nil {
			return "", fmt.Errorf("open %s: %w", path, err)
		}
		rule := unix.LandlockPathBeneathAttr{Allowed_access: writes, Parent_fd: int32(fd)}
		if _, _, errno := unix.Syscall6(unix.SYS_LANDLOCK_ADD_RULE, rules, unix.LANDLOCK_RULE_PATH_BENEATH, uintptr(unsafe.Pointer(&rule)), 0, 0, 0); errno != 0 {
			return "", os.NewSyscallError("landlock_add_rule", errno)
		}
	}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return "", os.NewSyscallError("prctl", err)
	} else if _, _, errno := unix.Syscall(unix.SYS_LANDLOCK_RESTRICT_SELF, rules, 0, 0); errno != 0 {
		return "", os.NewSyscallError("landlock_restrict_self", errno)
	}
	return program, nil
}
