// wire OUTER INNER FILE MBITS QUEUE_MS: a cable between two new tap devices. FILE has an int, the
// delay of each way in microseconds. Unless MBITS is 0, each way carries that much, and drops what
// would queue for longer.
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

typedef struct {
    long due, n;
    int to, size;
    char data[];
} Frame;

static Frame *heap[1 << 20];
static int count;
static long serial;

static long now() {
    struct timespec t;
    clock_gettime(CLOCK_MONOTONIC, &t);
    return t.tv_sec * 1000000L + t.tv_nsec / 1000;
}

static int less(Frame *a, Frame *b) { return a->due < b->due || (a->due == b->due && a->n < b->n); }

static void push(long due, int to, char *data, int size) {
    if (count == 1 << 20) return;
    Frame *f = malloc(sizeof *f + size);
    *f = (Frame){due, serial++, to, size};
    memcpy(f->data, data, size);
    int i = count++;
    for (; i && less(f, heap[(i - 1) / 2]); i = (i - 1) / 2) heap[i] = heap[(i - 1) / 2];
    heap[i] = f;
}

static Frame *pop() {
    Frame *top = heap[0], *f = heap[--count];
    int i = 0;
    for (int c; (c = 2 * i + 1) < count; i = c) {
        if (c + 1 < count && less(heap[c + 1], heap[c])) c++;
        if (!less(heap[c], f)) break;
        heap[i] = heap[c];
    }
    heap[i] = f;
    return top;
}

int main(int argc, char **argv) {
    struct pollfd taps[2];
    static char data[70000];
    long last[2] = {0, 0}, free_at[2] = {0, 0}, mbits = argc > 5 ? atol(argv[4]) : 0,
         queue = mbits ? 1000 * atol(argv[5]) : 0;
    srandom(getpid() ^ now());
    for (int i = 0; i < 2; i++) {
        struct ifreq r = {.ifr_flags = IFF_TAP | IFF_NO_PI};
        strcpy(r.ifr_name, argv[2 - i]);
        taps[i] = (struct pollfd){open("/dev/net/tun", O_RDWR | O_NONBLOCK), POLLIN};
        if (ioctl(taps[i].fd, TUNSETIFF, &r)) return perror("tap"), 1;
    }
    volatile int *delay = mmap(0, sizeof *delay, PROT_READ, MAP_SHARED, open(argv[3], O_RDONLY), 0);
    puts("up");
    fflush(stdout);
    for (;;) {
        long wait = count ? heap[0]->due - now() : 1000000;
        if (wait < 0) wait = 0;
        ppoll(taps, 2, &(struct timespec){wait / 1000000, wait % 1000000 * 1000}, 0);
        for (int i = 0; i < 2; i++) {
            if (taps[i].revents & (POLLERR | POLLNVAL)) return 0;
            for (int size, k = 0;
                 taps[i].revents && k < 64 && (size = read(taps[i].fd, data, sizeof data)) > 0;
                 k++) {
                long sent = now();
                if (mbits) {
                    if (free_at[i] > sent + queue) continue;
                    sent = free_at[i] = (free_at[i] > sent ? free_at[i] : sent) + size * 8 / mbits;
                }
                if (sent + *delay > last[i]) last[i] = sent + *delay;
                push(last[i], taps[!i].fd, data, size);
            }
        }
        for (long t = now(); count && heap[0]->due <= t;) {
            Frame *f = pop();
            if (write(f->to, f->data, f->size)) {
            }
            free(f);
        }
    }
}
