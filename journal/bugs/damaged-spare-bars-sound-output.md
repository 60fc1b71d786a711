# damaged-spare-bars-sound-output

Script: `test/privileged/outputs/damaged-spare-bars-sound-output.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** One bad byte in the spare makes the job give up, and blame the sound output.

**Cause,** by the finder's reading. The same. See [put-back-output-still-refused](put-back-output-still-refused.md).

**Fix.** None has been tried yet, and the script is expected to fail.
