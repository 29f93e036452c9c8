# Sourced by plant-bugs and unmend-bugs.
set -euo pipefail
shopt -u patsub_replacement 2>/dev/null || true
cd "$(dirname "$0")/.."
export CARGO_TARGET_DIR=$PWD/target RUST_BACKTRACE=0

# Copies the source, goes there, and makes the changes in some lists, each behind the switch PLANTED=NAME.
# Leaves the bugs in `names`, and what should find each in `finders`.
names=()
declare -A finders
plant() {
    local edits copy=target/planted mark rest name file old text switch
    edits=$(cat "$@")
    # Another version and another name keep what is built here apart from the real thing.
    rm -rf $copy && mkdir -p $copy
    tar c Cargo.toml Cargo.lock crates docs tests/regress tests/sql | tar x -m -C $copy
    cd $copy
    sed -i 's/^version = "\(.*\)"/version = "\1-planted"/' Cargo.toml
    sed -i 's/^\[workspace.lints.rust\]/&\nunused = { level = "allow", priority = -1 }/' Cargo.toml
    printf '\n[[bin]]\nname = "rookery-sim-planted"\npath = "src/main.rs"\n' >>crates/testing/sim/Cargo.toml
    while read -r mark rest; do
        case $mark in
        bug)
            [ -n "${finders[${rest%% *}]:-}" ] || names+=("${rest%% *}")
            read -r name "finders[${rest%% *}]" file <<<"$rest"
            ;;
        -) old=$rest ;;
        +)
            if [ "$(grep -cF -- "$old" "crates/$file")" != 1 ]; then
                echo "$name: crates/$file no longer has exactly one line with: $old" >&2
                exit 1
            fi
            switch="std::env::var(\"PLANTED\").is_ok_and(|it| it == \"$name\")"
            switch="({ static ON: std::sync::OnceLock<bool> = std::sync::OnceLock::new(); *ON.get_or_init(|| $switch) })"
            text=$(<"crates/$file")
            printf '%s\n' "${text/"$old"/${rest//PLANTED/$switch}}" >"crates/$file"
            ;;
        esac
    done <<<"$edits"
}
