#!/bin/bash
# An inventory has the header `Hostname,Domain,Rack`, where the domain is that of DNS, and each rack has two of those.
# Wrong: the domains are taken for the racks, and a saved checkpoint is lost with one rack.
# Right (promise 1): the racks are read, or the file is refused. With CONTROL=1 that column is headed `Suffix`.
. "$(dirname "$0")/../../lib/lib.sh" agents
. "$HERE/sheet.sh.inc"
printf '%s\n' "Hostname,$(control && echo Suffix || echo Domain),Rack" n1,hpc.example,r1 n2,lab.example,r1 n3,hpc.example,r2 n4,lab.example,r2 n5,hpc.example,r3 n6,lab.example,r3 >table
survives_each_rack
