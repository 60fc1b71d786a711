# To read an inherited VeloC name again cuts the job's output

Script: `test/privileged/veloc/veloc-inherited-read-cuts-rows.sh`.

A model found it. The class is WRONG, and the trigger is plain use, though few jobs will do it. It is a regression: 0.5.0 passes.

A job that took over "mesh" reads it again between two saves. It ends with 0, and the file of `--output` lacks the rows since the save before.

The cause is that of veloc-first-round-doubles-rows: `restore_regions` uses `dropin_restore` for an inherited name, which 0.5.0 read from `persistent`.

**Fix.** An inherited name is [only reread](veloc-first-round-doubles-rows.md). That costs nothing.
