# scr-start-rows-come-twice

Script: `test/privileged/outputs/scr-start-rows-come-twice.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** A header that is written between `SCR_Init` and the restart comes again in the middle of `--output`. Status 0.

**Cause,** by the finder's reading. client/scr/restart.c:81 restores in `SCR_Init`.

**Fix.** None has been tried yet, and the script is expected to fail.
