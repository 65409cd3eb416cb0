// The least that the kernel charges for a replica's work, on this machine and at this moment. It
// times a wake-up, a message, a sync and an append, and adds up how many of each a region needs.
//   cc -O2 -pthread -o floor bench/floors/replica-floor.c && taskset -c 0,1 ./floor FOLDER
// FOLDER is on the disk to measure. The sums leave out TLS, compression and the index.
#define _GNU_SOURCE
#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/eventfd.h>
#include <time.h>
#include <unistd.h>

enum { TIMES = 2000, PAUSE_US = 300, SMALL = 128, BATCH = 18000, APPEND = 256 << 10 };

static char sent[APPEND] = {1}, received[APPEND];

static long must(long result, const char *what) {
  if (result < 0) perror(what), exit(1);
  return result;
}

static double cpu_us(void) {
  struct timespec now;
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &now);
  return now.tv_sec * 1e6 + now.tv_nsec / 1e3;
}

static void *drain(void *fd) {
  while (read(*(int *)fd, received, sizeof received) > 0) {}
  return NULL;
}

// Each write finds its reader asleep. With no bytes, only the writer's own pause is timed.
static double paced_writes_us(int to, int from, int bytes) {
  pthread_t reader;
  pthread_create(&reader, NULL, drain, &from);
  double start = cpu_us();
  for (int i = 0; i < TIMES; i++) {
    if (bytes > 0) must(write(to, sent, bytes), "write");
    usleep(PAUSE_US);
  }
  double each = (cpu_us() - start) / TIMES;
  pthread_cancel(reader);
  pthread_join(reader, NULL);
  return each;
}

static void connect_pair(int *near, int *far) {
  struct sockaddr_in at = {.sin_family = AF_INET, .sin_addr.s_addr = htonl(INADDR_LOOPBACK)};
  socklen_t length = sizeof at;
  int listener = must(socket(AF_INET, SOCK_STREAM, 0), "socket"), on = 1;
  must(bind(listener, (void *)&at, length), "bind");
  must(listen(listener, 1), "listen");
  must(getsockname(listener, (void *)&at, &length), "getsockname");
  *near = must(socket(AF_INET, SOCK_STREAM, 0), "socket");
  must(setsockopt(*near, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on), "setsockopt");
  must(connect(*near, (void *)&at, length), "connect");
  *far = must(accept(listener, NULL, NULL), "accept");
}

// In place, as the write-ahead log does.
static double sync_us(int file) {
  must(pwrite(file, sent, APPEND, 0), "pwrite");
  must(fsync(file), "fsync");
  double start = cpu_us();
  for (int i = 0; i < TIMES / 4; i++) {
    must(pwrite(file, sent, BATCH, i % 8 * BATCH), "pwrite");
    must(fdatasync(file), "fdatasync");
  }
  return (cpu_us() - start) / (TIMES / 4);
}

static double append_us_per_mb(int file) {
  enum { WRITES = 256 };
  double start = cpu_us();
  for (int i = 0; i < WRITES; i++) must(write(file, sent, APPEND), "write");
  must(fdatasync(file), "fdatasync");
  return (cpu_us() - start) / (WRITES * (APPEND / 1e6));
}

int main(int count, char **arguments) {
  if (count != 2) return fprintf(stderr, "usage: %s FOLDER\n", arguments[0]), 2;
  int file = must(open(arguments[1], O_TMPFILE | O_WRONLY, 0600), arguments[1]);
  int event = must(eventfd(0, 0), "eventfd"), near, far;
  connect_pair(&near, &far);

  double pause = paced_writes_us(event, event, 0);
  double wake = paced_writes_us(event, event, 8) - pause;
  double small = paced_writes_us(near, far, SMALL) - pause;
  double batch = paced_writes_us(near, far, BATCH) - pause;
  double sync = sync_us(file), append = append_us_per_mb(file);
  printf("processor time in us: wake-up %.0f; message, both ends: %d B %.0f, %d B %.0f; ", wake,
         SMALL, small, BATCH, batch);
  printf("sync %.0f; append %.0f a MB\n", sync, append);

  // Each round it takes 16 lanes' batches and 3 columns' slices, and acknowledges 8 lanes. At best
  // they come together, and need one sync and one hand-off to each of four threads.
  double large = (19 * batch + 8 * small + sync + 4 * wake) / 0.024 + 12 * append;
  printf("floor, one replica of 40 at the full feed: %.3f cores\n", large / 1e6);

  // Each round three leaders send two appends and get two acknowledgements, and each replica syncs
  // once and makes four hand-offs. Each publish is a request, an answer and a delivery, of which
  // the region does one end.
  double three = (12 * small + 3 * (sync + 4 * wake)) / 0.009 + 1500 * 1.5 * small;
  printf("floor, three replicas at 1,500 publishes a second: %.3f cores\n", three / 1e6);
}
