# Rows in a program's own buffer are lost

Script: `test/privileged/outputs/own-buffer-loses-rows.sh`, which is open. A model found it before 0.5.0. Its trigger is a kill, in a program that breaks the rule to flush before each checkpoint.

**How it showed.** The job ends with 0, and lacks the row of step 4.

**Cause.** That row was only in the program's unsaved memory.

**Why no check can be sure.** A right program that has no row at step 4 makes the same system calls up to the kill. To refuse plain descriptors would stop the Go programs that the manual shows, and a declaration can be as false as the missing flush.

That was run under `strace`, up to the save of step 4. One model kept its rows in a buffer. The other made each three rows from the step's number, and so would lose none. Their 14 calls on the output were the same, as were the sizes of their 12 messages to the agent, and their files.

**Outcome.** The two programs above look alike and need different answers, so the bug stays open. `TestAnOwnBufferMustBeFlushed` shows that `kedge rehearse` finds the mistake and names the output, and calls the corrected program exact. In Python, such a descriptor is now also [refused until it is declared](../no-search-for-buffers.md#python).
