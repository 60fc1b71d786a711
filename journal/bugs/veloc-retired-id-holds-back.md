# veloc-retired-id-holds-back

Script: `review/veloc-retired-id-holds-back`. A model that tested the third round of fixes to the libraries found it. **It is open**, and no fix has been tried. These are the finder's notes.

- Class: promise. Rank: 3.
- Promise: D5 (an empty store restarts from the newest version in `persistent`).
- For users: After a `VELOC_Init_single` job goes on with fewer processes, a restart from `persistent` goes back to the last version of the retired ids; remove their links first.
- In 0.3.0: no
- How it showed: Two processes took versions 1-2, then one took 3-5. With an empty store it restarted from 2, saying that 5, 4 and 3 are not whole. 0.3.0 restarted from 5 (in one of three runs; in at least one other its first run failed, as a late process saw the other's version 1). The journal gives this as a cost, but it has no .open test.
- Cause: client/veloc/persistent.c, `list_ids` (97f1b24), counts every id that ever had a file.
- Fix: None built. Ids need not be ranks, so the job's size would have to be noted with each version. Otherwise list it as a known issue.
