# Ranks that came late cost their row its protection

A model found this before the release. The leader timed a row's copies from the first rank's call. So when one row's ranks reached a checkpoint 12 s after the other's, it took the links for slow, and gave that row up for 10 minutes. It now times them from when the last bundle is sealed. A copy that has reached another row also counts as sent before any disk has it, or slow disks would have done the same.

Test: `test/e2e/save/late-ranks-cost-their-row.sh`.
