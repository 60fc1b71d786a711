# A GlusterFS volume that spreads its files over two bricks.
for dir in /var/lib/glusterd /var/log/glusterfs; do { mkdir -p $dir && mount -t tmpfs none $dir; } || no_setup "no private $dir"; done
glusterd --no-daemon --xlator-option "management.transport.socket.bind-address=$file_server" --xlator-option management.transport.address-family=inet &
volume() { gluster --mode=script volume "$@" >>"$T/servers.log" 2>&1; }
await volume list
{ volume create store "$file_server:$T"/brick{1,2} force && volume start store; } || no_setup "no volume: $(cat "$T/servers.log")"

client() { exec glusterfs --no-daemon --volfile-server "$file_server" --volfile-id store "$1"; }
