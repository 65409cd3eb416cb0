// What it costs at the least to read a publish and refuse it: one thread, epoll, and no parsing.
//   gcc -O2 -o refusal-floor bench/floors/refusal-floor.c && taskset -c 0,1 ./refusal-floor
// A child sends 450-byte requests on 1,000 connections over loopback. The figures are the server's
// processor time, which there includes the client's side of TCP.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { CONNECTIONS = 1000, REQUEST_BYTES = 450, REFUSAL_BYTES = 240, MAX_DEPTH = 8 };

struct shape {
  const char *name;
  int depth;        // Requests that come together on a connection.
  bool reconnects;  // Each request has a connection of its own.
  int rounds;
};

static char bytes[MAX_DEPTH * REQUEST_BYTES];

static int must(int result, const char *what) {
  if (result >= 0) return result;
  perror(what);
  exit(1);
}

static double cpu_seconds(void) {
  struct timespec now;
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &now);
  return now.tv_sec + now.tv_nsec / 1e9;
}

static void ask(struct shape shape, struct sockaddr_in *server) {
  int sockets[CONNECTIONS];
  for (int round = 0; round < shape.rounds; round++) {
    for (int i = 0; i < CONNECTIONS; i++) {
      if (round == 0 || shape.reconnects) {
        sockets[i] = must(socket(AF_INET, SOCK_STREAM, 0), "socket");
        must(connect(sockets[i], (struct sockaddr *)server, sizeof *server), "connect");
      }
      must(send(sockets[i], bytes, shape.depth * REQUEST_BYTES, 0), "send");
    }
    for (int i = 0; i < CONNECTIONS; i++) {
      must(recv(sockets[i], bytes, shape.depth * REFUSAL_BYTES, MSG_WAITALL), "recv");
      if (shape.reconnects) close(sockets[i]);
    }
  }
}

static void refuse(struct shape shape, int listener) {
  int poller = must(epoll_create1(0), "epoll_create1");
  struct epoll_event events[CONNECTIONS], wanted = {EPOLLIN, {.fd = listener}};
  epoll_ctl(poller, EPOLL_CTL_ADD, listener, &wanted);
  for (long left = (long)shape.rounds * CONNECTIONS; left > 0; usleep(2000)) {
    int ready = must(epoll_wait(poller, events, CONNECTIONS, -1), "epoll_wait");
    for (int i = 0; i < ready; i++) {
      int socket = events[i].data.fd;
      if (socket == listener) {
        while ((wanted.data.fd = accept(listener, NULL, NULL)) >= 0)
          epoll_ctl(poller, EPOLL_CTL_ADD, wanted.data.fd, &wanted);
        continue;
      }
      must(recv(socket, bytes, shape.depth * REQUEST_BYTES, MSG_WAITALL), "recv");
      must(send(socket, bytes, shape.depth * REFUSAL_BYTES, 0), "send");
      if (shape.reconnects) close(socket);
      left--;
    }
  }
}

static void measure(struct shape shape) {
  struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}, {0}};
  socklen_t length = sizeof address;
  int on = 1, listener = must(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0), "socket");
  setsockopt(listener, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  must(bind(listener, (struct sockaddr *)&address, length), "bind");
  must(listen(listener, 2 * CONNECTIONS), "listen");
  getsockname(listener, (struct sockaddr *)&address, &length);
  if (fork() == 0) {
    ask(shape, &address);
    exit(0);
  }
  double before = cpu_seconds();
  refuse(shape, listener);
  double requests = (double)shape.rounds * CONNECTIONS * shape.depth;
  printf("%5.1f us  %s\n", 1e6 * (cpu_seconds() - before) / requests, shape.name);
  wait(NULL);
}

int main(void) {
  struct shape shapes[] = {
      {"one request at a time on each connection", 1, false, 200},
      {"eight pipelined requests at a time", MAX_DEPTH, false, 100},
      {"a new connection for each request", 1, true, 25},
  };
  for (size_t i = 0; i < sizeof shapes / sizeof *shapes; i++) {
    if (fork() == 0) { // Its sockets close as it ends.
      measure(shapes[i]);
      return 0;
    }
    wait(NULL);
  }
}
