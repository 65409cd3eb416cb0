# shellcheck shell=bash disable=SC2154
# The part of a replica's or a gateway's host in a run. Each line of a workload's .faults file is
# SECONDS ACTION ID..., in order of time. An ID may be a pattern, such as sydney-*.
#   kill       SIGKILL                       slow    three busy loops on each of Lantern's cores
#   start      start it again                well    end those loops
#   restart    SIGTERM, and start it again   wipe    empty its data folder
#                                            starve  leave Lantern 2/5 of its cores, until well
# Threads of a higher priority win time back from slow. They win none from starve, whose loops are
# in a scheduling group of their own, as another tenant is. It needs root, and the kernel's autogroups.
# start=BUILD and restart=BUILD change its build.
# A line SECONDS outside WHAT is left to whoever owns the network; see offsets.

pid='' loops=() form=1

# Prints those cores, from the one with most of the devices' interrupts to the one with fewest.
by_interrupts() {
  awk -v cores="$*" '
    NR == 1 { for (i = 1; i <= NF; i++) column[substr($i, 4)] = i + 1; count = split(cores, core, " ") }
    $1 ~ /^[0-9]+:/ { for (i = 1; i <= count; i++) sum[i] += $column[core[i]] }
    END { for (i = 1; i <= count; i++) printf "%.0f %s\n", sum[i], core[i] }' /proc/interrupts |
    sort -k1,1nr | cut -d' ' -f2
}

# Lantern takes the cores that the network disturbs least. All else keeps off them.
share_out_cores() {
  local range all=()
  for range in $(sed -n 's/^Cpus_allowed_list:\s*//p' /proc/$$/status | tr , ' '); do
    mapfile -t -O "${#all[@]}" all < <(seq "${range%-*}" "${range#*-}")
  done
  ((${#all[@]} > number)) || fail "$name needs $number cores and one to spare, but has ${#all[@]}"
  mapfile -t all < <(by_interrupts "${all[@]}")
  own_cores=("${all[@]: -number}")
  taskset -pc "$(commas "${all[@]:0:${#all[@]}-number}")" $$ >/dev/null
}

commas() { (IFS=, && echo "$*"); }

start_lantern() {
  local order=(serve --replica "$name" --data "$work/data-$name" --bind "$bind")
  [[ $role == replica ]] ||
    order=(gateway --region "$region" --client "$bind:$client_port" --admin "$bind:$admin_port")
  LANTERN_FORM=$form JAVA_OPTS="-XX:MaxRAM=$((4 * number))g ${JAVA_OPTS:-}" \
    taskset -c "$(commas "${own_cores[@]}")" "$(installed "$build")/lantern" "${order[@]}" \
    --config "$kit/$build.config.yaml" >>"$results/lantern.log" 2>&1 </dev/null &
  pid=$! form=''
  echo "$pid" >"$pid_file"
}

# end_lantern SIGNAL
end_lantern() {
  [[ -n $pid ]] || return 0
  kill "-$1" "$pid" 2>/dev/null || note "WRONG: $name ended by itself; see its lantern.log"
  wait "$pid" 2>/dev/null || true
  pid=''
  : >"$pid_file"
}

end_loops() {
  ((${#loops[@]} == 0)) || kill -- "${loops[@]}"
  loops=()
}

cause() {
  local core
  [[ $1 != *=* ]] || build=${1#*=}
  case ${1%%=*} in
    kill) end_lantern KILL ;;
    start) [[ -n $pid ]] || start_lantern ;;
    restart) end_lantern TERM && start_lantern ;;
    wipe) rm -rf "$work/data-$name" ;;
    well) end_loops ;;
    slow)
      for core in "${own_cores[@]}" "${own_cores[@]}" "${own_cores[@]}"; do
        taskset -c "$core" sh -c 'while :; do :; done' &
        loops+=($!)
      done
      ;;
    starve)
      # shellcheck disable=SC2016
      setsid sh -c 'echo -2 >/proc/self/autogroup || exit
        for core; do taskset -c "$core" sh -c "while :; do :; done" & done; wait' - "${own_cores[@]}" &
      loops+=("-$!")
      ;;
  esac
}

# Prints SECONDS ACTION for each of this host's faults. It checks every host's.
my_faults() {
  local words id
  [[ -f $1 ]] || return 0
  while read -ra words; do
    ((${#words[@]} > 0)) || continue
    [[ ${words[*]} =~ ^[0-9]+\ (kill|wipe|slow|starve|well|outside|(re)?start(=([^ ]+))?)\ . ]] ||
      fail "$1: '${words[*]}' is not SECONDS ACTION ID..."
    [[ -d $kit/builds/${BASH_REMATCH[4]} ]] || fail "$1: the kit has no build ${BASH_REMATCH[4]}"
    [[ ${words[1]} != outside ]] || continue
    for id in "${words[@]:2}"; do
      # shellcheck disable=SC2053
      [[ $name != $id ]] || echo "${words[*]:0:2}"
    done
  done < <(awk '{ sub(/#.*|\r/, "") } 1' "$1")
}

# Asking the conductor may take 2 s, so the last stretch is a plain sleep.
is_near() { ((start > 0 && start + $1 - EPOCHSECONDS <= 4)); }

serve() {
  local seconds action
  rm -rf "$work/data-$name"
  start_lantern
  while read -r seconds action && [[ -n $action ]] && await is_near "$seconds"; do
    sleep "$(awk -v now="$EPOCHREALTIME" -v at=$((start + seconds)) 'BEGIN { print (at > now ? at - now : 0) }')"
    note "$name: $action at $((EPOCHSECONDS - start)) s"
    cause "$action"
  done <<<"$faults"
  await false || true
  curl -sf --noproxy '*' --max-time 5 -o "$results/metrics.txt" "http://$host:$admin_port/metrics" || true
  [[ ! -d $work/data-$name ]] || note "$name: $(du -sm "$work/data-$name" 2>/dev/null | cut -f1) MiB on disk"
}

clear_up_server() {
  end_loops
  end_lantern KILL
  rm -rf "$work/data-$name"
}
