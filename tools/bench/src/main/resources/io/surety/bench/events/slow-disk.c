/* Preloaded into one node, to give it a slower disk. SURETY_BENCH_DISK names a file that holds a struct disk. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

#define DESCRIPTORS 65536
#define REAL(name) static __typeof__(name) *real; if (!real) real = dlsym(RTLD_NEXT, #name)

static struct disk { _Atomic int64_t force_ns, bytes_a_second, forces; } *disk;
static _Atomic int64_t unforced[DESCRIPTORS], busy_until_ns;

__attribute__((constructor)) static void attach(void) {
    const char *path = getenv("SURETY_BENCH_DISK");
    int fd = path ? open(path, O_RDWR) : -1;
    if (fd < 0) return;
    void *mapped = mmap(0, sizeof *disk, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    disk = mapped == MAP_FAILED ? 0 : mapped;
    close(fd);
}

/* A force queues its file's bytes behind those of earlier forces, and then takes its own time. */
static void wait_for_disk(int fd) {
    if (!disk) return;
    disk->forces++;
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    int64_t now = time.tv_sec * 1000000000LL + time.tv_nsec, done = now, rate = disk->bytes_a_second;
    int64_t bytes = atomic_exchange(&unforced[(unsigned) fd % DESCRIPTORS], 0);
    if (rate && bytes) {
        int64_t before = busy_until_ns;
        do done = (before > now ? before : now) + (int64_t) (1e9 * bytes / rate);
        while (!atomic_compare_exchange_weak(&busy_until_ns, &before, done));
    }
    done += disk->force_ns;
    time = (struct timespec) {done / 1000000000, done % 1000000000};
    while (done > now && clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &time, 0)) {}
}

static ssize_t counted(int fd, ssize_t bytes) {
    if (bytes > 0) unforced[(unsigned) fd % DESCRIPTORS] += bytes;
    return bytes;
}

int fsync(int fd) { REAL(fsync); wait_for_disk(fd); return real(fd); }
int fdatasync(int fd) { REAL(fdatasync); wait_for_disk(fd); return real(fd); }
ssize_t pwrite(int fd, const void *from, size_t n, off_t at) { REAL(pwrite); return counted(fd, real(fd, from, n, at)); }
ssize_t pwrite64(int fd, const void *from, size_t n, off64_t at) { REAL(pwrite64); return counted(fd, real(fd, from, n, at)); }
