# dead-agents-buffer-kills-rank

Script: `test/privileged/stalls/dead-agents-buffer-kills-rank.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** An agent crashes and is restarted beside a living rank. When the model next takes its usual work space, the kernel kills it.

**Cause,** by the finder's reading. The helper sees the agent go, but leaves its buffers mapped until the next call (client/c/snapshot/helper.c:34). No agent can free those.

**Fix.** None has been tried yet, and the script is expected to fail.
