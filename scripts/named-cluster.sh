# What scripts/pools and scripts/failover-by-name share: a local cluster whose databases have names,
# and a caching resolver through which every program finds them. All of it runs in a network and with
# mounts of its own, so it needs no privilege and leaves the machine's resolver alone.

rookery=${ROOKERY:-target/release/rookery}
zone=db.test

# Runs the script again from its start, inside the namespaces.
enter_namespaces() {
    [ -n "${IN_NAMESPACES:-}" ] || IN_NAMESPACES=1 exec unshare --map-root-user --mount --net "$0" "$@"
    ip link set lo up
}

# Further words are for `rookery local up`.
start_named_cluster() {
    scratch=$(mktemp -d)
    trap stop_named_cluster EXIT
    trap exit INT TERM
    status=$("$rookery" local up --dir "$scratch/cluster" --dns-zone $zone --rtt 1ms --node-cores 2 --json "$@")
    ROOKERY_API=$(jq -r .api <<<"$status") ROOKERY_TOKEN=$(jq -r .token <<<"$status")
    export ROOKERY_API ROOKERY_TOKEN
    "$rookery" fleet autopilot off >/dev/null
    cat >"$scratch/unbound.conf" <<CONF
server:
    interface: 127.0.0.53
    username: ""
    chroot: ""
    pidfile: ""
    use-syslog: no
    module-config: iterator
    do-not-query-localhost: no
    local-zone: "test." nodefault
stub-zone:
    name: $zone
$(jq -r '.nodes[].dns | "    stub-addr: " + sub(":"; "@")' <<<"$status")
CONF
    /usr/sbin/unbound -d -c "$scratch/unbound.conf" 2>"$scratch/unbound.log" &
    echo "nameserver 127.0.0.53" >"$scratch/resolv.conf"
    mount --bind "$scratch/resolv.conf" /etc/resolv.conf
    until getent hosts ns1.$zone >/dev/null; do sleep 0.1; done
}

stop_named_cluster() {
    kill $(jobs -p) 2>/dev/null || true
    "$rookery" local down --dir "$scratch/cluster" >/dev/null || true
    rm -rf "$scratch"
}
