#!/bin/bash
# After the first step of a job, its owner closes the output to others with `chmod 600`.
# Wrong: Kedge goes on copying each later row into a spare of mode 644, and leaves that beside the output for every user to read.
# Right (promise 10): rows that were written to a private file can be read by nobody else. With CONTROL=1 the umask is 077 from the start.
. "$(dirname "$0")/../../lib/lib.sh"
build private-writer.c
. "$HERE/users.sh"
printf '#!/bin/sh\nchmod 600 stats.txt\n' >after; chmod +x after
control && umask 077
NAMED=1 run -- ../model 4 || no_setup "$(cat "$T/log")"
grep -q 'confidential 4' stats.txt && [ "$(stat -Lc %a stats.txt)" = 600 ] || no_setup "no private rows"
[ -z "$(exposed 'confidential 4')" ] && right "the other user can read no later row"
wrong "stats.txt has had mode 600 since step 1, and another user reads the row of step 4 in $(exposed 'confidential 4')"
