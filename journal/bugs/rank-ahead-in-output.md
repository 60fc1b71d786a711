# The output of a rank that was a step ahead was cut a step too late

Scripts: `rank-ahead-in-output.sh`, `rank-ahead-in-sole-output.sh`, `holder-ahead-in-output.sh`, `holder-announces-set.sh`, `last-rank-logs.sh`, `short-launches-never-save.sh`, and `reopener-always-ahead.sh`, which is open.
A model that reviewed the launcher's fixes found it, when `ssh-ranks-write-on.sh` failed once on a busy machine. 0.3.0 has it too.

**How it showed.** After a restore of set 15, one rank's log had step 16 twice, and the job ended with status 0.

**Cause.** An output could grow until the last rank of its node had begun the set, because a late rank writes that step's output first. A rank that
has finished its own file, and logs the next step meanwhile, makes the same events. The kernel does not say who wrote.

**Fix.** Growth during a set now needs one of three facts.

| Fact | The output may grow until |
|---|---|
| Every rank has an output, and the names differ only in the rank | that rank begins the set |
| `/proc` shows one rank with the output open, by the launcher's variables | that rank begins the set, or as in the next row if that is later |
| Neither, but no rank can be ahead before it has written its whole part | the first rank has done so |

Otherwise the set is not saved. There is one exception, for [a rank that always logs just after the others have written small files](numbered-outputs-end-job.md).
If the output stood still once the node's last rank had begun, the third such set in a row is saved, and so is the program's last. The limit of 250 ms on a rank's
lateness remains, but it only refuses sets.

**Tests.** The scripts, and `TestAnOutputMayGrowOnlyUntilItsWriterCouldBeAhead`.

**Cost.** A job whose late rank reopens its output loses its first two sets, and up to two in a row later on. Records gain `assumed`.

**A wrong turn.** At first the exception held only if the late rank was the node's lowest. A model that tested the fix showed, in `last-rank-logs.sh`, that this ended
a job of 0.3.0 whose last rank does the logging. The count of three also began anew in each launch, so a job of short launches never saved. Records now carry it, and a launch
that follows one which saved none of its sets does not wait for it.

`TestWatchedRanksDoNotOutliveAStalledSrun` then lost a set on a busy machine, and did so every time once rank 0 was delayed by 60 ms. Its nodes share a kernel, so each hears of all ranks' files, but
sees only its own processes. The holder had counted only if every file's rank was among those, and every node had to know it. Now each of the node's ranks must have a file, and one node's word is enough.

**Still open.** The exception is wrong if the rank that reopens the output is always ahead. `reopener-always-ahead.sh` makes the same calls in the same order as
`numbered-outputs-end-job.sh`, from one process, and the two need different lengths. So no rule can save the sets of both, and only ending the common kind of job would protect the rare one.

| Way to name the writer | Why not |
|---|---|
| fanotify | Without privileges it gives no other process's ID. |
| A lease on the output, whose breaker `/proc/locks` names | It holds the program up, fails opens with `O_NONBLOCK`, and needs a local file system. |
| The write counters in `/proc/PID/io` | Every rank's move when it prints, or sends over TCP. |
| Keep both lengths, and compare what the resumed program writes with the disputed bytes | A time or a header in the output defeats it. |

Two checks after the restore were also weighed, and not built. A resumed program that appends before its first set may be ahead, or may write a header. One that writes the disputed bytes again
may have repeated a step, or may log the step that it starts from, as LAMMPS does. Each would refuse programs that follow the manual.

Closed by [the one rule](../one-rule-for-watched-sets.md) (`reopener-always-ahead`): an output is cut before its first record with a later label, and a bare `--output` is refused.
