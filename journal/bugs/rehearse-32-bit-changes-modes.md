# With no namespace, a rehearsal let a 32-bit program change a real file's mode

Script: `test/privileged/rehearse/rehearse-32-bit-changes-modes.sh`.

**Found by** a model, from a lead.

**How it showed.** A linked input went from mode 644 to 400, and the verdict was EXACT.

**Cause.** The filter of system calls let all but x86-64's pass.

**Fix.** It has the numbers of i386 and x32 too. The first try still let the call through: Go's `PtraceGetRegs` reads a register set, which has another layout for a 32-bit program.

**Test.** The script, which failed before the fix.

**Cost.** None. No x32 program was run.
