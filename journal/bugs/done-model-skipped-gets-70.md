# A script that skips its finished model gets 70 for ever, once kedge run was killed after the model's end

A model found it. The class is WRONG, and the trigger is an ordinary fault. It is a regression from 7ec89426: 0.5.0 exits with 0.

`kedge run` exits with 0 if the job finished (R1), and the journal says that a script may skip a model whose last run came to its own end. Here the model finished, closed Kedge and was durable, and `kedge run` was killed during the script's post-processing, as by its node's death. The same command then completes the job, but exits with 70 each time: "it never opened Kedge, and its last run had not come to its end", which is untrue. After SIGTERM at the same moment, it exits with 0.

Only `lastPost` in internal/launch/poster.go sets `closed`, so the notice of a running job never has it, and `run` in internal/launch/runner.go takes such a notice for an unfinished job.

**Fix.** The notice of a running job is written again when its run ends by itself, and when another resumes it.

**Test.** `test/privileged/launch/done-model-skipped-gets-70.sh`.

**Cost.** Two more small writes for each run.
