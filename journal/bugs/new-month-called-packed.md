# A new month was taken for one that had been packed

Script: `test/privileged/watch/new-month-called-packed.sh`. A model found it in 0.7.0, on the real programs, after an ordinary fault.

**How it showed.** With no fanotify and no birth times, each restore of a month's last set asked whether the next month had been packed and emptied.

**Cause.** Such a node doubted every file that had no record of the set.

**Fix.** inotify has told it that the file was [made after the set](later-month-left-in-place.md), so the checkpoint leaves it out.

**Cost.** None. If the node that makes the month writes no part of the set, such a site is still asked.
