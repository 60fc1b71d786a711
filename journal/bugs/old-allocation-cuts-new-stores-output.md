# old-allocation-cuts-new-stores-output

Script: `test/privileged/outputs/old-allocation-cuts-new-stores-output.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** The same, if the successor has a new store. See [old-allocation-cuts-copied-output](old-allocation-cuts-copied-output.md).

**Cause,** by the finder's reading. takeover.c:102.

**Fix.** None has been tried yet, and the script is expected to fail.
