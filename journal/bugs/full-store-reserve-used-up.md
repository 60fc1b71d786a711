# Allocations used up a full store's reserve

Script: `full-store-reserve-used-up`. A model that followed up other testers' leads found it.

**How it showed.** On a full store, each allocation cost one of the sixteen reserve files. After the last, nothing could restore, and the `kedge unpin`
that the error advised failed in the same way.

**Cause.** Claims are the fence between epochs, so they are never deleted, and any write could draw on the whole reserve.

**Fix.** Agents claim an epoch only while the reserve has six files, or they can write that many. Commands may use the rest.

The first attempt only kept an agent's claim from using the last four files. It changed nothing: the claim fitted into the room that compaction had freed, and the epoch's later entries took the file.

**Test.** The script.

**Cost.** On a store that stays full, agents stop starting after about ten allocations and not sixteen. The way on that their error names now works.
