#!/bin/bash
# A record has a field that is an array of smaller records with padding at their end, like struct { struct { double; int; } layers[3]; }.
# kedge.open() gives it a type without that padding, so all elements but the first are read from the wrong bytes, with no error.
# Right: the saved values. CONTROL=1 uses inner records without padding.
. "$(dirname "$0")/../../lib/lib.sh" local
how=padded; control && how=dense
cluster up --nodes 2 --racks 2
on /usr/bin/python3 "$HERE/reader-nested-record.py" "$T/k/store" $how >log 2>&1
cat log
grep -q ^equal log && right "the saved values were read"
grep -q ^differs log && wrong "the reader gave other values than were saved"
grep -q ^refused log && ! control && right "refused"
no_setup "the program failed"
