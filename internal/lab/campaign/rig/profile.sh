# shellcheck shell=sh
# The environment of every login on a node. It is read in the rig's directory.
export HOME="$PWD" TMPDIR="$PWD/memory"
# A node has a small share of the machine. Programs that took it for the whole would spend their time in surveying and waking it.
export GOMAXPROCS=2 HWLOC_SYNTHETIC="core:1 pu:1" HWLOC_PLUGINS_PATH=/nonexistent
