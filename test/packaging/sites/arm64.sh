#!/bin/bash
# The archive for aarch64 runs on glibc 2.28, under emulation.
. "$(dirname "$0")/site.sh"
unpack -linux-arm64 "$P"
needs_only_glibc_2_28

compile "$TOOLCHAINS/arm64/bin/aarch64-conda-linux-gnu-gcc" "$HERE/walk.c" kedge
through qemu-aarch64 -L "$TOOLCHAINS/arm64/aarch64-conda-linux-gnu/sysroot"
survive walk
right "the archive for aarch64"
