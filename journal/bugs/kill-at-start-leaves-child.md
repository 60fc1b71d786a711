# A process with no environment outlives a `kedge run` that is killed as it starts the launch

Script: `test/privileged/launch/kill-at-start-leaves-child.sh`. A model found it, since `TestNoProcessOutlivesItsLaunch` failed in one CI run.

**How it shows.** The launch's script starts a child under `env -i`, and `kedge run` is killed within a few milliseconds. The child lives on. The test's log does not prove that this was its case, but reading showed no other, and the script shows it every time.

**Cause.** `Job.Add` brands the script, and tells the sweeper of its group, only once it has started. Until then, only the environment marks its children.

**Fix.** `kedge run` bears the brand itself while it starts a launch, so each process has it from its birth. An agent must not inherit it, so its start waits for the same lock.

These were weighed, and not built:

- A placeholder could found the group beforehand. The script would then not lead its group, which breaks `kill -- -$$`.
- A shell could hold the script back. Dash drops exported functions, and a program that cannot start would give another error.
- Without the signal at its parent's death, the script would live until the sweeper finds it. It would then survive a kill of both.

**Test.** The script, which failed before the fix.

**Cost.** An agent's restart may wait for a launch's start. A guard's srun that starts in that moment is swept with a failed launch, and is then replaced.
