# ofstream-loses-rows

Script: `test/privileged/outputs/ofstream-loses-rows.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** An unflushed `ofstream` loses 10 rows of 20, with no error.

**Cause,** by the finder's reading. client/c/outputs/flush.c:162 refuses an unknown buffer only for `--output`, though it is detected for every output.

**Fix.** None has been tried yet, and the script is expected to fail.
