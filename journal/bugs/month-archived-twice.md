# A month that is packed again is archived twice

Script: `test/e2e/watch/month-archived-twice.sh`.

**Cause.** Kedge learns that a model [packs its month again](fixed-name-packed-after-its-last-set.md) by letting it pack an empty file, and then launches it with the month. That is harmless if each packing replaces the last. A model that appends to an archive, or takes the next free number, keeps all three. No row is lost.

**Fix.** It had been thought that such a model looks like one that packs over its last copy. That holds only for the first packing. In the launch that packs the empty file, one overwrites the month, and the other leaves it. So a restore that goes without a month lists the working directory's tree. If the launch then adds a file beside one that differs only in its numbers, and that still has exactly the month's bytes, the job ends with 70. The refusal names both files, and once they are deleted the next run is right.

| Another way | Why not |
|---|---|
| Ask before or after every such launch | Every model with a fixed name would wait for a person. |
| Launch with the month first | No month would be empty, but it would still come twice. |
| Refuse at any new file that is empty | A right job's logs, or an archive that was moved to tape, look the same. |
| Delete the two files | Kedge deletes no file that it did not write. |

**Test.** The script, which failed before the fix. It now also follows the advice, and checks the archive.

**Cost.** At such a restore the first node lists up to 100,000 names, and so does the launch that misses its month. Only plain and gzip files in that tree are seen. An archive that the model appends to is like any appended file that no `--output` names: a rehearsal with the right period shows it, and Kedge does not take it back.
