# The nodes that outlive `kedge run` and most of their job are never drained

Script: `test/privileged/launch/lost-launcher-with-most-nodes.sh`. A model found it by reading, and another wrote the script.

**How it showed.** A diskless job on `--hosts` lost its larger rack, and `kedge run` with it. The manual said that `kedge halt` or the job's own command would have the rest drained. The halt was refused, and the command waited for ten minutes and exited with 10. Only `kedge recover` helped.

**Cause.** The leader's agent was to start the recovery once the status showed a halt. But a leader with too few nodes carries out no command, so it never showed one. No test had lost both at once.

**Fix.** The leader itself takes a user's halt for the word to go on without the others, if no agent hears from `kedge run` and that has missed its questions.

**Cost.** None.
