# A rotated output stopped a watched job after one kill

Script: `test/e2e/watch/rotated-output-stops-relaunch.sh`, which failed before the fix. A model found it, as a tester.

The model renames its output, begins a new one, and is killed. The restore was refused, since the new file lacked the saved rows, and the job ended with 70.

[Another account](packed-month-loses-saved-rows.md) has the cause, the fix and its cost.
