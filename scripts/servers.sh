# What scripts/clients and scripts/suites share: a Python with the clients in it, and three kinds of
# empty database. `postgres` is the reference; `whole` and `split` are tenants of one local cluster.

rookery=${ROOKERY:-target/release/rookery}
port=${PORT:-7643}
downloads=$PWD/target/clients
python=$downloads/venv/bin/python
postgres_bin=$(printf '%s\n' /usr/lib/postgresql/*/bin | head -1)
postgres_port=$((port + 40))
export PATH=$postgres_bin:$PATH PYTHONDONTWRITEBYTECODE=1

install_python_clients() {
    cmp -s tests/clients/requirements.txt "$downloads/requirements.txt" && return
    python3 -m venv "$downloads/venv"
    "$python" -m pip install --quiet --disable-pip-version-check -r tests/clients/requirements.txt
    cp tests/clients/requirements.txt "$downloads"
}

# PostgreSQL refuses to run as root.
as_postgres() {
    local drop=()
    [ "$(id -u)" != 0 ] || drop=(setpriv --reuid 65534 --regid 65534 --clear-groups)
    (cd "$scratch" && "${drop[@]}" "$@" -D "$scratch/postgres/data" >/dev/null)
}

start_servers() {
    scratch=$(mktemp -d)
    trap stop_servers EXIT
    trap exit INT TERM
    chmod 755 "$scratch"
    mkdir -m 777 "$scratch/postgres"
    as_postgres initdb --no-sync --auth=trust --username=postgres --locale=C.UTF-8
    as_postgres pg_ctl start -l "$scratch/postgres/log" -o "--port=$postgres_port --fsync=off \
        --listen_addresses=127.0.0.1 --unix_socket_directories= --timezone=UTC --max_connections=300"
    administer "CREATE USER tenant"
    local status
    status=$("$rookery" local up --dir "$scratch/cluster" --port "$port" --node-cores 2 ${RTT:+--rtt "$RTT"} --json)
    ROOKERY_API=$(jq -r .api <<<"$status") ROOKERY_TOKEN=$(jq -r .token <<<"$status")
    export ROOKERY_API ROOKERY_TOKEN
    # It would merge the split tenants again.
    "$rookery" fleet autopilot off >/dev/null
}

stop_servers() {
    as_postgres pg_ctl stop -m immediate || true
    "$rookery" local down --dir "$scratch/cluster" >/dev/null || true
    rm -rf "$scratch"
}

administer() {
    psql -Xq "postgres://postgres@127.0.0.1:$postgres_port/postgres" -c "$1"
}

# new_database KIND NAME prints its URL. A split one hashes every row over three partitions, so that
# nearly every statement and every commit crosses them.
new_database() {
    local name=${2//-/_}_$1
    if [ "$1" = postgres ]; then
        administer "CREATE DATABASE $name OWNER tenant"
        echo "postgres://tenant:unused@127.0.0.1:$postgres_port/$name"
        return
    fi
    "$rookery" db create "$name" --size 10GB --tps 100000
    [ "$1" = whole ] || "$rookery" db split "$name" --partitions 3 --by hash --wait &>/dev/null
}
