# SCR's shared files were not protected

Script: `test/privileged/scr/scr-shared-file-unprotected.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use (the pin); ordinary fault (the byte).

**How it showed.** With a shared restart file, an accepted and durable pin is destroyed by the next checkpoint, and a flipped byte comes back with no error.

**Cause,** by the finder's reading. client/scr/gather.c:130.

**Fix.** The ranks [hold equal shares](../holding-every-scr-file.md) of what they wrote together. `test/e2e/scr/scr-shared-file-is-spread.sh` checks the shares, and damages a large file in several ways.
