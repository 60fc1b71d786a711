# agent-stop-sigbus

Script: `agent-stop-sigbus`. A model that tested the client libraries found it.

**How it showed.** SIGTERM to an agent killed, with SIGBUS, a rank that was inside `kedge_checkpoint` or `kedge_restore`.

**Cause.** A stopping agent gives up its pins without waiting for the ranks. The pool then took the buffers for idle, and cut them to nothing
under the ranks' mappings.

**Fix.** The pool knows the agent's life. Once that has ended, it closes buffers without truncating them, and hands out none, since a take
may shrink one. Changing only `Pool.Close` would have left the same race with the memory watch and with a call that is being admitted.

**Tests.** The script, which races, and `TestNoBufferShrinksOnceTheAgentIsStopping`, which does not.

**Cost.** After a clean stop, as after a kill, a buffer's memory is free only once its rank has unmapped it.
