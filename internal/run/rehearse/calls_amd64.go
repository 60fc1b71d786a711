package rehearse

import (
	"errors"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// x32Bit marks the calls of x32 programs, whose numbers are otherwise the same.
const x32Bit = 0x40000000

var conventions = []convention{{unix.AUDIT_ARCH_X86_64, changes64}, {unix.AUDIT_ARCH_I386, changes32}}

// The numbers are those of asm/unistd_32.h. The newest calls have the same on every machine.
var changes32 = map[uint32]change{
	15: changes64[unix.SYS_CHMOD], 94: changes64[unix.SYS_FCHMOD], 306: changes64[unix.SYS_FCHMODAT], 452: changes64[unix.SYS_FCHMODAT2],
	182: changes64[unix.SYS_CHOWN], 95: changes64[unix.SYS_FCHOWN], 16: changes64[unix.SYS_LCHOWN], 298: changes64[unix.SYS_FCHOWNAT],
	212: changes64[unix.SYS_CHOWN], 207: changes64[unix.SYS_FCHOWN], 198: changes64[unix.SYS_LCHOWN],
	30: changes64[unix.SYS_UTIME], 271: changes64[unix.SYS_UTIMES], 299: changes64[unix.SYS_FUTIMESAT],
	320: changes64[unix.SYS_UTIMENSAT], 412: changes64[unix.SYS_UTIMENSAT],
	226: changes64[unix.SYS_SETXATTR], 227: changes64[unix.SYS_LSETXATTR], 228: changes64[unix.SYS_FSETXATTR], 463: changes64[unix.SYS_SETXATTRAT],
	235: changes64[unix.SYS_REMOVEXATTR], 236: changes64[unix.SYS_LREMOVEXATTR], 237: changes64[unix.SYS_FREMOVEXATTR], 466: changes64[unix.SYS_REMOVEXATTRAT],
}

var changes64 = map[uint32]change{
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

// registers has one layout for all programs. The library's calls use register sets, which differ for a 32-bit one.
func registers(request, thread int, r *unix.PtraceRegs) error {
	if _, _, errno := unix.Syscall6(unix.SYS_PTRACE, uintptr(request), uintptr(thread), 0, uintptr(unsafe.Pointer(r)), 0, 0); errno != 0 {
		return os.NewSyscallError("ptrace", errno)
	}
	return nil
}

// judgeCall has the kernel skip a stopped thread's call, and return an error, unless it passes the check.
func judgeCall(thread int, writable []string) error {
	var r unix.PtraceRegs
	if err := registers(unix.PTRACE_GETREGS, thread, &r); err != nil {
		return err
	}
	which, err := unix.PtraceGetEventMsg(thread)       // from the filter
	if err != nil || which >= uint(len(conventions)) { // the job may have a filter of its own
		return err
	}
	used, args := conventions[which], [6]uint64{r.Rdi, r.Rsi, r.Rdx, r.R10, r.R8, r.R9}
	if used.arch == unix.AUDIT_ARCH_I386 {
		for i, arg := range []uint64{r.Rbx, r.Rcx, r.Rdx, r.Rsi, r.Rdi, r.Rbp} {
			args[i] = uint64(uint32(arg))
		}
	}
	c := call{thread, used.changes[uint32(r.Orig_rax)&^x32Bit], args}
	err = c.check(writable)
	if err == nil {
		return nil
	}
	refusal := unix.EPERM
	errors.As(err, &refusal)
	r.Orig_rax, r.Rax = ^uint64(0), -uint64(refusal)
	return registers(unix.PTRACE_SETREGS, thread, &r)
}
