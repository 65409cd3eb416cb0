// The kernel's part of the client port's floor: the CPU time of the system calls that a returning
// viewer and a live delivery need, with no other work. bench/floors/port-floor builds and runs it.
//
// One thread is both the server and its 9,000 clients, and only the server's calls are timed. On
// loopback a send includes the receiver's side of TCP, as it does in Lantern's own figures.
#define _GNU_SOURCE
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <openssl/evp.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <time.h>
#include <unistd.h>

enum { VIEWERS = 9000, ROUNDS = 7, BACKLOG = 500, TLS_OVERHEAD = 22 };
enum { REQUEST_BYTES = 500, UPGRADE_BYTES = 129, REPLAY_BYTES = 11400, EVENT_BYTES = 450 };
enum { ACCEPT, UPGRADE, SUBSCRIBE, REPLAY, REPLAY_TLS, LIVE, LIVE_TLS, CLOSE, STAGES };

static const char *NAMES[STAGES] = {"accept", "upgrade", "subscribe", "replay",
                                    "replay_tls", "live", "live_tls", "close"};

static struct viewer {
  int server, client;
  EVP_CIPHER_CTX *key;
} viewers[VIEWERS];

static unsigned char plain[2 * REPLAY_BYTES], sealed[2 * REPLAY_BYTES];
static int poller;

static long must(long result, const char *what) {
  if (result < 0) perror(what), exit(1);
  return result;
}

static double cpu_micros(void) {
  struct timespec used;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
  return used.tv_sec * 1e6 + used.tv_nsec / 1e3;
}

static void transfer(long moved, long wanted) {
  if (must(moved, "transfer") != wanted) fputs("a socket moved too few bytes\n", stderr), exit(1);
}

static void clients_take(int bytes) {
  for (int i = 0; i < VIEWERS; i++) {
    transfer(recv(viewers[i].client, sealed, bytes, MSG_WAITALL), bytes);
  }
}

static double accept_all(int listener, struct sockaddr_in *address) {
  double micros = 0;
  for (struct viewer *group = viewers; group < viewers + VIEWERS; group += BACKLOG) {
    for (int i = 0; i < BACKLOG; i++) {
      group[i].client = must(socket(AF_INET, SOCK_STREAM, 0), "socket");
      must(connect(group[i].client, (struct sockaddr *)address, sizeof *address), "connect");
    }
    micros -= cpu_micros();
    for (int i = 0; i < BACKLOG; i++) {
      int fd = group[i].server = must(accept4(listener, 0, 0, SOCK_NONBLOCK), "accept");
      must(epoll_ctl(poller, EPOLL_CTL_ADD, fd, &(struct epoll_event){EPOLLIN, {.fd = fd}}), "add");
    }
    micros += cpu_micros();
  }
  return micros;
}

// Each client sends a request, and the server polls, reads it, and answers with that many bytes.
static double serve_requests(int answer_bytes) {
  for (int i = 0; i < VIEWERS; i++) {
    transfer(send(viewers[i].client, plain, REQUEST_BYTES, 0), REQUEST_BYTES);
  }
  double micros = -cpu_micros();
  struct epoll_event ready[64];
  for (int left = VIEWERS; left > 0;) {
    int count = must(epoll_wait(poller, ready, 64, -1), "poll");
    for (int i = 0; i < count; i++, left--) {
      transfer(recv(ready[i].data.fd, sealed, sizeof sealed, 0), REQUEST_BYTES);
      if (answer_bytes) transfer(send(ready[i].data.fd, plain, answer_bytes, 0), answer_bytes);
    }
  }
  micros += cpu_micros();
  if (answer_bytes) clients_take(answer_bytes);
  return micros;
}

static void seal(EVP_CIPHER_CTX *key, int bytes) {
  int written;
  EVP_EncryptInit_ex(key, 0, 0, 0, plain);
  EVP_EncryptUpdate(key, sealed, &written, plain, bytes);
  EVP_EncryptFinal_ex(key, sealed + written, &written);
}

// Writes to every viewer once, out of the order in which their sockets lie in memory.
static double write_to_all(int bytes, int tls) {
  int length = tls ? bytes + TLS_OVERHEAD : bytes;
  double micros = -cpu_micros();
  for (long i = 0; i < VIEWERS; i++) {
    struct viewer *viewer = &viewers[i * 7919 % VIEWERS];
    if (tls) seal(viewer->key, bytes);
    transfer(send(viewer->server, tls ? sealed : plain, length, 0), length);
  }
  micros += cpu_micros();
  clients_take(length);
  return micros;
}

static double close_all(void) {
  double micros = -cpu_micros();
  for (int i = 0; i < VIEWERS; i++) close(viewers[i].server);
  micros += cpu_micros();
  for (int i = 0; i < VIEWERS; i++) {
    // A reset leaves nothing in TIME_WAIT to slow the next round.
    struct linger reset = {1, 0};
    setsockopt(viewers[i].client, SOL_SOCKET, SO_LINGER, &reset, sizeof reset);
    close(viewers[i].client);
  }
  return micros;
}

static int ascending(const void *one, const void *other) {
  double difference = *(const double *)one - *(const double *)other;
  return (difference > 0) - (difference < 0);
}

int main(void) {
  struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
  int listener = must(socket(AF_INET, SOCK_STREAM, 0), "socket");
  setsockopt(listener, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
  must(bind(listener, (struct sockaddr *)&address, sizeof address), "bind");
  must(listen(listener, BACKLOG), "listen");
  getsockname(listener, (struct sockaddr *)&address, &(socklen_t){sizeof address});
  poller = must(epoll_create1(0), "epoll");
  for (int i = 0; i < VIEWERS; i++) {
    viewers[i].key = EVP_CIPHER_CTX_new();
    EVP_EncryptInit_ex(viewers[i].key, EVP_aes_128_gcm(), 0, plain, plain);
  }

  double micros[STAGES][ROUNDS];
  for (int round = 0; round < ROUNDS; round++) {
    micros[ACCEPT][round] = accept_all(listener, &address);
    micros[UPGRADE][round] = serve_requests(UPGRADE_BYTES);
    micros[SUBSCRIBE][round] = serve_requests(0);
    micros[REPLAY][round] = write_to_all(REPLAY_BYTES, 0);
    micros[REPLAY_TLS][round] = write_to_all(REPLAY_BYTES, 1);
    micros[LIVE][round] = write_to_all(EVENT_BYTES, 0);
    micros[LIVE_TLS][round] = write_to_all(EVENT_BYTES, 1);
    micros[CLOSE][round] = close_all();
  }
  for (int stage = 0; stage < STAGES; stage++) {
    qsort(micros[stage], ROUNDS, sizeof(double), ascending);
    printf("%s %.1f\n", NAMES[stage], micros[stage][ROUNDS / 2] / VIEWERS);
  }
}
