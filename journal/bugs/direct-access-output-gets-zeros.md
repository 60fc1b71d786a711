# direct-access-output-gets-zeros

Script: `test/privileged/outputs/direct-access-output-gets-zeros.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** A Fortran model adds record N at step N to `--output`. After one kill, ten records of zeros lie between 10 and 11. Status 0.

**Cause,** by the finder's reading. feed.c:18 takes a write at an offset for an append.

**Fix.** None has been tried yet, and the script is expected to fail.
