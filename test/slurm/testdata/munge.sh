#!/bin/sh
# munge.sh DIR: starts this machine's munged, and returns when it serves. A shared
# one would take a credential that goes to two nodes for a replay.
at=$1/local/munge
exec munged --force --key-file "$1/munge.key" --socket "$at.socket" --pid-file "$at.pid" --seed-file "$at.seed" --log-file "$at.log"
