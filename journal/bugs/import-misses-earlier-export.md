# `kedge import` accepted an export that had lost its `earlier-ID` directory

Script: `test/privileged/veloc/import-misses-earlier-export.sh`.

**Found by** a model, as a tester.

**Class.** It is WRONG. The trigger is an ordinary fault: a copy of an export is incomplete.

**Promise.** An import needs `--edited` for an export that has changed, and is refused if any other of its files is missing. docs/reference/data.md says that `checkpoint.json` is written last.

**How it shows.** A VeloC job ends in the middle of a round, so its export includes the last whole round. A copy that lacks that directory is imported with status 0. The restart in the new store then fails, since the version that the names share is not kept.

**Cause.** cmd/kedge/export.go calls `ExportEarlier` after `Export` has written `checkpoint.json`, which does not name the earlier exports. `ImportAll` in internal/ops/archive/rounds.go takes whichever it finds.

**Release 0.5.0.** It exports no earlier checkpoint at all, so the script fails in its set-up there.

**Suggested fix.** Write the earlier exports first, list their IDs in `checkpoint.json`, and require them at an import.

**Fix.** The earlier exports are written first, and `checkpoint.json` lists them. An import looks for each before it commits anything. Several processes import them one by one, so with `--force` they do not look.

**Test.** The script, which failed before the fix.

**Cost.** None.
