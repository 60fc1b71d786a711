# A cut copy of an old export gave a watched program a stump

Script: `old-watched-export-cut.sh`. A model that tested the operator's tools found it. 0.3.0 refused the launch.

**How it showed.** An export by 0.3.0 had lost most of its restart file. It was imported without `--edited`, and the program was started from 4,096 of 100,000 bytes.

**Cause.** Such an export lists no contents, and the import left its sizes to the launch. Since [an edited file may have another length](edited-watched-import-cut.md), the launch no longer checked them.

**Fix.** The import compares each file with the set's record.

**Test.** The script, which also imports the whole export.

**Cost.** None.

`old-sets-resume` and `old-slots-export` check that what 0.4.0 saved still resumes or exports under [the one rule](../one-rule-for-watched-sets.md).
