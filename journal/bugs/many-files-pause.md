# many-files-pause

Script: `libraries/many-files-pause`. A model that tested the clients and connectors found it. **It is open**, and no fix has been tried. These are the finder's notes.

- Class: promise. Rank: 3. (A lead of BUGS.md.) A job like this never saves by a plain call.
- Promise: P6, C19, P7a.
- For users: with 65,536 small files in directories, each plain checkpoint call pauses for over 2 s, is skipped, and blames a healthy agent.
- How it showed: three calls in a row used 2.2 to 2.4 s of the caller's own CPU time for 64 KiB of data, and returned "the agent did not answer in time". The bound is one copy plus 0.5 s. The verdict depends on the CPU's speed.
- Cause: the deadline is set (client/c/checkpoint.c:166) before kdg_list_files walks the tree (files.c:166), so no time is left to ask for a buffer. The skipped call then deletes the tree itself (checkpoint.c:200, files.c:45).
- Fix: leave a skipped call's folders to the agent's sweep by closing their locks. Start max_stall after the listing, and either let the agent list the files or put a cost for each file in promise 6.
