cluster: bench
auth: none
client_tls: none
peer_tls: none
regions:
  home:
    - {id: home-1, client: "127.0.0.1:@VIEW_PORT@", peer: "127.0.0.1:@PUBLISH_PORT@", admin: "127.0.0.1:@ADMIN_PORT@"}
