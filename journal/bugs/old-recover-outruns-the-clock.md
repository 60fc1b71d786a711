# IDs fell after a backup, if release 0.6.0 had just recovered the store

Script: `test/upgrade/backup/old-recover-outruns-the-clock.sh`. A model found it on the real programs, before [timed epochs](../epochs-and-the-clock.md) were released.

**How it showed.** Release 0.6.0 ran `kedge recover`, and its job was started four times. An earlier backup was put back, and the job was upgraded. Checkpoint 538779131000001 then came after 538784000000001, though every clock was right. Without the `kedge recover`, the ID rose.

**Cause.** Both releases counted 10^9 IDs for each minute since 2026. But an epoch of 0.6.0 takes a whole minute's worth, so each start of its agents put it a minute further ahead of the clock.

**Fix.** The ticks begin a day earlier. To get ahead of that, 0.6.0 would have to be started 1,440 times more often than minutes pass. No release has stored a timed epoch, so nothing is converted.

**Test.** The script failed before the fix, and its control passed.
