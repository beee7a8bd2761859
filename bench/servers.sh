# shellcheck shell=bash
# Shared by the scripts that compare Holdfast with PostgreSQL. The caller sets `system` (holdfast or
# postgresql) and `program` (the binary, or PostgreSQL's binary directory).

: "${system:?}" "${program:?}"
workload=$(realpath "$(dirname "${BASH_SOURCE[0]}")/workload")

stop_servers() {
  if [[ $system == holdfast ]]; then
    "$program" cluster stop --data-dir "$directory/data" >/dev/null
  else
    PG_BIN=$program "$workload/postgres-pair" stop "$directory/data"
  fi
  rm -rf "$directory"
}

# Starts a synchronous pair that runs until the script exits. Sets `directory` and `uri`.
start_servers() {
  local cores=${SERVER_CORES:-0-7} port=${PORT:-17432}
  directory=$(mktemp --directory)
  chmod 755 "$directory"
  trap stop_servers EXIT
  if [[ $system == holdfast ]]; then
    uri=$(taskset -c "$cores" "$program" cluster start --data-dir "$directory/data" --port "$port" \
      --gateways 3 --buffer-pool 4GB)
    # The default of PostgreSQL. Bookings ask for SERIALIZABLE themselves.
    export PGOPTIONS='-c default_transaction_isolation=read\ committed'
  else
    PG_BIN=$program "$workload/postgres-pair" start "$directory/data" "$port" "$cores" "$cores" \
      >/dev/null
    uri=postgresql://postgres@127.0.0.1:$port/postgres
  fi
}

run_sql() {
  psql --no-psqlrc --quiet --tuples-only --no-align --set ON_ERROR_STOP=1 "$uri" "$@"
}

# Loads the booking workload with $1 services.
load_bookings() {
  run_sql --set service_count="$1" --file "$workload/schema.sql" --file "$workload/load.sql" \
    --command 'VACUUM (FREEZE, ANALYZE)'
}
