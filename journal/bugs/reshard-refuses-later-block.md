# reshard-refuses-later-block

Script: `test/privileged/bindings/reshard-refuses-later-block.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** After a full load on another count, and several saves, the ice reaches a rank that had none. Its save gives `KEDGE_EUNSAFE`, the job dies, and the advice is `KEDGE_REPLACE`.

**Cause,** by the finder's reading. The rank's list of unfilled arrays is never cleared: client/c/regions/filled.c:40.

**Fix.** None has been tried yet, and the script is expected to fail.
