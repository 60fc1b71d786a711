# scr-checkpoint-replaces-history

Script: `test/privileged/scr/scr-checkpoint-replaces-history.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** A dataset that is both checkpoint and output appends to a routed history file. Each one replaces the file with its own row, even with `SCR_CACHE_BYPASS=1`. Four rows of five are gone, with status 0. SCR's manual frowns on reusing a file, but its default bypass allows it, and so do Kedge's plain outputs.

**Cause,** by the finder's reading. Every checkpoint is staged in an empty file (client/scr/scr.c:154) and renamed over the old (client/scr/place.c:55).

**Fix.** None has been tried yet, and the script is expected to fail.
