cluster: bench
lanes: 2
auth: none
client_tls: none
peer_tls: none
regions:
  home: # bench/compare adds the replicas.
