#!/bin/bash
# In each episode a relaunch needs another set-up than the one that was remembered. Right: all of its ranks compute.
. "$(dirname "$0")/../../lib/lib.sh" set-up
export KEDGE_INPUT=one

# changed NAME SCRIPT: the second launch of that script differs from the first, on one rank at least.
changed() { begin "$1"; HOLD=2 launch sh -c "$2"; held 1; spread 1; echo 2 >input; touch crash; held 2; all 2 "computed 2"; finish; cluster down; }
key() { changed key '[ $KEDGE_RANK != 4 ] || export KEY=$KEDGE_LAUNCH; exec $T/model'; }
program() { build weights.c model1; build weights.c model2 -O1; changed program 'cp $T/model$KEDGE_LAUNCH m$KEDGE_RANK; exec ./m$KEDGE_RANK'; }
arguments() { changed arguments 'exec $T/model $KEDGE_LAUNCH'; }
named_input() { changed named-input 'KEDGE_INPUT=$KEDGE_LAUNCH exec $T/model'; }
dated() {
  begin dated; DATED=step HOLD=2 launch "$T/model"
  held 1; spread 1; touch crash; held 2; all 2 "computed 2001"; finish; cluster down
}
dated_by_key() {
  begin dated-by-key; DATED=key STEPS=12 launch sh -c 'HOLD=$((KEDGE_LAUNCH == 1 ? 2 : 11)) exec $T/model'
  held 1; spread 1; touch crash; held 2; all 2 "recalled 1"
  touch crash; held 3; all 3 "computed 1001"; finish; cluster down
}
episodes key program arguments
episodes named_input dated dated_by_key
right "no relaunch had a stale set-up"
