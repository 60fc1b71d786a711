# step-takes-trial-without-agents

Script: `test/privileged/store/step-takes-trial-without-agents.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use (an allocation ends ahead of the store).

**How it showed.** `kedge rollback --step 20` with no agents takes the abandoned run's step 20, with status 0 and no word. The job resumes from the state that was given up, though its own step 20 is on the nodes.

**Cause,** by the finder's reading. control/catalog/commands.go:119 falls back to an abandoned checkpoint.

**Fix.** None has been tried yet, and the script is expected to fail.
