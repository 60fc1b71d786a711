# A dead agent's buffer got its rank killed

Script: `test/privileged/stalls/dead-agents-buffer-kills-rank.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** An agent crashes and is restarted beside a living rank. When the model next takes its usual work space, the kernel kills it.

**Cause.** The helper sees the agent go, but leaves its buffers mapped until the next call (client/c/snapshot/helper.c:34). No agent can free those.

**Fix.** The helper unmaps all buffers once it has no agent, and neither a call nor a snapshot is open. To do so at the moment of the loss would take a buffer from a call that had just accepted it. A restore maps its buffer anew under the lock for each copy.

**Test.** The script, which failed before the fix.

**Cost.** None.
