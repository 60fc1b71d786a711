# The status counts a healthy VeloC job's computation as work redone

Script: `test/privileged/veloc/veloc-two-names-count-as-redone.sh`.

A model found it. The class is PROMISE, and the trigger is plain use, with no fault. Kedge promises that `kedge status` gives the runtime lost by its cause.

A program saves "ocean" and "ice" after each second of work. It never fails or restarts, yet the status says that most of its runtime was lost, as "work redone". A run of eight steps showed 88% lost, where one name showed 4%. `kedge run` also logs "resumed from checkpoint" at each call.

The cause is that `fetch_others` (client/veloc/saved.c) makes a full `kedge_restore` at each change of name, only to carry the other names along. The leader takes each one for the job's going back to that checkpoint.

**Fix.** The library now calls `kedge_reread`, and the ranks say so in their round's report. The timekeeper books nothing for such a round. A run's first read still counts as a resume, since the work of the launch before it is lost. Judging by whether a run restores its own newest checkpoint would be wrong: a program that goes back after a blow-up does that too, and does redo the work. The fix costs nothing.

Each such read is still a restore in the events and their count, and `kedge run` still logs it as "resumed from checkpoint".
