# A VeloC rank read another's file as an edit

Script: `test/privileged/veloc/veloc-ranks-read-each-other.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** Two ranks route one original name. After a few runs, one reads the other's data as the user's edit.

**Cause,** by the finder's reading. client/veloc/persistent.c:324: the note is by path and token, not by rank, and the ranks' renames and notes race.

**Fix.** A path that another rank's link also leads to is never read as an edit. The links are listed only once a file differs.
