# A slow last save misses the deadline

Script: `test/privileged/deadline/slow-save-misses-deadline.sh`, which is expected to fail. A model found it.

**How it shows.** If a save takes much longer than the margin before a deadline, `kedge run` ends after it, where a scheduler would have killed it with its last checkpoint unsaved. In a long allocation that takes saves of over 3 minutes.

**Cause.** The stop allows for the drains, one step and a fixed margin, and nothing for the last save, though Kedge has timed the saves.

**Fix.** None has been tried yet. This one is proposed. Allow 1.5 times the measured save for each open one and for the last.
