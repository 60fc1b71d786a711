# An open output was written over after a roll forward

Script: `open-output-overwrites-put-back.sh`. A model that tested [the fix for open outputs](open-output-gets-hole.md) found it.

**How it showed.** The program had its output open at the end through a restore that put three steps back. Its next step replaced the first of them.

**Cause.** A descriptor was moved only if it stood past the new end.

**Fix.** One that stood at the old end is moved too.

**Test.** The script.

**Cost.** A restore looks up each output's length once more.
