// For LD_PRELOAD. While the file that $SLOW_FSYNC names exists, each fsync takes 220 ms more.
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int slowly(long call, int file) {
  const char *gate = getenv("SLOW_FSYNC");
  if (gate && access(gate, F_OK) == 0) usleep(220000);
  return syscall(call, file);
}

int fsync(int file) { return slowly(SYS_fsync, file); }

int fdatasync(int file) { return slowly(SYS_fdatasync, file); }
