# Another process's read counted as an SCR restart

Script: `test/privileged/scr/scr-checksum-counts-as-restart.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** A program with no restart calls starts over while `cksum` reads its files on the node. It ends with 0, and step 100 is in no checkpoint, pin or file.

**Cause,** by the finder's reading. client/scr/opened.c:74, `judge`: any process's read gives READ.

**Fix.** The watching rank must [have read a file itself](../reads-prove-nothing.md), or the checkpoint is pinned.
