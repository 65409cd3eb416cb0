#!/usr/bin/env bash
# A rollout ignores the disruption budget, so a pod waits here while its vote is needed. If no other
# pod is staying for a minute, the whole region is being deleted. $1 resolves while one is.
is_needed() (
  exec 3<>/dev/tcp/127.0.0.1/9400 &&
    printf 'GET /stopz HTTP/1.0\r\n\r\n' >&3 &&
    read -r -t 5 _ status _ <&3 &&
    [ "$status" = 409 ]
)
alone=0
while ((alone++ < 60)) && [ ! -e /tmp/stop-now ] && is_needed; do
  getent hosts "$1" >/dev/null && alone=0
  sleep 1
done
