// For LD_PRELOAD. While the file that $HOLD_DELETIONS names exists, deleting a segment hangs.
// The first deletion that hangs writes a byte to that file.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int unlink(const char *path) {
  const char *gate = getenv("HOLD_DELETIONS");
  const char *suffix = strrchr(path, '.');
  if (gate && suffix && strcmp(suffix, ".log") == 0) {
    int file = open(gate, O_WRONLY);
    if (file >= 0 && (write(file, "!", 1) != 1 || close(file) != 0)) abort();
    while (access(gate, F_OK) == 0) usleep(10000);
  }
  return unlinkat(AT_FDCWD, path, 0);
}
