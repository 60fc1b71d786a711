#!/bin/bash
# As rehearse-changes-modes, at a site that allows no namespace: a stand-in for unshare refuses.
# Wrong: the rehearsal warns, and the job changes a real file's mode and time. Right (R16): the file is unchanged. CONTROL=1 has the real unshare.
bin=$(mktemp -d /var/tmp/case.XXXXXX) || exit 2
trap 'rm -rf "$bin"' EXIT
[ -n "$CONTROL" ] || ln -s /bin/false "$bin/unshare"
PATH=$bin:$PATH CONTROL='' bash "$(dirname "$0")/rehearse-changes-modes.sh"
