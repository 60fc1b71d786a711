# `kedge drain --wait` said that all was in the store when it was not

Scripts: `drain-wait-nodes-return`, `drain-wait-forgets-lone-pin` and `drain-wait-silent-on-missed-pin`. A model that tested the core found all three.

**How they showed.** The command exited with 0, so a job script would give up its nodes, in three cases:

- The newest checkpoint's nodes were away for longer than `--restore-wait`, and came back while an older one was drained.
- In one domain, the last checkpoint was a pin that waited for a full store for longer than `--attempt-deadline`.
- The last call was a pin, and was skipped after the job had closed. `kedge clean` was silent too.

**Cause.** The command decided what it was waiting for by what was convenient at each moment. A newest checkpoint that was whole again was taken for one that a running job had saved since.
A commit that goes through the store is neither saved nor skipped, so after the deadline it was in no list. A missed pin was only waited for until the store log had word of it.

**Fix.** Only a checkpoint that was committed after the command, by a job that is still running, need not be waited for. If another comes within reach, the command chooses again. It also waits for each commit that is on its way through the store.
After their work, `kedge drain --wait` and `kedge clean` name each missed pin that stands, and fail if the job has saved nothing since, as then no later call may have told it.
Failing for every missed pin was tried first, and broke the script of a job that had been told and had gone on (`missed-pins-forgotten`). That check is in the console and not in the leader, because a run that is stopping uses the same request, and must still be requeued.

**Test.** The three scripts. Each failed before the fix.

**Cost.** The command waits for a full store until its `--timeout`. If the job's last pin was missed, it fails until the job saves again or the pin is given up.
