# A slot that was only read was taken to be written

Script: `slot-opened-to-read`. A model that tested the clients and `kedge run` found it. 0.3.0 has it too.

**How it showed.** The program read both slots through descriptors that could write, as Fortran's do. A slot was saved with the next step in the output, which then had that step twice.

**Cause.** The kernel reports each such close as a write, and that began the slot's span anew.

**Fix.** A close is no write if the file is as it was after its last one. That state counts only once no event is waiting and nobody has the file open, or a watcher that lags would miss real writes.

**Test.** The script.

**A wrong turn.** At first such a close was ignored altogether, so a launch that began by looking at both slots had its first set dated from that look. A model that tested the fix showed that in
`both-slots-read-at-start`. A rank that reads another slot has now left the one that it was in.

**Cost.** A job with slots and outputs has each file looked at when it is closed. On a file system whose times are whole seconds, such a close still counts as a write.

Removed with the inference that [the one rule](../one-rule-for-watched-sets.md) replaced: `both-slots-read-at-start`, `slot-opened-to-read`.
