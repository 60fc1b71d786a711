#!/bin/bash
# A global array of records has no block over land. The manual says that such cells read as NaN, or as zero if they are integers.
# But a record's float fields read as 0.0, so xarray shows land as water of 0 degrees, and a mean is wrong.
# Right: NaN. With CONTROL=1 it reads a plain array of floats.
. "$(dirname "$0")/../../lib/lib.sh" local
/usr/bin/python3 -c 'import xarray' || no_setup "no xarray"
field=cells_temperature; control && field=plain
cluster up --nodes 2 --racks 2
on /usr/bin/python3 "$HERE/reader-record-land.py" save || no_setup "the program failed"
read=$(/usr/bin/python3 "$HERE/reader-record-land.py" "$T/k/store" $field) || no_setup "the reader failed"
[ "$read" = "land nan mean 1.0" ] && right "$read"
wrong "every saved cell is 1, and the reader gives: $read"
