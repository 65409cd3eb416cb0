# shellcheck shell=bash disable=SC2154
# The part of a load or publisher host in a run. The first of them also conducts it.

generator=("$kit/generator/lantern" bench --config "$kit/lantern.yaml")
conducting='' joining=''

# conduct [OPTIONS...]
conduct() {
  local aim processes notice=2
  [[ -z $(outside_faults "$workload") ]] || notice=30
  processes=$(awk '$2 == "load" || $2 == "publisher" { sum += $5 } END { print sum }' "$kit/parts")
  # A region has viewers if it has load hosts. They are on its gateways, if it has any.
  mapfile -t aim < <(awk '
    $2 == "load" { viewed[$3] }
    $2 == "replica" { ids[$3] = ids[$3] "|" $4 }
    $2 == "gateway" { gateways[$3] = gateways[$3] "," $4 }
    END {
      for (region in viewed) {
        if (region in gateways) print "--gateways=" region "=" substr(gateways[region], 2)
        else pattern = pattern ids[region]
      }
      print "--view-on=none" pattern
    }' "$kit/parts")
  JAVA_OPTS='' "${generator[@]}" "$workload" --others "$processes" --listen "$bind:$join_port" \
    --announce "$bind:$announce_port" --notice "${NOTICE:-$notice}" \
    --out "$results/result.json" "${aim[@]}" "$@" >"$results/bench.log" 2>&1 </dev/null &
  conducting=$!
}

# Clients come once all of their region is ready, so that they spread evenly.
make_load() {
  local server
  while read -r server; do
    await is_ready "$server" || { note "WRONG: $name never saw $server ready" && return; }
  done < <(awk -v region="$region" '$3 == region && $2 ~ /replica|gateway/ { print $1 }' "$kit/parts")
  JAVA_OPTS='' "${generator[@]}" --region "$region" --processes "$number" --join "$conductor:$join_port" \
    --name "$name" --private-network >"$results/generator.log" 2>&1 </dev/null &
  joining=$!
  wait "$joining" || note "WRONG: the generator of $name failed; see its generator.log"
  joining=''
}

# Shows the end of the conductor's report, and gives its verdict.
await_verdict() {
  local status=0
  wait "$conducting" || status=$?
  conducting=''
  grep -v '^  clock of' "$results/bench.log" | tail -n 20
  return "$status"
}

# The generator's processes end by themselves when the conductor does.
clear_up_load() {
  local process
  for process in $conducting $joining; do kill "$process" 2>/dev/null || true; done
}
