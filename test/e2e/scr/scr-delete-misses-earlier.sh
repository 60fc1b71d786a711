#!/bin/bash
# Each checkpoint routes one directory and writes files with new names there, and the program frees the one before with SCR_Delete.
# Those files have moved to .kedge-kept/earlier, where nothing deletes them, so the job fills its file system. With 0.3.0 it did not.
# Right: they are deleted. CONTROL=1 routes the files.
. "$(dirname "$0")/../../lib/lib.sh" scr-steps
dir=restart//; control && dir=restart/
must checkpoint step1 ${dir}one checkpoint step2 ${dir}two delete step1
left=$(find . -name 'one.*' -printf '%p ')
[ -z "$left" ] || wrong "SCR_Delete left $left"
right "the files are deleted"
