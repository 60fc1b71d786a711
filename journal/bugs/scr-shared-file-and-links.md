# Two leads in how SCR files are routed and placed

A model that tested the clients and connectors suggested them.

**How it showed.** It did not show in a script; both came from reading the code.

**Cause.** A file that rank 0 routes and then shares with the others looked like rank 0's own, so from the second checkpoint it
got a path on that node. And a rename over a user's symbolic link destroyed the link.

**Fix.** Unless `SCR_CACHE_BYPASS=0`, a checkpoint in which some rank routes nothing goes to its own paths, and is restarted from
there. A link is set aside with a message, for VeloC too.

**Tests.** `TestSCRSharesAFileThatOneRankRoutes`, `TestSCRKeepsWhatIsInItsWay` and `TestVeloCKeepsTheUsersLink`.

**Cost.** A program in which only some ranks write now writes to the file system, unless it sets `SCR_CACHE_BYPASS=0`.

If every rank routes a file of its own as well, see [scr-shared-file-beside-own.md](scr-shared-file-beside-own.md).
