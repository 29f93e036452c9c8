// Makes a machine's processes share one slow disk. It is loaded with LD_PRELOAD: see mod.rs.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

// A large write queues piece by piece, so that small ones pass in between.
#define PIECE (256 << 10)

// Times are in nanoseconds. A cap of zero is none.
static struct {
    _Atomic int64_t flush_time, flush_gap, mib_time;
    _Atomic int64_t flushes, bytes;
    _Atomic int64_t flushes_free_at, bytes_free_at;
} *disk;
static dev_t device;

__attribute__((constructor)) static void attach(void) {
    struct stat status;
    int file = open(getenv("BENCH_DISK"), O_RDWR);
    if (file < 0 || fstat(file, &status) < 0) abort();
    device = status.st_dev;
    disk = mmap(NULL, sizeof *disk, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    if (disk == MAP_FAILED) abort();
    close(file);
}

static int64_t later(int64_t a, int64_t b) { return a > b ? a : b; }

static int64_t now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1000000000 + time.tv_nsec;
}

static void sleep_until(int64_t end) {
    struct timespec time = {end / 1000000000, end % 1000000000};
    while (now() < end) clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &time, NULL);
}

// Returns when the queue begins to serve what arrives now.
static int64_t join(_Atomic int64_t *free_at, int64_t time) {
    int64_t seen = *free_at, start;
    do start = later(seen, now());
    while (!atomic_compare_exchange_weak(free_at, &seen, start + time));
    return start;
}

// A writer waits only once the disk is more than a piece behind.
static ssize_t wrote(int file, ssize_t bytes) {
    struct stat status;
    int64_t mib_time = disk ? disk->mib_time : 0;
    // Eight bytes are how threads wake each other.
    if (bytes <= 8 || !mib_time || fstat(file, &status) < 0) return bytes;
    if (!S_ISREG(status.st_mode) || status.st_dev != device) return bytes;
    disk->bytes += bytes;
    for (ssize_t left = bytes; left > 0; left -= PIECE) {
        int64_t time = (left < PIECE ? left : PIECE) * mib_time >> 20;
        sleep_until(join(&disk->bytes_free_at, time) + time - (PIECE * mib_time >> 20));
    }
    return bytes;
}

static int flush(long call, int file) {
    int64_t start = later(disk->bytes_free_at, join(&disk->flushes_free_at, disk->flush_gap));
    disk->flushes++;
    int result = syscall(call, file), error = errno;
    sleep_until(start + disk->flush_time);
    errno = error;
    return result;
}

int fsync(int file) { return flush(SYS_fsync, file); }
int fdatasync(int file) { return flush(SYS_fdatasync, file); }

ssize_t write(int file, const void *data, size_t bytes) {
    return wrote(file, syscall(SYS_write, file, data, bytes));
}
ssize_t writev(int file, const struct iovec *parts, int count) {
    return wrote(file, syscall(SYS_writev, file, parts, count));
}
ssize_t pwrite(int file, const void *data, size_t bytes, off_t at) {
    return wrote(file, syscall(SYS_pwrite64, file, data, bytes, at));
}
ssize_t pwritev(int file, const struct iovec *parts, int count, off_t at) {
    return wrote(file, syscall(SYS_pwritev, file, parts, count, at, 0));
}
ssize_t pwrite64(int, const void *, size_t, off64_t) __attribute__((alias("pwrite")));
ssize_t pwritev64(int, const struct iovec *, int, off64_t) __attribute__((alias("pwritev")));
