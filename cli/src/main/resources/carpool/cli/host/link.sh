# shellcheck shell=sh
# Run in a fresh network namespace, with $1 the rate in Mbit/s (0 counts without limiting).
#
# Leads every loopback packet through the device link0, which the kernel shapes and meters. A
# multicast datagram crosses it once, however many sockets receive it. As on a real network, a full
# queue drops packets without telling the sender. (Shaping lo itself does tell it, and TCP then
# stalls and aborts connections.)
set -eu
PATH=$PATH:/usr/sbin:/sbin
ip link set lo up mtu "${MTU:-9000}" multicast on
ip route add 224.0.0.0/4 dev lo
ip link add link0 up mtu 65535 txqueuelen 10000 type ifb
if [ "$1" -gt 0 ]; then
  ip link set lo gso_max_segs 1
  ip link set link0 txqueuelen 32
  tc qdisc add dev link0 root tbf rate "$1mbit" burst 256k latency 50ms
else
  tc qdisc add dev link0 root pfifo limit 100000
fi
tc qdisc add dev lo ingress
tc filter add dev lo ingress u32 match u32 0 0 action mirred egress redirect dev link0

# The namespace lasts as long as this process does.
echo ready
exec sleep infinity >/dev/null 2>&1
