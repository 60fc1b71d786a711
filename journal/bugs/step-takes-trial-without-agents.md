# `kedge rollback --step` took an abandoned checkpoint

Script: `test/privileged/store/step-takes-trial-without-agents.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use (an allocation ends ahead of the store).

**How it showed.** `kedge rollback --step 20` with no agents takes the abandoned run's step 20, with status 0 and no word. The job resumes from the state that was given up, though its own step 20 is on the nodes.

**Cause,** by the finder's reading. control/catalog/commands.go:119 falls back to an abandoned checkpoint.

**Fix.** A step names an abandoned checkpoint only if the job is known not to have reached that step again. That takes a leader which has heard from all nodes, or an open fork. Otherwise the error gives the ID. The first try was "never". Seven scripts then failed, since undoing a rollback by its step is plain use, and is not ambiguous.

**Test.** The script, which fails on 0.5.0.

**Cost.** With no agents, going forward again takes the ID.

**Elsewhere.** `reader.OpenStep` had the same fallback, and has lost it.
