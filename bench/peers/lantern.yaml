cluster: bench
auth: none
client_tls: none
peer_tls: none
lanes: 2 # As `lantern init` writes.
regions:
  home: # bench/peers/compare adds the replicas.
