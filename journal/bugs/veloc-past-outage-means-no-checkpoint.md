# After an outage that is over, VeloC says that there is no version

Script: `test/e2e/veloc/veloc-past-outage-means-no-checkpoint.sh`. A model found it, as a tester.

**How it shows.** The store is away during a model's set-up, and is back before `VELOC_Restart_test`. That fails, which is VeloC's only word for "no checkpoint", so the model begins again at step 0.

**Cause.** `VELOC_Init` starts a read-ahead, and the next probe returns its failure, however old.

**Fix.** Both libraries probe once more after a checkpoint was out of reach. `VELOC_Restart_test` goes on probing, in a run that has yet to take a checkpoint, since it has no way to report an error. SCR's calls have one.

**Cost.** In an outage that lasts, a call fails after twice `--restore-wait`, and that one waits for the outage's end.
