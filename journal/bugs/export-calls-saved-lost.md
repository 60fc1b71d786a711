# `kedge export` called a checkpoint lost that the nodes were writing again

Script: `test/privileged/store/export-calls-saved-lost.sh`.

A model found it. The class is WRONG, and the trigger is an ordinary fault: a purge takes files that the nodes still have. It also shows just after `kedge recover --from`.

If a cluster runs, an export first drains a checkpoint that is only saved, and the status 7 means lost (`kedge export --help`).

`kedge list` calls the pin saved. The export exits with 7 at once, says that a file is gone, and advises a pin. The checkpoint is durable again some seconds later.

`OpenDurable` in internal/ops/archive/durable.go:25 returns as soon as the store's log names the ID, and does not ask the leader. `choose` in reader/reader.go opens a damaged checkpoint by its ID.

**Fix.** If agents listen and the checkpoint is not whole in the store, the export first has them verify it, which waits for the mend.

**Test.** The script, which fails on 0.5.0.

**Cost.** One look at the checkpoint before each export from a running job.

**Elsewhere.** `kedge show` and the readers need only the store, and still report the missing file.
