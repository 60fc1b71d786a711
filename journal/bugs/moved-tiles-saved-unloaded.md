# moved-tiles-saved-unloaded

Script: `test/privileged/bindings/moved-tiles-saved-unloaded.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual: the program forgets a field.

**How it showed.** With tiles dealt anew on as many ranks, a run that loaded no cell of an array may save its own. The old checkpoint is pinned.

**Cause,** by the finder's reading. client/c/regions/filled.c:43 checks arrays only if the count differs.

**Fix.** None has been tried yet, and the script is expected to fail.
