# An SCR program that opens its own files read damage

Script: `test/privileged/scr/scr-own-reader-gets-damage.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** A program with no restart calls reads a damaged byte at its own path with no word, and saves on from it, though Kedge has the right file.

**Cause,** by the finder's reading. `SCR_Init` compares bytes only if a stamp differs (client/scr/restart.c:283).

**Fix.** `SCR_Init` now compares the bytes for such a program too, which costs one read of its files.
