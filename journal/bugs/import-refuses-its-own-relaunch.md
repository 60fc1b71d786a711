# A relaunched import is refused because of its own checkpoint

Script: `test/e2e/files/import-refuses-its-own-relaunch.sh`. A model found it.

**How it shows.** `kedge run -- kedge import` loses a node during its drain. The relaunched import is refused, since the store has a checkpoint. That counts as a crash, healthy nodes are evicted, and the status is 70 or 75, though the import becomes durable.

**Cause.** The import refuses any store with a checkpoint, and `kedge run` tries a refused launch again.

**Fix.** Under `kedge run`, an import's run bears a hash of that command's name and of its own arguments. It may replace a newest checkpoint that bears the same. So a relaunch commits again, and any other import is refused as before.

The first attempt waited for the drain, compared the stored bytes with the files, and then did nothing. That took a hundred lines, and the job still ended with 70, since a launch that neither restores nor saves shows no end.

**Test.** The script, which failed before the fix.

**Cost.** The store gets the import twice. The list of checkpoints has a `run_id`. An import that is rightly refused still counts as a crash, as any program's failure does.
