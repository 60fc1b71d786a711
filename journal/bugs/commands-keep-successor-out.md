# Repeated commands kept a successor from taking the job

Script: `test/privileged/stalls/commands-keep-successor-out.sh`. A model saw it as a tester, and another repeated it.

**How it showed.** The old allocation had ended, and `kedge pin` ran twice a second. Agents with `--take-over` had not started after 60 s and 120 commands.

**Cause.** Each command claims an epoch, which restarted their wait. [The same fault](pins-block-taking-back.md) had been mended for donors alone.

**Fix.** A vacant claim that follows another of the same allocation restarts no agent's wait.

**Test.** The script, which failed before the fix.

**Cost.** A command that races those agents is fenced, as at any start of agents.
