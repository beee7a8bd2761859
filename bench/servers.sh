# shellcheck shell=bash
# Shared by the scripts that compare Holdfast with PostgreSQL. The caller sets `system` (holdfast or
# postgresql) and `program` (the binary, or PostgreSQL's binary directory).

: "${system:?}" "${program:?}"
workload=$(realpath "$(dirname "${BASH_SOURCE[0]}")/workload")
[[ $system == holdfast ]] && bench_program=$program || bench_program=$workload/../../build/holdfast
bench_program=${BENCH_BINARY:-$bench_program}

stop_servers() {
  if [[ $system == holdfast ]]; then
    "$program" cluster stop --data-dir "$directory/data" >/dev/null
  else
    PG_BIN=$program "$workload/postgres-pair" stop "$directory/data"
  fi
  rm -rf "$directory"
}

# Usage: set_option 'NAME = VALUE' FILE...
set_option() {
  [[ -z $1 ]] || sed --in-place --expression "1i $1" --expression "/^${1%% *} /d" "${@:2}"
}

# Starts a synchronous pair that runs until the script exits. Sets `directory` and `uri`. The optional
# arguments are client counts that PostgreSQL must accept.
start_servers() {
  local cores=${SERVER_CORES:-0-7} port=${PORT:-17432} max_connections=300 count
  for count; do max_connections=$((count + 10 > max_connections ? count + 10 : max_connections)); done
  directory=$(mktemp --directory)
  chmod 755 "$directory"
  trap stop_servers EXIT
  # The default of PostgreSQL. Bookings ask for SERIALIZABLE themselves.
  set_default_isolation read-committed
  if [[ $system == holdfast ]]; then
    uri=$(taskset -c "$cores" "$program" cluster start --data-dir "$directory/data" --port "$port" \
      --gateways "${GATEWAY_COUNT:-3}" --buffer-pool 4GB)
    if [[ -n ${NODE_OPTION:-}${GATEWAY_OPTION:-} ]]; then
      "$program" cluster stop --data-dir "$directory/data" >/dev/null
      set_option "${NODE_OPTION:-}" "$directory"/data/config/pair*.toml
      set_option "${GATEWAY_OPTION:-}" "$directory"/data/config/gateway*.toml
      taskset -c "$cores" "$program" cluster start --data-dir "$directory/data" >/dev/null
    fi
  else
    PG_BIN=$program "$workload/postgres-pair" start "$directory/data" "$port" "$cores" "$cores" \
      max_connections=$max_connections max_prepared_transactions=$max_connections >/dev/null
    uri=postgresql://postgres@127.0.0.1:$port/postgres
  fi
}

# Applies to libpq clients. $1 is serializable or read-committed.
set_default_isolation() {
  export PGOPTIONS="-c default_transaction_isolation=${1/-/\\ }"
}

# Runs a load generator on the cores that the servers do not use.
run_client() {
  taskset -c "${CLIENT_CORES:-8-$(($(nproc) - 1))}" "$@"
}

run_sql() {
  psql --no-psqlrc --quiet --tuples-only --no-align --set ON_ERROR_STOP=1 "$uri" "$@"
}

# Loads the booking workload with $1 services.
load_bookings() {
  run_sql --set service_count="$1" --file "$workload/schema.sql" --file "$workload/load.sql" \
    --command 'VACUUM (FREEZE, ANALYZE)'
}

check_bookings() {
  run_sql --file "$workload/check.sql" >"$directory/invariants"
  if grep -v '|0$' "$directory/invariants" >&2; then
    echo "check.sql reports the violations above" >&2
    exit 1
  fi
}

# Usage: run_bookings LABEL FLAG...
# Runs `holdfast bench`, and prints its report as one line. The full report is in $directory/report.
# Fails on an error or a wrong answer.
run_bookings() {
  local exit_status=0
  run_client "$bench_program" bench --uri "$uri" "${@:2}" >"$directory/report" \
    2>"$directory/progress" || exit_status=$?
  awk -v label="$1" '
    NR == 1 { rate = $1; unstarted_count = $(NF - 3) }
    /^all of the above/ { latency = "p50 " $6 ", p99 " $8 ", p99.9 " $9 ", max " $10 " ms" }
    sub(/^whole run: [0-9]+ commits, /, "") {
      printf "%s: %d statements/s, %s; %s, %d never started\n", label, rate, latency, $0,
        unstarted_count
    }' "$directory/report"
  if ((exit_status != 0)); then
    tail --lines 2 --quiet "$directory/progress" "$directory/report" >&2
  fi
  return $exit_status
}
