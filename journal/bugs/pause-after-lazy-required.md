# A plain call paid for the pages of a required one

Script: known/pause-after-lazy-required. A model that reproduced the known bugs wrote it.

**How it showed.** After a deferred and required call into a new buffer, the next plain call took longer than promise 6 allows.

**Cause.** It had to finish the earlier snapshot, and mapped that buffer's pages with the earlier call's unlimited patience.

**Fix.** A required call maps its whole buffer itself. Giving the earlier snapshot the later call's patience was rejected, since that would skip a required checkpoint.

**Test.** The script, which fails on 0.3.0. So that a busy machine cannot fail it, it now also passes if the plain call made almost no page faults and slept for at most 0.6 s, and its time on a core and asleep
was at most two copies plus 0.6 s. With one copy there, the fixed code failed 2 of 8 runs on an overloaded machine, where it computed for 0.6 to 1.3 copies, and 0.3.0 for 3.5.
It makes 5, where 0.3.0 makes 65,542. Two timings on a busy machine were 790 ms and 1,127 ms, against about 1,000 allowed and 1,400 to 1,500 before. It has not been timed on a quiet one.

**Cost.** A required and deferred call into a new buffer pauses for longer.
