#!/bin/bash
# A topology table is lined up with spaces. Its serial numbers are not filled in, and its models have names of two words.
# Wrong: each line has as many words as the header, so the slots are read as the racks, with no word. A saved checkpoint is then lost with one rack.
# Right (promise 1; rows.md: Kedge refuses a table "that leaves any doubt"): the racks are read, or the file is refused. With CONTROL=1 the serial numbers are there.
. "$(dirname "$0")/../../lib/lib.sh" agents
. "$HERE/sheet.sh.inc"
{ echo 'Node  Serial  Rack  Slot  Model'
  for n in {1..6}; do printf '%-6s%-8s%-6s%-6s%s\n' n$n "$(! control || echo x$n)" r$(((n + 1) / 2)) $((2 - n % 2)) 'Dell R740'; done; } >table
survives_each_rack
