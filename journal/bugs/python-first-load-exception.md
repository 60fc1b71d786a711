# python-first-load-exception

Script: `test/privileged/bindings/python-first-load-exception.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** On a first run, an exception in one rank's `load` block does not fail it on the others.

**Cause.** The leader gives a verdict only on a round that has chosen a checkpoint. C and Fortran run no routine without one, but Python runs its block.

**Fix.** With no checkpoint, the ranks count their failures over a duplicate of the client's communicator. A rank that fails only starts the sum, and raises at once.
If it waited, a rank in one of the block's own collective calls would hang it before it could print its exception.

**Not chosen.** A verdict from the leader would also serve clients with no communicator. But a first run would then fail if an agent restarted during the block, and `kedge run` would count a restore as failed where there was none.

**Cost.** A first load now waits for all ranks at both of its ends. Clients with no communicator are as before, which the manual says.
