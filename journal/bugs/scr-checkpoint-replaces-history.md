# A checkpoint that is an output too replaced its history

Script: `test/privileged/scr/scr-checkpoint-replaces-history.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** A dataset that is both checkpoint and output appends to a routed history file. Each one replaces the file with its own row, even with `SCR_CACHE_BYPASS=1`. Four rows of five are gone, with status 0. SCR's manual frowns on reusing a file, but its default bypass allows it, and so do Kedge's plain outputs.

**Cause,** by the finder's reading. Every checkpoint is staged in an empty file (client/scr/scr.c:154) and renamed over the old (client/scr/place.c:55).

**Fix.** Unless `SCR_CACHE_BYPASS` is 0, such a dataset's staged file begins as a copy of the one at its own path. That costs a copy of each file whose name is used again. A plain checkpoint still begins empty. A routed directory [came later](scr-history-in-directory-lost.md).
