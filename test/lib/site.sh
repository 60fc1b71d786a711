# A shared file system with a site's habits (programs/sitefs.c), whose files are in $T/server. Needs own-mounts, and libfuse3-dev fuse3 pkg-config.
build sitefs.c sitefs
mkdir "$T/server"

# view NAME: mounts one client's view of it at $T/NAME. The habits come from the environment.
view() {
  mkdir -p "$T/$1"
  "$T/sitefs" "$T/server" "$T/$1" 2>/dev/null &
  at_exit "umount -l \"\$T/$1\""
  within 120 mountpoint -q "$T/$1" || no_setup "no FUSE"
}
