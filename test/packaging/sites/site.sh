# A site with no network and no Go modules, which has only the archives $RELEASE*.tar.gz. Kedge is to be installed in $P.
PREFIX=/nonexistent
. "$(dirname "$0")/../../lib/lib.sh" own-network local
P=$T/prefix K=$T/prefix/bin/kedge
export GOMODCACHE=$T/no-modules GOPROXY=off GOFLAGS=-trimpath

# unpack SUFFIX DIR
unpack() {
  (cd "${RELEASE%/*}" && sha256sum --quiet -c "$RELEASE$1.tar.gz.sha256") || wrong "the checksum of $RELEASE$1"
  mkdir "$2" && tar -xzf "$RELEASE$1.tar.gz" -C "$2" --strip-components=1 || wrong "cannot unpack $RELEASE$1"
}

# install_source VARIABLE=VALUE...
install_source() {
  unpack "" source
  make -s -j4 -C source install PREFIX="$P" "$@" >make.log 2>&1 || wrong "make $*: $(tail -n 30 make.log)"
  rm -r source
}

# compile COMPILER SOURCE PACKAGE: makes a program in $T that is named after the source.
compile() {
  local name=${2##*/} flags
  flags=$(PKG_CONFIG_PATH=$P/lib/pkgconfig pkg-config --cflags --libs "$3") && $1 -O1 -o "${name%.*}" "$2" $flags || wrong "$1 cannot build $2"
}

# needs_only_glibc_2_28: no binary asks for a later symbol or another library, or looks in the builder's directories.
needs_only_glibc_2_28() {
  local newest
  readelf -dVW "$P/bin/kedge" "$P/lib/libkedge.so" >elf || wrong "no binaries"
  newest=$(grep -o 'GLIBC_[0-9A-Z_.]*' elf | sort -V | tail -n 1)
  [ -n "$newest" ] && printf '%s\n' "$newest" GLIBC_2.28 | sort -CV || wrong "the archive needs '$newest'"
  ! grep -E 'NEEDED|RPATH|RUNPATH' elf | grep -vE '\[(lib(c|dl|pthread|resolv)|ld-linux-[a-z0-9-]*)\.so\.[0-9]\]' || wrong "the archive needs more than glibc"
}

# through COMMAND...: from now on kedge, its agents and the programs all run under that loader or emulator, as one rank.
through() {
  loader=("$@") K=$T/kedge
  printf '#!/bin/bash\nexec %s "$@"\n' "${loader[*]@Q} $P/bin/kedge" >"$K" && chmod +x "$K"
  launch() { timeout -k 10 600 "$K" local exec --dir "$C" --rotate "$1" -- "${loader[@]}" "${@:2}"; }
}
# launch ROTATION COMMAND...
launch() { timeout -k 10 600 mpirun -n 2 "$K" local exec --dir "$C" --rotate "$1" -- "${@:2}" </dev/null; }

# survive PROGRAM...: each saves step 20, loses rank 0's node with its disk, and must go on to the digest of an unbroken run.
survive() {
  local program
  for program; do
    fresh_cluster
    launch 0 "./$program" 40 >whole && grep -q '^step 40 digest' whole || wrong "$program does not run"
    cluster down
    fresh_cluster
    launch 0 "./$program" 20 >/dev/null || wrong "$program does not save"
    cluster kill --wipe node0
    launch 1 "./$program" 40 >resumed || wrong "$program does not resume"
    grep -qx 'starting at step 20' resumed && grep -qxF "$(grep digest whole)" resumed || wrong "$program resumes wrongly: $(cat whole resumed)"
    cluster down
  done
}
fresh_cluster() {
  C=$(mktemp -u "$T/k.XXX")
  cluster up --nodes 3 --racks 3 --plain-store --memory 256MiB --restore-wait 2m --binary "$K"
}

# use_mpich CC FC: conda's wrappers leave it to the compiler to find the libraries.
use_mpich() {
  local path=-Wl,-rpath,$TOOLCHAINS/mpich/lib
  export PATH=$TOOLCHAINS/mpich/bin:$PATH MPICH_CC="$1 $path" MPICH_FC="$2 $path" UCX_TLS=self,sm
}
