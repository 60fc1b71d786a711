# cow-never-again

Script: `libraries/cow-never-again`. A model that tested the clients and connectors found it. **It is open**, and no fix has been tried. These are the finder's notes.

- Class: promise. Rank: 3.
- Promise: C18.
- For users: with KEDGE_SNAPSHOT=cow, one region freed during a snapshot makes every later checkpoint of the run fail, where the manual promises one skip.
- How it showed: step 2 was skipped as documented. Steps 3 to 5, all required, gave KEDGE_EUNSAFE with step 2's reason, though the region had been protected again.
- Cause: kdg_void closes the userfaultfd for good (client/c/snapshot.c:49); only kdg_forgo opens another. kdg_plan then refuses (plan.c:96).
- Fix: open a new userfaultfd at the next call if cow is forced, or fall back to a copy and say why.
