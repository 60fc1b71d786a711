package bindings_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/test/testenv"
)

// Two jobs of one user share a node, and name nothing but their stores. The node is
// a namespace with a /tmp of its own, so that no other agent can be found.
func TestTwoJobsShareANodeWithTheDefaultSocket(t *testing.T) {
	testenv.Need(t, "iproute2")
	const script = `
exec 3<"$1" 4<"$2"
mount -t tmpfs private /tmp && cd /tmp && ip link set lo up || exit
cat <&3 >/tmp/kedge && cat <&4 >/tmp/count && chmod +x /tmp/kedge /tmp/count || exit
agent() {
  /tmp/kedge init $1 >/dev/null || exit
  /tmp/kedge agent --store $1 --diskless --memory 64MiB --name node --domain rack --listen 127.0.0.1:0 2>$1.log &
  until grep -qs 'agent started' $1.log; do kill -0 $! || exit; sleep 0.05; done
}
agent a
/tmp/count
ln -s a link && KEDGE_STORE=link /tmp/count
agent b
KEDGE_STORE=b /tmp/count
KEDGE_STORE=$PWD/b/../a/ /tmp/count
KEDGE_STORE=b /tmp/count
/tmp/count
`
	count := testenv.Compile(t, "cc", "-pthread", testenv.Path("client", "core.c"), testdata("count.c"))
	cmd := testenv.Command(t, "unshare", append(testenv.Unshare(t), "sh", "-c", script, "sh", testenv.Kedge(t), count)...)
	cmd.Env = append(cmd.Env, "KEDGE_SOCKET=", "KEDGE_STORE=")
	require.Regexp(t, `^1\n2\n1\n3\n2\n2 of this user's agents run on this node; set KEDGE_STORE`, testenv.Output(t, cmd))
}
