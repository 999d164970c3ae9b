// Faults of a node's disk. Each node loads this by LD_PRELOAD, and AUDIT_DISK_FAULT names a file that says what is wrong just now:
// "sync" and "read" have those calls fail on the files of the log, and "slow" delays each read of them. With no such file all is well.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

// Longer than any reader's patience with one request.
enum { SLOW_READ_S = 4 };

// Each hit leaves a line in the node's log, so that an episode can tell that its fault was placed.
static int suffers(int descriptor, const char *fault) {
    char now[16] = "", link[64], path[4096] = "";
    int file = open(getenv("AUDIT_DISK_FAULT"), O_RDONLY | O_CLOEXEC);
    if (file < 0) return 0;
    int is_on = read(file, now, sizeof now - 1) > 0 && !strcmp(now, fault);
    close(file);
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (!is_on || readlink(link, path, sizeof path - 1) < 0 || !strstr(path, "/log-")) return 0;
    dprintf(STDERR_FILENO, "audit-disk-fault %s\n", fault);
    return 1;
}

int fdatasync(int descriptor) {
    int (*real)(int) = dlsym(RTLD_NEXT, "fdatasync");
    return suffers(descriptor, "sync") ? (errno = EIO, -1) : real(descriptor);
}

ssize_t pread64(int descriptor, void *to, size_t count, off64_t at) {
    ssize_t (*real)(int, void *, size_t, off64_t) = dlsym(RTLD_NEXT, "pread64");
    if (suffers(descriptor, "slow")) sleep(SLOW_READ_S);
    return suffers(descriptor, "read") ? (errno = EIO, -1) : real(descriptor, to, count, at);
}
