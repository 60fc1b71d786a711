# A plain call paid for the pages of a required one

Script: pause-after-lazy-required. A model that reproduced the known bugs wrote it.

**How it showed.** After a deferred and required call into a new buffer, the next plain call took longer than promise 6 allows.

**Cause.** It had to finish the earlier snapshot, and mapped that buffer's pages with the earlier call's unlimited patience.

**Fix.** A required call maps its whole buffer itself. Giving the earlier snapshot the later call's patience was rejected, since that would skip a required checkpoint.

**Test.** The script, which fails on 0.3.0. The plain call's time on a core and asleep had to be at most one copy plus 0.6 s (the last section replaces that), and it must make almost no page faults.
A copy that was timed beforehand failed the fixed code in 2 of 8 runs on an overloaded machine. So a second thread now times copies on the same core during the call, where both meet the same load.
With a load average of 140 on 32 cores, six runs computed for 0.62 to 0.74 copies and made at most 5 faults. Release 0.3.0 computed for 2.5 copies, and made 65,543.

**Cost.** A required and deferred call into a new buffer pauses for longer.

**Which measure is right.** On an Intel virtual machine, 0.4.0 failed the script's first form five times in five: the call took 1.2 to 1.4 s by the clock, where a `memcpy` took 0.5 to 0.6.
That form is the promise itself, so the promise was broken there. Today's form stands in for it on a busy machine. On a quiet AMD EPYC their yardsticks agree, and the fault does not show:

| 2 GiB on small pages | ms, in six runs |
|---|---|
| One `memcpy` | 121-133 |
| Slices of 256 MiB | 119-129 |
| Kedge's copy, into newly mapped pages | 118-139 |
| The same, a second time | 118-134 |
| Four pages at a time, by 256 bytes or by 64 | 231-238, 735-748 |
| One atomic write to each page | 8 |

The call differs from that `memcpy` in two ways. It is the first write to each page through this mapping, so the processor must mark a million pages dirty. And it uses Kedge's own loop.
A required call now dirties its pages, which removes the first difference for 4 ms a GiB, once for each buffer. `MADV_POPULATE_WRITE` would triple the time to map them.
The loop stays, since the only other that was tried is at least twice as slow here. No Intel machine was at hand, so **the gain is not measured**.

**Counting passes.** At a load near 100 the script failed with 613 ms against a copy of 489, or 1.25 copies. The call sleeps for 0.5 s, so two different loops had to agree within 100 ms.
No regression showed. Builds took turns with 1 GiB, at a load of 66 to 79:

| Build | Copies, in three runs |
|---|---|
| 0.4.0 | 0.95, 0.88, 0.85 |
| 8a9f1824 | 1.11, 1.35, 0.99 |
| After small regions were streamed and the core was split | 0.97, 0.78, 0.94 |

So a second run, with 1 GiB, now counts the pages that the call touches. It reads and clears their referenced bits after each 20 ms of the call's work, and allows 2,112 MiB.
Today's code goes over 2,048 MiB, and with one planted read of the state, 3,072. Load can only merge two counts, which lowers the sum. The bug itself still shows by its faults.
The count cannot see a slower loop, or a chunk that is copied twice in a row. For those the time on a core keeps a limit of two copies, which is wider than before.
Two things failed. Counting in the timed run tripled its time. And a count from a signal's handler missed the planted read, probably because the library blocks signals.
