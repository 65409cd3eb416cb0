module lantern.example/lantern

go 1.23

require github.com/gorilla/websocket v1.5.0
