# The output of a rank that has gone is not always found

Script: `gone-rank-out-of-sight.sh`. A model found it while fixing `gone-rank-elsewhere.sh`.

**How it shows.** Each rank has its own directory. A job resumes on fewer ranks, and a remaining rank's directory has been renamed. The file of a rank that has gone keeps its later rows.

**Cause.** The guardian [finds that file by way of its own output](../outputs-last-gaps.md#ranks-with-their-own-directories). With no output, or a renamed directory, it cannot tell the job from a copy of it.

**Why it stayed open.** The saved path may lead to another job's files. To refuse whenever it leads to a file would stop copies whose ranks all remain. It would take the leader to say which outputs no rank has named.

**Closed.** A file is cut where it is [proven to be the job's](../outputs-by-rule.md#whose-file-it-is), and otherwise the restore fails: `gone-rank-of-a-copy.sh`. A copy also cut the original's files if their names were absolute: `gone-rank-absolute-name.sh`.
