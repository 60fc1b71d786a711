# For programs/statistics.c.

# rows LAST: prints what a rank's file has after an unbroken run.
rows() {
  local step
  echo '# step energy'
  for step in $(seq "$1"); do printf '%d %*d\n' "$step" "${WIDTH:-0}" $((step * step)); done
  echo '# the end'
}
# has_rows LAST FILE...: ends the script unless each is a plain file with just those.
has_rows() {
  local file
  for file in "${@:2}"; do
    [ ! -L "$file" ] || wrong "$file is still a link"
    rows "$1" | cmp -s - "$file" || wrong "at step $1, $file has the rows $(cut -d' ' -f1 "$file" | xargs)"
  done
}
# hides_nothing: ends the script if the current directory has a hidden file.
hides_nothing() { [ -z "$(find . -mindepth 1 -name '.*')" ] || wrong "hidden files are left: $(find . -mindepth 1 -path '*/.*')"; }
