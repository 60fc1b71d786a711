#!/bin/sh
# annotate.sh early|late: adds a last line to the output of each run of annotated.py that a rehearsal makes below this directory.
# It is no part of the job, so it outlives a killed launch, as a script on another machine would. The word says when it opens the file.
while sleep 0.05; do
  dir=$(find . -path './kedge-rehearsal-*/run/*' -name begun -printf %h 2>/dev/null)
  if [ -z "$dir" ]; then
    continue
  elif [ ! -e "$dir/seen" ] && [ -e "$dir/rows" ]; then
    [ "$1" = late ] || exec 5>>"$dir/rows"
    touch "$dir/seen"
  elif [ ! -e "$dir/annotated" ] && [ -e "$dir/ended" ]; then
    [ "$1" = early ] || exec 5>>"$dir/rows"
    echo end >&5
    exec 5>&-
    touch "$dir/annotated"
  fi
done
