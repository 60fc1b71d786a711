# A store on a slow file system.

# slow_store MILLISECONDS MB_PER_S: puts $S on programs/slowfs.c, whose files lie in $T/back.
slow_store() {
  build slowfs.c slowfs
  mkdir "$T/back" "$T/slow"
  "$T/slowfs" "$T/back" "$T/slow" "$@" 2>/dev/null &
  first_at_exit 'rm -f "$T/holds"; umount -l "$T/slow"'
  within 120 mountpoint -q "$T/slow" || no_setup "no FUSE"
  S=$T/slow/store
}
