// Copies of a lane over a tunnel that stalls and drops, between two network namespaces of its own.
//   cc -O2 -pthread THIS_FILE -o tunnel && unshare -Urn ./tunnel SECONDS MTU LOSS STALL_MS STALLED_SHARE DROPS_IN_STALL BYTES GAP_MS
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <linux/tcp.h>
#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>
#define MUST(x) do { if ((x) < 0) { perror(#x); exit(1); } } while (0)
enum { EACH = 6, RING = 8192 };
struct { char *control; int least_ms, thin; } kinds[] = {
  {"cubic", 200}, {"cubic", 50}, {"bbr", 200}, {"bbr", 50}};
enum { KINDS = sizeof kinds / sizeof *kinds };
double seconds, loss, stall, share, drops, gap, start; int mtu, bytes, tun[2];
struct copy { int from, to, count; double late[100000]; } copies[KINDS][EACH];
double now() { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec * 1e3 + t.tv_nsec / 1e6; }
int side(int n) {
  MUST(unshare(CLONE_NEWNET));
  struct ifreq r = {.ifr_name = "t", .ifr_flags = IFF_TUN | IFF_NO_PI};
  int fd = open("/dev/net/tun", O_RDWR | O_NONBLOCK); MUST(fd); MUST(ioctl(fd, TUNSETIFF, &r));
  char c[200]; sprintf(c, "ip addr add 10.9.0.%d/24 dev t && ip link set dev t mtu %d txqueuelen 9000 up", n, mtu);
  if (system(c)) exit(1);
  return fd;
}
void *tunnel(void *_) {
  static struct { double due; int to, n; char b[9100]; } q[RING]; long head = 0, tail = 0;
  double from = 0, until = 0;
  for (;;) {
    struct pollfd p[] = {{tun[0], POLLIN}, {tun[1], POLLIN}};
    ppoll(p, 2, &(struct timespec){0, 300000}, 0);
    double t = now();
    if (share && t > until) { from = t + drand48() * stall * (1 - share) / share; until = from + drand48() * stall; }
    int stalled = t >= from && t < until;
    for (int s = 0; s < 2; s++)
      while (tail - head < RING && (q[tail % RING].n = read(tun[s], q[tail % RING].b, 9100)) > 0) {
        if (start && drand48() < (stalled && drops > loss ? drops : loss)) continue;
        q[tail % RING].due = t + .5; q[tail++ % RING].to = !s;
      }
    for (; !stalled && head < tail && q[head % RING].due <= t; head++)
      if (write(tun[q[head % RING].to], q[head % RING].b, q[head % RING].n) < 0) perror("write");
  }
}
void *send_all(void *it) {
  struct copy *c = it; char *b = calloc(bytes, 1);
  for (double due = start + drand48() * gap; ; due += gap) {
    double wait = due - now(); if (wait > 0) usleep(wait * 1e3);
    memcpy(b, &due, 8); MUST(send(c->from, b, bytes, 0));
  }
}
void *take_all(void *it) {
  struct copy *c = it; char *b = malloc(bytes);
  while (recv(c->to, b, bytes, MSG_WAITALL) == bytes) c->late[c->count++] = now() - *(double *)b;
  return 0;
}
void tune(int fd, int k) {
  MUST(setsockopt(fd, 6, TCP_NODELAY, &(int){1}, 4));
  MUST(setsockopt(fd, 6, TCP_NOTSENT_LOWAT, &(int){256 << 10}, 4));
  MUST(setsockopt(fd, 6, TCP_CONGESTION, kinds[k].control, strlen(kinds[k].control)));
  MUST(setsockopt(fd, 6, 45 /* TCP_RTO_MIN_US */, &(int){kinds[k].least_ms * 1000}, 4));
  MUST(setsockopt(fd, 6, TCP_THIN_LINEAR_TIMEOUTS, &kinds[k].thin, 4));
}
int order(const void *a, const void *b) { return (*(double *)a > *(double *)b) - (*(double *)a < *(double *)b); }
int main(int n, char **a) {
  seconds = atof(a[1]); mtu = atoi(a[2]); loss = atof(a[3]); stall = atof(a[4]); share = atof(a[5]); drops = atof(a[6]); bytes = atoi(a[7]); gap = atof(a[8]);
  srand48(getpid()); pthread_t t;
  struct sockaddr_in at = {AF_INET, htons(7000), {inet_addr("10.9.0.1")}};
  tun[0] = side(1); int l = socket(AF_INET, SOCK_STREAM, 0); MUST(bind(l, (void *)&at, sizeof at)); listen(l, 99);
  tun[1] = side(2); pthread_create(&t, 0, tunnel, 0);
  for (int k = 0; k < KINDS; k++) for (struct copy *c = copies[k]; c < copies[k] + EACH; c++) {
    c->from = socket(AF_INET, SOCK_STREAM, 0); MUST(connect(c->from, (void *)&at, sizeof at));
    MUST(c->to = accept(l, 0, 0)); tune(c->from, k); tune(c->to, k);
  }
  start = now();
  for (int k = 0; k < KINDS; k++) for (int i = 0; i < EACH; i++) { pthread_create(&t, 0, send_all, &copies[k][i]); pthread_create(&t, 0, take_all, &copies[k][i]); }
  usleep(seconds * 1e6);
  printf("MTU %d, loss %g, stalls of up to %g ms for %g of the time that drop %g, %d bytes each %g ms\n", mtu, loss, stall, share, drops, bytes, gap);
  for (int k = 0; k < KINDS; k++) {
    static double all[300000]; int m = 0, over = 0; double resent = 0, sent = 0;
    for (struct copy *c = copies[k]; c < copies[k] + EACH; c++) {
      int have = c->count; memcpy(all + m, c->late, 8 * have); m += have;
      for (int i = have; i < seconds * 1e3 / gap; i++) all[m++] = seconds * 1e3 - i * gap;
      struct tcp_info info; getsockopt(c->from, 6, TCP_INFO, &info, &(socklen_t){sizeof info});
      resent += info.tcpi_total_retrans; sent += info.tcpi_data_segs_out;
    }
    qsort(all, m, 8, order); for (int i = 0; i < m; i++) over += all[i] > 250;
    printf("  %-5s %3d ms %s p50 %5.0f  p99 %5.0f  over 250 ms %5.1f%%  resent %4.1f%%\n", kinds[k].control, kinds[k].least_ms, kinds[k].thin ? "thin" : "    ", all[m / 2], all[m * 99 / 100], 100. * over / m, 100 * resent / sent);
  }
}
