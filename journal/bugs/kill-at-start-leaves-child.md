# A process with no environment outlives a `kedge run` that is killed as it starts the launch

Script: `test/privileged/launch/kill-at-start-leaves-child.sh`. A model found it, since `TestNoProcessOutlivesItsLaunch` failed in one CI run.

**How it shows.** The launch's script starts a child under `env -i`, and `kedge run` is killed within a few milliseconds. The child lives on. The test's log does not prove that this was its case, but reading showed no other, and the script shows it every time.

**Cause.** `Job.Add` brands the script, and tells the sweeper of its group, only once it has started. Until then, only the environment marks its children.

**Fix.** None has been built, and the script is expected to fail. These were weighed:

- `kedge run` could bear the brand itself during the start. An agent that it starts at the same moment would inherit that, and be swept with its copies.
- A placeholder could found the group beforehand. The script would then not lead its group, which breaks `kill -- -$$`.
- A shell could hold the script back. Dash drops exported functions, and a program that cannot start would give another error.
- Without the signal at its parent's death, the script would live until the sweeper finds it. It would then survive a kill of both.

**The Go test** now waits for the brand before it kills, so that it tests a launch under way every time. The script has the moment before.
