# Diskless donors are released before a pin is read back

Script: `test/privileged/copies/diskless-donors-released-unread.sh`. A model suspected it by reading, and another showed it on the real programs.

**How it showed.** One byte of a durable pin had rotted, and the job moved with `--take-over`. The old nodes left with the only good copies, and `kedge verify` found the pin lost. If a repair brings a copy to the new nodes first, the bug does not show.

**Cause and fix.** They are those of [diskless-pin-not-read-back](diskless-pin-not-read-back.md).
