// Gives PostgreSQL the disk that `--disk fsync=...` gives Rookery: each flush really happens, and
// takes at least FLUSH_MICROS. It is loaded with LD_PRELOAD.
#include <errno.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static int flush(long call, int file) {
    struct timespec end;
    clock_gettime(CLOCK_MONOTONIC, &end);
    long long nanos = end.tv_nsec + FLUSH_MICROS * 1000LL;
    end = (struct timespec){end.tv_sec + nanos / 1000000000, nanos % 1000000000};
    int result = syscall(call, file), error = errno;
    while (clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &end, NULL) == EINTR) {}
    errno = error;
    return result;
}

int fsync(int file) { return flush(SYS_fsync, file); }
int fdatasync(int file) { return flush(SYS_fdatasync, file); }
