# The drain rested while keepers stood by

Test: `TestTheDrainDoesNotRestWhileKeepersStandBy` in `internal/launch/supervisor`. A model found it in release 0.7.0.

**How it showed.** A job on full nodes rested its drain while keepers stood by for a signal. They were then lost, and the job went back by 6.4 drains, where the manual says about two.

**Cause.** The drain was woken only near a deadline that the store could no longer meet.

**Fix.** `kedge run` wakes it from the moment that keepers are submitted or stand by. The script that showed the bug then went back by 1.3 drains. It writes 35 GB in four minutes, so a test of the supervisor stands in for it.

**Cost.** While keepers stand by, the ranks of full nodes pay for a drain that never rests.
