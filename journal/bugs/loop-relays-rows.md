# loop-relays-rows

Script: `test/privileged/outputs/loop-relays-rows.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** Lines that wait in a filter after `kedge run` are lost at a kill. Status 0.

**Cause,** by the finder's reading. relay.c:95.

**Fix.** None has been tried yet, and the script is expected to fail.
