#!/bin/bash
# What the end of an allocation costs, with --shrink $SHRINK. $NODES nodes in racks of eight each have $MIB that do not compress, and a
# link of $MBIT each way, or with 0 no limit. The store takes $MB_PER_S. By default, those have Halyard's proportions. $AGENT may be --diskless.
# The job has drained once before. With $HURRY it has not, and only the gathering is timed.
# Needs: root, iproute2 libfuse3-dev fuse3 pkg-config
# shellcheck disable=SC1091,SC2015,SC2086,SC2164 # like the script tests, it has their library
. "$(dirname "$0")/../lib/lib.sh" own-mounts own-network slowfs
nodes=${NODES:-64} mib=${MIB:-16} mbit=${MBIT:-800}
slow_store 1 "${MB_PER_S:-24}"; new_store
mkdir job; cd job
sed "s/1 << 18/$mib << 17/; s/SLURM_PROCID/KEDGE_RANK/; s/= rank \* WORDS + i/= (rank * WORDS + i) * 0x9E3779B97F4A7C15u/" "$PROGRAMS/slurm-stepper.c" >model.c
build ./model.c job/model
mount -t tmpfs netns /run; ip link add switch type bridge; ip address add 10.9.0.1/16 dev switch; ip link set switch up
for ((i = 0; i < nodes; i++)); do
  ip netns add n$i && ip link add n$i type veth peer name eth0 netns n$i && ip link set n$i master switch up || no_setup "the network"
  ip -n n$i -batch - <<<"address add 10.9.1.$((i + 1))/16 dev eth0"$'\nlink set eth0 up\nlink set lo up'
  ((mbit == 0)) && continue
  tc qdisc add dev n$i root tbf rate "${mbit}mbit" burst 256kb latency 50ms
  tc -n n$i qdisc add dev eth0 root tbf rate "${mbit}mbit" burst 256kb latency 50ms
done
cat >shell <<END
#!/bin/bash
i=\${1#n}
KEDGE_AGENT_DIR=$T/\$1 KEDGE_AGENT_SOCKET=$T/\$1.sock KEDGE_AGENT_DOMAIN=rack\$((i / ${RACK:-8})) KEDGE_AGENT_LISTEN=10.9.1.\$((i + 1)):0 exec ip netns exec \$1 sh -c "\$2"
END
chmod +x shell
"$K" run --store "$S" --shell "$T/job/shell" --agent "${AGENT:-}" --agent-log agents --hosts "$(seq -s, -f n%g 0 $((nodes - 1)))" \
  --shrink "${SHRINK:-always}" -- ./model 1 3 >log 2>&1 &
[ -n "${HURRY:-}" ] || within 600 grep -qs '"msg":"durable"' agents || no_setup "no first drain"
touch go
[ -z "${HURRY:-}" ] || { within 600 grep -qs 'go after' log; touch "$T/fast"; }
wait $! || wrong "$(cat log)"
[ -z "${VERBOSE:-}" ] || cat log
python3 - "$nodes" "$mib" "$mbit" <<'END'
import datetime, json, re, sys
nodes, mib, mbit = map(int, sys.argv[1:])
def at(words):
    times = [line.split()[2] for line in open("log") if re.search(words, line)]
    return (datetime.datetime.strptime(times[0], "%H:%M:%S.%f") - datetime.datetime(1900, 1, 1)).total_seconds() if times else None
began, left, ended = at("draining checkpoint"), at("go after"), at("is durable")
entries = [json.loads(line) for line in open("agents") if line.startswith("{")]
shrinks = [e for e in entries if e["msg"] == "shrink"]
keepers = int(shrinks[-1]["detail"].split()[-1]) if left else nodes
if left:
    first, last = (datetime.datetime.fromisoformat(e["time"][:26].rstrip("Z")) for e in (shrinks[0], shrinks[-1]))
    took = (last - first).total_seconds()
    rate = sum(e.get("kind") == "FETCH" and e["msg"] == "did a task" for e in entries) * mib * 2**20 / keepers / took
    print(f"{keepers} keepers gathered for {took:.2f} s, at {rate / 1e6:.0f} MB/s each" + (f", {800 * rate / 1e6 / mbit:.0f}% of a link" if mbit else ""))
print(f"durable after {ended - began:.1f} s; {keepers * (ended - began) + (nodes - keepers) * ((left or ended) - began):.0f} node-seconds")
END
