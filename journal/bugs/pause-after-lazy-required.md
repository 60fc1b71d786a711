# A plain call paid for the pages of a required one

Script: pause-after-lazy-required. A model that reproduced the known bugs wrote it.

**How it showed.** After a deferred and required call into a new buffer, the next plain call took longer than promise 6 allows.

**Cause.** It had to finish the earlier snapshot, and mapped that buffer's pages with the earlier call's unlimited patience.

**Fix.** A required call maps its whole buffer itself. Giving the earlier snapshot the later call's patience was rejected, since that would skip a required checkpoint.

**Test.** The script, which fails on 0.3.0. The plain call's time on a core and asleep must be at most one copy plus 0.6 s, and it must make almost no page faults.
A copy that was timed beforehand failed the fixed code in 2 of 8 runs on an overloaded machine. So a second thread now times copies on the same core during the call, where both meet the same load.
With a load average of 140 on 32 cores, six runs computed for 0.62 to 0.74 copies and made at most 5 faults. Release 0.3.0 computed for 2.5 copies, and made 65,543.

**Cost.** A required and deferred call into a new buffer pauses for longer.
