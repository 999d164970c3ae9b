// By LD_PRELOAD: each stat of an object takes half a millisecond, as on a network file system.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

int statx(int folder, const char *restrict path, int flags, unsigned mask,
          struct statx *restrict out) {
    static __typeof__(&statx) real;
    if (!real) real = dlsym(RTLD_NEXT, "statx");
    const char *volatile name = path;  // Rust probes for statx with a null path.
    if (name && strstr(name, "/snapshots/")) usleep(500);
    return real(folder, path, flags, mask, out);
}
