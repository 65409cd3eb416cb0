// For LD_PRELOAD. Every disk seems to have 400 MiB, with 136 MiB free less the open spill files.
#define _GNU_SOURCE
#include <dirent.h>
#include <limits.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

// They are unlinked, so only their descriptors lead to them.
static long spilled_bytes(void) {
  DIR *files = opendir("/proc/self/fd");
  if (!files) return 0;
  long bytes = 0;
  for (struct dirent *file; (file = readdir(files));) {
    char path[PATH_MAX] = {0};
    struct stat about;
    if (readlinkat(dirfd(files), file->d_name, path, sizeof path - 1) > 0 &&
        strstr(path, "/spill") && fstatat(dirfd(files), file->d_name, &about, 0) == 0)
      bytes += about.st_size;
  }
  closedir(files);
  return bytes;
}

int statvfs64(const char *path, struct statvfs64 *disk) {
  long left = (136L << 20) - spilled_bytes();
  *disk = (struct statvfs64){.f_bsize = 4096, .f_frsize = 4096, .f_blocks = (400L << 20) / 4096};
  disk->f_bfree = disk->f_bavail = left > 0 ? left / 4096 : 0;
  return 0;
}
