// Preloaded, this puts a process's wall clock ahead by AHEAD_S seconds. If AHEAD_WHILE
// names a file, it does so only while that exists.
// A node hangs at its start under libfaketime.
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (result != 0 || clock != CLOCK_REALTIME) return result;
    const char *file = getenv("AHEAD_WHILE");
    if (!file || access(file, F_OK) == 0) time->tv_sec += AHEAD_S;
    return result;
}
