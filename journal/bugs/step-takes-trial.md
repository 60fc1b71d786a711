# A step named the abandoned trial once the job's own manifests were purged

Script: `test/privileged/store/step-takes-trial.sh`. A model found it in 0.5.0.

**How it showed.** With both manifests of the job's own step 20 gone, `kedge rollback --step 20` and the reader took the step 20 that had been abandoned.

**Cause.** Both fell back to an abandoned checkpoint if they saw no other of that step. One with no manifest has no known step.

**Fix.** A step names an abandoned checkpoint only if the job is known not to have reached that step again. That takes a leader which has heard from all nodes, or an open fork. Otherwise the error gives the ID. The reader cannot know, so it never takes one by its step.

**Test.** The script, which fails on 0.5.0.

**Cost.** Reading such a checkpoint takes its ID.

**Elsewhere.** See `step-takes-trial-without-agents`.
