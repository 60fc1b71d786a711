# The output of a rank that was a step ahead was cut a step too late

Scripts: `test/bugs/review/rank-ahead-in-output.sh`, and `rank-ahead-in-sole-output.sh`, which is open. A model that reviewed the launcher's fixes found it,
when `test/bugs/launcher/ssh-ranks-write-on.sh` failed once on a busy machine. 0.3.0 has it too.

**How it showed.** After a restore of set 15, one rank's log had step 16 twice, and the job ended with status 0.

**Cause.** An output may grow until the last rank of its node has begun the set, because a late rank writes that step's output first. A rank that
has finished its own file, and logs the next step meanwhile, makes the same events. The kernel does not say who wrote.

**Fix.** Where outputs' names differ only in the ranks' numbers, each may grow only until its own rank has begun the set. Otherwise that set is not saved.

**Test.** The first script.

**Cost.** Ranks that drift apart lose such sets, as the manual says.

**Still open.** An output with no rank in its name has no known writer. Refusing all growth after the first rank has closed its file would be safe, but would end
jobs with small restart files whose logging rank is always a little late. A rule from the writes' times would be one more guess. Neither was built.
