# shellcheck shell=bash
# Runs replicas on loopback, each sized for 8 GiB, until the calling script ends.
# LANTERN names another build to run them with, and LANES how many each home has.

"${LANTERN:=./lantern}" --version
"$LANTERN" prepare 2>/dev/null || echo "No ahead-of-time cache" # Version 0.1 has none.
folder=$(mktemp -d)
pids=()
admins=()
auth=none client_tls=none peer_tls=none
export LANTERN_FORM=1
trap '{ kill -KILL "${pids[@]}" || true; wait; } 2>/dev/null; rm -rf "$folder"' EXIT

# Call it before configure. All share one certificate, which is fit for a benchmark and nothing else.
use_peer_tls() {
  openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -days 1 -subj /CN=bench \
    -addext subjectAltName=IP:127.0.0.1 -keyout "$folder/tls.key" -out "$folder/tls.pem" 2>/dev/null
  peer_tls='{ca: tls.pem, cert: tls.pem, key: tls.key}'
}

# Call it before configure. Clients then show tokens, and every connection has TLS.
use_tokens_and_tls() {
  use_peer_tls
  openssl rand -hex 32 >"$folder/jwt.key"
  auth='{hmac_secret_file: jwt.key}' client_tls='{cert: tls.pem, key: tls.key}'
}

# configure REGION:REPLICAS...
configure() {
  local region i port=$((10000 + RANDOM % 200 * 30)) # Below the ports that connections take.
  # As `lantern init` writes.
  local lanes=2
  for region; do ((${region#*:} < 16)) || lanes=8; done
  printf '%s\n' 'cluster: bench' "auth: $auth" "client_tls: $client_tls" "peer_tls: $peer_tls" \
    "retention: ${RETENTION:-10m}" "lanes: ${LANES:-$lanes}" 'regions:'
  for region; do
    echo "  ${region%:*}:"
    for ((i = 0; i < ${region#*:}; i++, port += 3)); do
      admins+=("127.0.0.1:$((port + 2))")
      echo "    - {id: ${region%:*}-$i, client: '127.0.0.1:$port'," \
        "peer: '127.0.0.1:$((port + 1))', admin: '${admins[-1]}'}"
    done
  done
} >"$folder/lantern.yaml"

# serve REPLICA CORES
serve() {
  JAVA_OPTS="-XX:MaxRAM=8g ${JAVA_OPTS:-}" taskset -c "$2" \
    "$LANTERN" serve --config "$folder/lantern.yaml" --replica "$1" --data "$folder/$1" &
  pids+=($!)
}

await_ready() {
  local admin
  for admin in "${admins[@]}"; do
    curl -sf --retry 60 --retry-delay 1 --retry-all-errors -o /dev/null "$admin/readyz"
  done
}

# cores SKIP COUNT: some of the cores that this process may use, as a list for taskset.
cores() {
  local range
  for range in $(sed -n 's/^Cpus_allowed_list:\s*//p' /proc/$$/status | tr , ' '); do
    seq "${range%-*}" "${range#*-}"
  done | sed -n "$(($1 + 1)),$(($1 + $2))p" | paste -sd,
}
