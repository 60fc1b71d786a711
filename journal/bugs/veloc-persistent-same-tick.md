# veloc-persistent-same-tick

Script: `libraries/veloc-persistent-same-tick`. A model that tested the clients and connectors found it. **It is open**, and no fix has been tried. These are the finder's notes.

- Class: wrong. Rank: 2 (a rank's crash, and then a restart from `persistent` with an empty store).
- Promise: P3a, D5.
- For users: a VeloC restart from the persistent directory can give some ranks the next version's file, so the ranks start at different steps with no error.
- How it showed: async mode, one original path for all versions, and rank 1 killed while writing version 4. With a new store, both ranks restarted "version 2", and rank 0 read step 3. About one try in three on tmpfs; the script makes up to twelve. A file system that keeps whole seconds should make it the usual case (not tried).
- Cause: a link counts as whole unless its file is strictly newer (client/veloc/persistent.c:122, :144). But end_checkpoint links version N (veloc.c:269) in the same call that copies version N+1, so the two times can be equal, and the file keeps that time when it later replaces the original. Older links to that path are never removed.
- Fix: before replacing an original, remove this rank's links that lead to it. Or record the file's inode, size and time for each link, as group 1 of CAUSES-edges.md plans.
