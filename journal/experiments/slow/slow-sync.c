// Makes every fsync and fdatasync take 5 ms longer.
//   gcc -shared -fPIC -o slow-sync.so slow-sync.c && LD_PRELOAD=$PWD/slow-sync.so waypost bench ...
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int descriptor) {
  usleep(5000);
  return syscall(SYS_fsync, descriptor);
}

int fdatasync(int descriptor) {
  usleep(5000);
  return syscall(SYS_fdatasync, descriptor);
}
