# IDs fell after a clock that was years fast

Script: `test/e2e/backup/ids-fall-after-fast-clock.sh`. A model found it in release 0.7.0.

**How it showed.** One allocation's clock was years fast. A backup from before it was put back, and on other nodes the job's IDs fell. Its archive then kept the lost work as its newest.

**Cause.** [An epoch's number is the time of its claim](../epochs-and-the-clock.md), and nothing checked that clock. Once the backup is in place, neither it nor a new node has any word of the fast one.

**Fix.** A claim that would leap more than a day past the last first writes a file, and is refused if the store dates that file more than a day earlier. A bucket's server refuses a signature from such a host by itself. Capping each leap was weighed too, and fails: the lost epochs would lie at the cap, and the first claim on the backup would come there again.

**Cost.** Such a claim takes one more small write. A file server whose clock is over a day slow bars a start until it is set. A file system that dates a file by its writer's clock, as a local one does, offers no second clock. There, and for a lead of less than a day, the IDs after a backup still rest on the hosts' clocks. No fix exists for that: a backup and new nodes look the same whether or not a fast clock came after it.
