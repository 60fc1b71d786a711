#!/bin/bash
# The nodes' --dir is shared by the site's users, with mode 1777, and a job is saving there. Another ordinary user makes a directory of
# his own in it, store-mine, with a named pipe called "durable". Each agent reads that as the list of another job's durable copies.
# Wrong: the read never ends, and it holds the lock that every write to the disk needs. The job's checkpoints are skipped.
# Right (promise 10): what another user owns is left alone, and the job saves on. With CONTROL=1 the file is a plain, empty one.
# Takes about 100 s
. "$(dirname "$0")/../../lib/lib.sh" agents
owner=61801 other=61802
as=(setpriv --reuid $owner --regid $owner --clear-groups)
chown $owner "$T"; install -d -m 1777 n0 n1; : >out; chmod 666 out
agent n0 r0 A --nodes 2; agent n1 r1 A --nodes 2; up 2
KEDGE_STAGING=$T OPTIONAL=1 TRY=10 launch out "n0 n1" r1 durable "await$T/made" $(seq -f 't%g sleep2' 2 51)
await said out "durable step 1"
setpriv --reuid $other --regid $other --clear-groups sh -ec "for n in n0 n1; do mkdir \$n/store-mine; $(control && echo touch || echo mkfifo) \$n/store-mine/durable; done" ||
  no_setup "no directory"
touch made
decided() { said out missed || said out "saved step 51"; }
within 200 decided || wrong "the job stands still: $(tail -n 3 out)"
! said out missed || wrong "$(grep -m1 '^rank 0 missed' out); $(op status | grep -m1 -i disk)"
right "the job saves on"
