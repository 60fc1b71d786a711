# The members of an ensemble. Each has a directory, with its store, checkpoints, and its log. They run $T/model, which is programs/member.c.
export T KEDGE_AGENT_MEMORY=64MiB
build member.c

# new_members HOLD NAME...: makes members that will wait after step HOLD.
new_members() { local m; for m in "${@:2}"; do mkdir "$m"; touch "$m/hold$1" "$m/log"; new_store "$m/checkpoints"; done; }
# said NAME PATTERN and all_said PATTERN NAME...: whether it is in their logs.
said() { grep -qE "$2" "$1/log"; }
all_said() { local m; for m in "${@:2}"; do said "$m" "$1" || return; done; }
# nodes_of NAME: prints those of its last launch.
nodes_of() { sed -n 's/.* launch [0-9]*: [0-9]* ranks on //p' "$1/log" | tail -n 1 | tr -d ,; }
# first_nodes_of NAME: prints those that it began with.
first_nodes_of() { sed -n '/starting agents on/{s/.* agents on //;s/,//g;p;q}' "$1/log"; }
# is_claimed NODE: whether some member has said so.
is_claimed() { grep -qE "(agents on|claimed) .*$1\b" ./*/log; }
# fails TEXT: shows every log, and gives the verdict.
fails() { tail -n 40 ./*/log | cut -c1-300; wrong "$1"; }
# soon TEXT COMMAND...: waits for it, or fails with that text.
soon() { within 200 "${@:2}" || fails "$1"; }

# imitate_hosts: puts programs/powered-ssh in the place of ssh. The hosts a1 to a9 are one rack, and b1 to b9 another.
imitate_hosts() {
  mkdir bin; cp "$PROGRAMS/powered-ssh" bin/ssh
  printf 'a[1-9] east\nb[1-9] west\n' >racks.txt
  export PATH=$T/bin:$PATH KEDGE_AGENT_LISTEN=127.0.0.1:0
}
