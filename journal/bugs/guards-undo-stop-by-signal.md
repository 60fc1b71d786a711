# The guards restarted a chain that its user had ended with a signal

Script: `test/privileged/slurm/guards-undo-stop-by-signal.sh`. A model found it.

**How it showed.** `scancel --batch --signal=INT` ended a chain, and `kedge run` was killed in the last drain. The guards requeued the job, which began a new chain.

**Cause.** They knew of no stop by a person but a halt.

**Fix.** They read the chain's state, and do not requeue an allocation that has ended its chain.

**What is left.** A job with `--requeue` and no chain records no such signal, so its guards would still requeue it.

**Cost.** The guards of a chain read its state each time that they look at the store.
