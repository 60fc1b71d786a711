# A packed record that 0.5.0 had saved no longer loaded

Script: `test/upgrade/python/python-old-packed-record-refused.sh`.

A model found it, on the real programs at 02dcd426. Its class is PROMISE, and its trigger is plain use. It is a regression of 02dcd426; release 0.5.0 loads these values exactly.

**Promise.** Later releases open earlier ones' files, and old Python checkpoints load.

**What the user sees.** After the upgrade, the unchanged program fails with `region "clock" of rank 0 has type=(|V12), but was saved with type=(<u12)`, so the job cannot resume.

**Cause.** `name_of_buffer` in client/python/kedge/_types.py now names every packed structure or union `V<size>`. Release 0.5.0 lost bytes only in one dimension. It saved a single record, or a grid of them, whole as `u<size>`, and the load does not accept that name.

**Fix.** The fix to [arrays of such records](python-packed-records-one-byte.md) had renamed their type. They now keep the name that a lone record always had.

**Test.** The script, which failed before the fix.

**Cost.** None.
