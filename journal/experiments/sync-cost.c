// CPU time of the ways to make an entry and its mark durable. See ../what-a-node-pays.md.
// cc -O2 -pthread sync-cost.c && ./a.out, in a folder on the disk in question.
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

enum { ROUNDS = 100, ENTRY = 152 << 10, WAYS = 7 };

static long cpu(void) {
  struct timespec t;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &t);
  return t.tv_sec * 1000000000L + t.tv_nsec;
}

// A mapping's sync interrupts each core that is running the process.
static void *spin(void *unused) {
  for (volatile long i = 0;; i++) {}
  return unused;
}

static int make(const char *name, int flags, const char *bytes, long size, int times) {
  int fd = open(name, O_RDWR | O_CREAT | O_TRUNC | flags, 0600);
  while (times--) write(fd, bytes, size);
  fsync(fd);
  return fd;
}

int main(void) {
  char *bytes = aligned_alloc(4096, ENTRY);
  memset(bytes, 1, ENTRY);
  int logs[] = {make("grown", O_DIRECT, bytes, 0, 0), make("allocated", O_DIRECT, bytes, 0, 0),
                make("recycled", O_DIRECT, bytes, ENTRY, ROUNDS), make("sparse", O_DIRECT, bytes, 0, 0)};
  posix_fallocate(logs[1], 0, (long) ENTRY * ROUNDS);
  ftruncate(logs[3], (long) ENTRY * ROUNDS);
  long *mapped = mmap(0, 16, PROT_WRITE, MAP_SHARED, make("mapped", 0, bytes, 16, 1), 0);
  int written = make("written", 0, bytes, 16, 1), direct = make("direct", O_DIRECT, bytes, 4096, 1);
  const char *names[] = {"log, growing", "log, allocated", "log, recycled", "log, sparse",
                         "mark, mapped", "mark, written",  "mark, direct"};
  pthread_t other;
  pthread_create(&other, 0, spin, 0);
  long took[WAYS] = {0};
  for (long i = 0; i < ROUNDS; i++) {
    for (int way = 0; way < WAYS; way++) {
      usleep(5000);
      long before = cpu();
      if (way < 4) pwrite(logs[way], bytes, ENTRY, i * ENTRY), fdatasync(logs[way]);
      if (way == 4) *mapped = i, msync(mapped, 16, MS_SYNC);
      if (way == 5) pwrite(written, &i, 8, 8), fdatasync(written);
      if (way == 6) pwrite(direct, bytes, 4096, 0), fdatasync(direct);
      took[way] += cpu() - before;
    }
  }
  for (int way = 0; way < WAYS; way++) printf("%s: %ld us\n", names[way], took[way] / ROUNDS / 1000);
}
