// The least that a delivery can cost: the CPU time of writing 450 bytes to each of many loopback
// sockets, with send() and with batches submitted through io_uring.
//   cc -O2 -o floor bench/floors/socket-floor.c && ./floor send|uring BURST SENDER_CORE READER_CORE
// BURST is the number of writes between sleeps. The rate is 20,000 a second.
#define _GNU_SOURCE
#include <linux/io_uring.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { SOCKETS = 10000, RATE = 20000, SECONDS = 5, BYTES = 450, RING = 64 };

static char frame[BYTES];
static int ring, queued;
static struct io_uring_params ring_at;
static struct io_uring_sqe *entries;
static char *rings;

static long must(long result, const char *what) {
  if (result < 0) perror(what), exit(1);
  return result;
}

static void pin(const char *core) {
  cpu_set_t cores;
  CPU_ZERO(&cores);
  CPU_SET(atoi(core), &cores);
  must(sched_setaffinity(0, sizeof cores, &cores), "pin");
}

static long nanos(clockid_t clock) {
  struct timespec now;
  clock_gettime(clock, &now);
  return now.tv_sec * 1000000000L + now.tv_nsec;
}

static void read_until_closed(struct sockaddr_in *address) {
  int poller = epoll_create1(0);
  for (int i = 0; i < SOCKETS; i++) {
    int fd = must(socket(AF_INET, SOCK_STREAM, 0), "socket");
    must(connect(fd, (struct sockaddr *)address, sizeof *address), "connect");
    epoll_ctl(poller, EPOLL_CTL_ADD, fd, &(struct epoll_event){EPOLLIN, {.fd = fd}});
  }
  for (struct epoll_event ready[256];;) {
    for (int i = epoll_wait(poller, ready, 256, -1); i-- > 0;) {
      if (read(ready[i].data.fd, frame, BYTES) <= 0) exit(0);
    }
  }
}

static void open_ring(void) {
  ring_at.flags = IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN ;
  ring = must(syscall(SYS_io_uring_setup, RING, &ring_at), "io_uring_setup");
  size_t bytes = ring_at.sq_off.array + RING * sizeof(unsigned);
  int rw = PROT_READ | PROT_WRITE;
  rings = mmap(0, bytes, rw, MAP_SHARED, ring, IORING_OFF_SQ_RING);
  entries = mmap(0, RING * sizeof *entries, rw, MAP_SHARED, ring, IORING_OFF_SQES);
  for (unsigned i = 0; i < RING; i++) ((unsigned *)(rings + ring_at.sq_off.array))[i] = i;
}

static void submit(void) {
  if (queued == 0) return;
  must(syscall(SYS_io_uring_enter, ring, queued, queued, IORING_ENTER_GETEVENTS, 0, 0), "enter");
  *(unsigned *)(rings + ring_at.cq_off.head) += queued;
  queued = 0;
}

static void queue(int fd) {
  unsigned *tail = (unsigned *)(rings + ring_at.sq_off.tail);
  entries[(*tail)++ % RING] =
      (struct io_uring_sqe){.opcode = IORING_OP_SEND, .fd = fd, .addr = (long)frame, .len = BYTES};
  if (++queued == RING) submit();
}

int main(int count, char **arguments) {
  if (count != 5) return fputs("usage: floor send|uring BURST SENDER_CORE READER_CORE\n", stderr), 2;
  int uring = strcmp(arguments[1], "uring") == 0, burst = atoi(arguments[2]);
  struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
  int listener = socket(AF_INET, SOCK_STREAM, 0);
  must(bind(listener, (struct sockaddr *)&address, sizeof address), "bind");
  must(listen(listener, 4096), "listen");
  getsockname(listener, (struct sockaddr *)&address, &(socklen_t){sizeof address});
  if (must(fork(), "fork") == 0) pin(arguments[4]), read_until_closed(&address);
  pin(arguments[3]);

  static int sockets[SOCKETS];
  for (int i = 0; i < SOCKETS; i++) {
    sockets[i] = must(accept(listener, 0, 0), "accept");
    setsockopt(sockets[i], IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
  }
  if (uring) open_ring();

  long start = nanos(CLOCK_MONOTONIC), cpu = nanos(CLOCK_PROCESS_CPUTIME_ID), sent = 0;
  while (sent < RATE * SECONDS) {
    for (int i = 0; i < burst; i++, sent++) {
      int fd = sockets[sent * 7919 % SOCKETS];
      if (uring) queue(fd);
      else must(send(fd, frame, BYTES, 0), "send");
    }
    submit();
    long due = start + sent * (1000000000L / RATE);
    struct timespec at = {due / 1000000000L, due % 1000000000L};
    clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &at, 0);
  }
  printf("%s, bursts of %d: %.2f us a write\n", arguments[1], burst,
         (nanos(CLOCK_PROCESS_CPUTIME_ID) - cpu) / 1e3 / sent);
}
