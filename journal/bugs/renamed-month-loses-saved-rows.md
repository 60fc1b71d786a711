# A watched model that renames each month's output lost saved rows

Script: `test/e2e/watch/renamed-month-loses-saved-rows.sh`, which failed before the fix. A model found it, as a tester.

The model is killed just after it has renamed its output. The restore began that anew, and the model renamed the short file over the whole one, with status 0.

[Another account](packed-month-loses-saved-rows.md) has the cause, the fix and its cost.
