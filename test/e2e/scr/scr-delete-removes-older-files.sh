#!/bin/bash
# An SCR program routes an existing directory for an output dataset, adds one file to it, and later calls SCR_Delete on the dataset.
# Kedge deletes everything in the directory, including last year's files, which this run never touched.
# Right (promise 8, "Kedge never deletes a file that it did not write"; "only files that this run wrote"): they stay, and the new file goes.
# CONTROL=1 routes the new file, and not its directory.
. "$(dirname "$0")/../../lib/lib.sh" connector
build scr_plots.c
cluster up --nodes 2 --racks 2
for rank in 0 1; do mkdir plots.$rank; echo precious >plots.$rank/last-year; touch -d '1 year ago' plots.$rank/last-year; done
job ${CONTROL:+file}; rc=$?
left=$(ls plots.*/last-year 2>/dev/null | wc -l)
echo "the job exited with $rc, and $left of the 2 older files are left"
[ $left = 2 ] && [ $rc = 0 ] && [ ! -e plots.0/preview ] && [ ! -e plots.1/preview ]
