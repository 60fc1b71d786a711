# A step that was logged after its set was cut from the output

Script: `watch-logs-after-its-set.sh`. A model that tested the clients and `kedge run` found it. 0.3.0 has it too.

**How it shows.** The program writes the set of step 10, and then logs step 10. After a crash it goes on with step 11, and the job ends with 0 and no line for step 10.
The line is kept in the output's `.cut-N` file.

**Cause.** An output is cut to its length at the set.

**It is open.** A program that logs step 11 after the set 10 makes the same calls, and needs that cut. The manual now says in which order a program must write.

**No rule is right for both.** `watch-logs-before-its-set.sh` follows the manual. It logs the particles that it loses, and its runs are not reproducible. Under `strace`, the two
programs open the same files and write the same bytes in the same order, before the crash and after it. One needs the line `10` kept, and the other needs it cut. So even a check after the relaunch
cannot tell them apart, and a refusal would stop both.

**An attempt.** A build that kept the first line after each set passed the script. It gave a wrong output with status 0 for the script's control, and for that twin. It was never landed.

| Not built | Why |
|---|---|
| Look for the label in the next line | Outputs may be binary, or count time, and their other numbers match by chance. |
| Compare what the resumed program appends with what was cut | A header or a time of day defeats it, and the job has gone on by then. |

Closed by [the one rule](../one-rule-for-watched-sets.md) (`watch-logs-after-its-set`): an output is cut before its first record with a later label, and a bare `--output` is refused.
