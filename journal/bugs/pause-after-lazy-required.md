# A plain call paid for the pages of a required one

Script: known/pause-after-lazy-required. A model that reproduced the known bugs wrote it.

**How it showed.** After a deferred and required call into a new buffer, the next plain call took longer than promise 6 allows.

**Cause.** It had to finish the earlier snapshot, and mapped that buffer's pages with the earlier call's unlimited patience.

**Fix.** A required call maps its whole buffer itself. Giving the earlier snapshot the later call's patience was rejected, since that would skip a required checkpoint.

**Test.** The script. **Cost.** A required and deferred call into a new buffer pauses for longer.
