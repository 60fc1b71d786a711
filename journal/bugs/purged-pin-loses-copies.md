# Among 300 pins, a purged one lost its last copies

Script: `test/privileged/copies/purged-pin-loses-copies.sh`. A model found it in 0.5.0, on the real programs.

**How it showed.** The newest pin's files were purged while two nodes held it. Two saves later they dropped it, long before the patrol came round.

**Cause and fix.** They are those of [purge-then-release](purge-then-release.md).
