#!/bin/bash
# The archive for x86-64 loads as a module, gains the Fortran library for this site's MPI, and runs on glibc 2.28 with RHEL 8's system calls.
. "$(dirname "$0")/site.sh"
unpack -linux-amd64 "$P"
needs_only_glibc_2_28

mkdir -p linked/kedge && ln -s "$P"/share/modulefiles/kedge/* linked/kedge/
for init in "$TOOLCHAINS"/{lmod/lmod/lmod,modules}/init/bash; do
  for modules in "$P/share/modulefiles" "$T/linked"; do
    env -i HOME="$T" PATH=/usr/bin:/bin bash -c '. "$0" && module use "$1" && module load kedge &&
      [ "$(command -v kedge)" = "$2/bin/kedge" ] && pkg-config --exists kedge && python3 -B -c "import kedge" &&
      module unload kedge && [[ $PATH != *"$2"* ]]' "$init" "$modules" "$P" || wrong "the module in $modules, with $init"
  done
done

make -s -j4 -C "$P/share/kedge/src" || wrong "cannot add the libraries that need MPI"
[ -e "$P/lib/libscr.so" ] && [ -e "$P/lib/libveloc-client.so" ] || wrong "no SCR or VeloC library"
compile mpicc "$P/share/kedge/examples/c/heat.c" kedge
compile mpifort "$HERE/drift.f90" kedge-fortran
survive heat drift

glibc=$TOOLCHAINS/amd64/x86_64-conda-linux-gnu/sysroot/lib64
compile "$TOOLCHAINS/amd64/bin/x86_64-conda-linux-gnu-gcc" "$HERE/walk.c" kedge
cc -o el8 "$ROOT/test/e2e/launch/el8.c" || no_setup "no el8"
through "$T/el8" "$glibc/ld-2.28.so" --library-path "$glibc" --inhibit-cache
survive walk
right "the archive for x86-64"
