# A restore that lacked memory cost the newest checkpoint

Script: `failed-restore-deletes-newest`. A model that tested the core under load and faults found it. It is a regression from [making room for a restore](required-never-gets-room.md).

**How it showed.** Two of a large job's old nodes were started with too small a `--memory`. After two failed launches, the leader passed over the newest checkpoint, of which it had no record, and deleted their copies.

**Cause.** Any restore that failed for room counted as a shortage, though it lacks memory, which no deleted file frees.

**Fix.** It counts only if the node's state fits in its memory, and the node holds older copies that are only in memory. That is the test that a skip for memory already had.

Giving up nothing unknown before the run has restored was tried first. `diskless-restore-no-room` then failed, since such copies can be all that stands in a diskless restore's way.

**Test.** The script.

**Cost.** None.
