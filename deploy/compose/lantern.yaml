cluster: first-try
lanes: 2
auth: none
client_tls: none
peer_tls: none
# Compose kills a container 10 s after it asks it to stop.
drain: 2s
regions:
  local:
    - {id: local-1, client: "local-1:8080", peer: "local-1:7400", admin: "local-1:9400"}
    - {id: local-2, client: "local-2:8080", peer: "local-2:7400", admin: "local-2:9400"}
    - {id: local-3, client: "local-3:8080", peer: "local-3:7400", admin: "local-3:9400"}
