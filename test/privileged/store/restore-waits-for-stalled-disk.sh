#!/bin/bash
# As restore-waits-for-own-disk.sh, but the disks also stand still for the first 15 s of the restore.
# Takes about 75 s.
STALL=15 exec "$(dirname "$0")/restore-waits-for-own-disk.sh"
