#!/bin/bash
# Amazon promises 3,500 writes a second to a prefix, and more only once it has scaled. A drain writes under one new prefix.
# Wrong: in parts of 6 MiB, that rate carries 22 GB/s. Right: at most 87 writes a GB, which the 40 GB/s of `kedge plan` needs.
# There is no control, since this only counts. A cure that acts only on larger bundles needs a larger KB here.
# Writes about 1 GB.
. "$(dirname "$0")/../../lib/lib.sh"
need ruled
build_rank; export KEDGE_SOCKET=$T/sock KB=${KB:-600000}
timeout 100 "$K" run --store "$S" --agent "--dir $T/disk" -- ./rank 1 >log 2>&1 || no_setup "$(cat log)"
writes=$(grep -cE '^pass (PUT|POST|DELETE) .*\.bundle' g.log); each=$((writes * 1000000 / (KB * 1024 / 1000)))
((each <= 87)) || wrong "$each writes a GB, so 3,500 a second carry $((3500 / each)) GB/s"
right "$each writes a GB"
