# shellcheck shell=bash disable=SC2034,SC2154
# What a host knows of itself and of the run, from the kit and its index in the list of hosts.

machines=$(cd "$(dirname "$0")" && pwd)
kit=${machines%/*}
work=${WORK:-/var/tmp/lantern-bench}
bind=${BIND:-0.0.0.0}

fail() { echo "${0##*/}: $*" >&2 && exit 2; }

# find_part INDEX. The number is a server's cores, or a load host's processes.
find_part() {
  [[ -f $kit/parts ]] || fail "run the copy that prepare put in the kit"
  hosts=$(wc -l <"$kit/parts")
  [[ $1 =~ ^(0|[1-9][0-9]*)$ && $1 -lt $hosts ]] || fail "the index must be from 0 to $((hosts - 1))"
  read -r host role region name number < <(sed -n "$(($1 + 1))p" "$kit/parts")
  conductor=$(awk '$2 == "load" || $2 == "publisher" { print $1; exit }' "$kit/parts")
  port=$(<"$kit/port")
  client_port=$((port + 1)) admin_port=$((port + 2)) join_port=$((port + 3)) announce_port=$((port + 4))
}

is_server() { [[ $role == replica || $role == gateway ]]; }

# Where a build runs from. The kit itself is never written to.
installed() {
  local sum _
  read -r sum _ < <(cat "$kit/builds/$1"/{lantern.jar,lantern,jvm.options} | cksum)
  echo "$work/build-$sum"
}

# The report shows the notes that begin with WRONG.
note() { echo "$*" | tee -a "$results/notes.txt"; }

# outside_faults WORKLOAD: prints SECONDS WHAT for each fault that no host causes.
outside_faults() {
  local file=${1%.yaml}.faults
  [[ ! -f $file ]] || awk '{ sub(/#.*|\r/, "") } $2 == "outside" { sub(/outside[ \t]*/, ""); print }' "$file"
}

start=0 heard=false misses=0

# Asks the conductor for the start, and fails once the run is over. A request that times out proves
# nothing, since a link may be cut.
run_goes_on() {
  local answer status=0
  answer=$(curl -sf --noproxy '*' --max-time 2 "http://$conductor:$announce_port/") || status=$?
  if ((status == 0)); then
    [[ $answer =~ ^[0-9]+$ ]] && ((start == 0 || answer == start)) || return 1
    start=$answer heard=true misses=0
  elif ((status == 7)) && $heard; then
    ((++misses < 3))
  fi
}

# await COMMAND...: tries it each second, and fails if the run ends first.
await() {
  until "$@"; do
    run_goes_on || return 1
    sleep 1
  done
}

is_ready() { curl -sf --noproxy '*' --max-time 2 -o /dev/null "http://$1:$admin_port/readyz"; }
