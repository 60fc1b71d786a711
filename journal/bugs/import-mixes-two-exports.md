# An import mixed the ranks of two exports

Script: `import-mixes-two-exports`. A model that tested the operator's tools found it.

**How it showed.** A new export was copied over an old one, and the copy stopped between two ranks. The import succeeded, and the job resumed with its ranks at different steps.

**Cause.** Each rank's `contents.json` vouched for its own directory, and nothing tied it to `checkpoint.json`.

**Fix.** It also has the checkpoint's ID, step and time, and its own rank. The time tells apart two stores, whose IDs begin alike. Hashes of all ranks in `checkpoint.json` would have
refused an export that was made in parts with `--rank`.

**Test.** The script, which failed before the fix.

**Cost.** None in time. No release had written `contents.json`. An export by 0.3.0 or earlier lists nothing, so such a mix of two of those still cannot be seen.
`TestImportThenExportWithNoCluster` compares two exports of the same bytes from different stores, and now leaves out `contents.json`, as it did `checkpoint.json`. It still compares every file that they list.
