# follow_advice LOG: runs the commands that `kedge run` has given for a program which insists on a new file. It fails if there are none.
follow_advice() {
  local commands
  commands=$(grep -o '`touch [^`]*\.kedge-bare`' "$1" | tr -d '`') && [ -n "$commands" ] && bash -ec "$commands"
}
