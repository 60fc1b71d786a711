#!/bin/bash
# As rehearse-changes-modes, at a site that allows no namespace: a stand-in for unshare refuses.
# Wrong: the rehearsal warns, and the job changes a real file's mode and time. Right: the file is unchanged. CONTROL=1 has the real unshare.
. "$(dirname "$0")/../../lib/lib.sh"
[ -n "$CONTROL" ] || ln -s /bin/false "$T/unshare"
PATH=$T:$PATH CONTROL='' bash "$HERE/rehearse-changes-modes.sh"
