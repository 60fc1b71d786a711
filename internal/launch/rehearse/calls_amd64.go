package rehearse

import (
	"errors"

	"golang.org/x/sys/unix"
)

const auditArch = unix.AUDIT_ARCH_X86_64

// changes are the system calls that set a file's mode, owner, times or attributes, by number.
var changes = map[uint32]change{
	unix.SYS_CHMOD:         {dir: none},
	unix.SYS_CHOWN:         {dir: none},
	unix.SYS_UTIME:         {dir: none},
	unix.SYS_UTIMES:        {dir: none},
	unix.SYS_SETXATTR:      {dir: none},
	unix.SYS_REMOVEXATTR:   {dir: none},
	unix.SYS_LCHOWN:        {dir: none, ofLink: true},
	unix.SYS_LSETXATTR:     {dir: none, ofLink: true},
	unix.SYS_LREMOVEXATTR:  {dir: none, ofLink: true},
	unix.SYS_FCHMOD:        {path: none},
	unix.SYS_FCHOWN:        {path: none},
	unix.SYS_FSETXATTR:     {path: none},
	unix.SYS_FREMOVEXATTR:  {path: none},
	unix.SYS_FCHMODAT:      {path: 1},
	unix.SYS_FUTIMESAT:     {path: 1},
	unix.SYS_SETXATTRAT:    {path: 1, flags: 2},
	unix.SYS_REMOVEXATTRAT: {path: 1, flags: 2},
	unix.SYS_FCHMODAT2:     {path: 1, flags: 3},
	unix.SYS_UTIMENSAT:     {path: 1, flags: 3},
	unix.SYS_FCHOWNAT:      {path: 1, flags: 4},
}

// judgeCall has the kernel skip a stopped thread's call, and return an error, unless it passes the check.
func judgeCall(thread int, writable []string) error {
	var r unix.PtraceRegs
	if err := unix.PtraceGetRegs(thread, &r); err != nil {
		return err
	}
	c := call{thread, uint32(r.Orig_rax), [6]uint64{r.Rdi, r.Rsi, r.Rdx, r.R10, r.R8, r.R9}}
	err := c.check(writable)
	if err == nil {
		return nil
	}
	refusal := unix.EPERM
	errors.As(err, &refusal)
	r.Orig_rax, r.Rax = ^uint64(0), -uint64(refusal)
	return unix.PtraceSetRegs(thread, &r)
}
