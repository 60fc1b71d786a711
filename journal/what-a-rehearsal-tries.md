# What a rehearsal tries

Eight scripts had `kedge rehearse` say EXACT for a job that resumes wrongly. In each, it had not tried what the verdict claims. It now tries more, and gives 22 for what it could not.
Only the chosen options were built.

| Gap | Options | Chosen, and why |
|---|---|---|
| One resume can fall where a cycle ends. | A prime such as 7; a random checkpoint; two in a row | Two in a row, since no cycle ends at both. A random one makes the verdict vary. |
| The kill came just before a call, so rows died in their buffers. | Flush before the kill; save one more and roll back; let one call return unsaved | The last, for the second kill only. A flush misses Python's buffers, and would hide a program that never flushes. A rollback accuses a program that has rightly acted on `kedge_wait`. The rank stops at its next call, wait or close. |
| Stopped runs were compared only as far as both got. | Sample lengths by the clock; stop all ranks at one call and flush | The second, since samples depend on the load. Other lengths give 22 and not 20, because a buffer may be out of reach. |
| Files beside the working directory | Compare them; forbid them; give 22 | 22. The guard must leave the rehearsal's directory writable, and the manual never allowed them. |
| `/dev/shm` outlived the kill. | Delete what is new there; a mount for each leg | The mount. What is new may be another job's. |

**Wrong turns.** The first search for files beside the directory found the directory's own parent, so every rehearsal gave 22, and all the open scripts passed. The older tests caught that.
A program that takes Kedge's advice then never made its next call after the unsaved one, so the advice now says to.

**Left.** In Slurm, and without a mount namespace, the killed node keeps its `/dev/shm`. A watched job's number of ranks is not checked, and in its stopped runs only [finished files](bugs/rehearse-cut-short-passes-longer-file.md) are compared to their ends.
