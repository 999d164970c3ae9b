// Preloaded, this puts a process's wall clock ahead by AHEAD_S seconds.
// A node hangs at its start under libfaketime.
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (result == 0 && clock == CLOCK_REALTIME) time->tv_sec += AHEAD_S;
    return result;
}
