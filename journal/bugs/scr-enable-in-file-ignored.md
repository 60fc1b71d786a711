# `SCR_ENABLE=0` in a file was ignored

Script: `test/privileged/scr/scr-enable-in-file-ignored.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** `SCR_ENABLE=0` in `.scrconf` is neither obeyed nor named, so a trial pushes out the campaign's checkpoints.

**Cause,** by the finder's reading. It is read, and so marked as used, before the file is loaded (client/scr/scr.c:91).

**Fix.** It is read again once the file is loaded, as the real library does.
