# finished-month-hidden-from-launch

Script: `test/privileged/outputs/finished-month-hidden-from-launch.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** After one kill, a withdrawn month is hidden from the launch until that saves. The script's `cat month-?` lacks it. Status 0.

**Cause,** by the finder's reading. The roll drops it a checkpoint late (review_roll in output.c); outputs.go:115 returns it only after a save.

**Fix.** None has been tried yet, and the script is expected to fail.
