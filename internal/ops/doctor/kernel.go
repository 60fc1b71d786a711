package doctor

import (
	"fmt"
	"os"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/base/units"
	"halyard.example/kedge/internal/control/health"
)

const (
	hugePagesPath = "/sys/kernel/mm/transparent_hugepage/enabled"
	yamaPath      = "/proc/sys/kernel/yama/ptrace_scope"

	// From linux/userfaultfd.h.
	uffdNew         = 0xAA00
	uffdHandshake   = 0xC018AA3F
	uffdVersion     = 0xAA
	uffdProtect     = 1 << 0
	uffdUnpopulated = 1 << 13
)

// setting returns a kernel setting, or "" if the kernel has none.
func setting(path string) string {
	text, _ := os.ReadFile(path)
	return strings.TrimSpace(string(text))
}

// copyOnWrite asks for a userfaultfd as a rank does.
func copyOnWrite() Finding {
	const check, otherwise = "copy-on-write", "or pass KEDGE_DEFERRED and call kedge_before_write, which needs neither"
	fd, _, errno := unix.Syscall(unix.SYS_USERFAULTFD, unix.O_CLOEXEC, 0, 0)
	if errno != 0 {
		if device, err := os.OpenFile("/dev/userfaultfd", os.O_RDWR, 0); err == nil {
			defer device.Close()
			fd, _, errno = unix.Syscall(unix.SYS_IOCTL, device.Fd(), uffdNew, unix.O_CLOEXEC)
		}
	}
	if errno != 0 {
		return warn(check, "this user may not use userfaultfd, so each pause is a whole copy",
			"ask the site for Linux 6.4 and access to /dev/userfaultfd (70-kedge-userfaultfd.rules), "+otherwise)
	}
	defer unix.Close(int(fd))
	api := struct{ version, features, ioctls uint64 }{version: uffdVersion, features: uffdProtect | uffdUnpopulated}
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, fd, uffdHandshake, uintptr(unsafe.Pointer(&api))); errno != 0 {
		return warn(check, "this kernel cannot write-protect untouched pages, so each pause is a whole copy",
			"ask the site for Linux 6.4 and userfaultfd write protection, "+otherwise)
	}
	return ok(check, "available, except to ranks that use RDMA or a GPU")
}

func hugePages(enabled string) Finding {
	const check = "huge pages"
	for _, mode := range []string{"always", "madvise"} {
		if strings.Contains(enabled, "["+mode+"]") {
			return ok(check, "transparent, set to %s", mode)
		}
	}
	return warn(check, "transparent huge pages are off, and on small pages copy-on-write costs more than a copy",
		"as root: echo madvise > "+hugePagesPath)
}

func yama(scope string) Finding {
	const check = "yama"
	if scope == "" || scope == "0" {
		return ok(check, "the agent may read its user's ranks")
	}
	return warn(check, fmt.Sprintf("ptrace_scope is %s: unless the MPI library lets the agent in, each rank copies in a thread of its own; pauses are the same, but the next steps may be slower", scope),
		"leave each rank a free hardware thread, or as root: sysctl kernel.yama.ptrace_scope=0 (from 3, that needs a reboot)")
}

func perSecond(bytes int64, start time.Time) int64 {
	return int64(float64(bytes) / time.Since(start).Seconds())
}

// measured reports a bandwidth, and how long it takes to move bytes, if they are known.
func measured(check string, rate, bytes int64, how, what string) Finding {
	f := ok(check, "%s", strings.TrimSpace(fmt.Sprint(units.Rate(rate), " ", how)))
	if f.PerSecond = rate; bytes > 0 {
		f.Detail += fmt.Sprintf(": %s for %s", health.Span(health.LeftMs(bytes, rate)), what)
	}
	return f
}
