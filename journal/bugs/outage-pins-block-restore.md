# After many pins in one outage, a restore got no answer

Script: `test/e2e/pins/outage-pins-block-restore.sh`. A model found it, as a tester. It takes over 128 pins in one outage, and a slow drain.

**How it showed.** The leader wrote about 100 entries of the store log a second, the restore hung, and the status was OK.

**Cause.** The records of an outage carry the notices that the store log lacks. The log kept only 128 closed ones, and the leader took the others in again from the undrained records. A restore waits until the log has all notices, which it then never had.

**Fix.** The log forgets no notice that an undrained record carries, and none before a new epoch has gathered the records. Gaps and pins had the same mistake beyond 1,024, and go by the same rule.

**Cost.** The log's entries stay longer until those records are drained.

**Tests.** The script and `TestNoNoticeIsForgottenWhileAnUndrainedRecordCarriesIt`, which both failed before the fix.

**The script on a slow disk.** It pinned its first checkpoint, only to wait for an entry of the store log. With 150 ms added to each fsync, the 140 pins took longer than `--attempt-deadline`. The leader then rightly gave up the first checkpoint's drain and collected it, so the pin failed. The script now saves one more step and pins that, and passes with that delay.
