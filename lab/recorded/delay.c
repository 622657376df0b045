// A delay line: reads packets from the tun device that its argument names, and writes them back later.
// Each line of standard input sets the delay, in milliseconds.
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

enum { SLOTS = 60000, BURST = 256 };

static struct packet {
    double due;
    ssize_t length;
    char bytes[1600];
} queue[SLOTS];

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec * 1e-9;
}

int main(int count, char **arguments) {
    if (count != 2) return 2;
    int device = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
    struct ifreq request = {.ifr_flags = IFF_TUN | IFF_NO_PI};
    strncpy(request.ifr_name, arguments[1], IFNAMSIZ - 1);
    if (ioctl(device, TUNSETIFF, &request)) return 1;
    puts("ready");
    fflush(stdout);

    long head = 0, tail = 0;
    double delay = 0;
    for (;;) {
        struct pollfd sources[] = {{device, POLLIN, 0}, {STDIN_FILENO, POLLIN, 0}};
        double wait = head < tail ? queue[head % SLOTS].due - now() : 1;
        if (wait < 0) wait = 0;
        struct timespec timeout = {(long)wait, (wait - (long)wait) * 1e9};
        ppoll(sources, 2, &timeout, NULL);
        if (sources[1].revents) {
            char line[64] = {0};
            if (read(STDIN_FILENO, line, sizeof line - 1) <= 0) return 0;
            delay = atof(line) / 1000;
        }
        for (int taken = 0; taken < BURST && tail - head < SLOTS; taken++, tail++) {
            struct packet *packet = &queue[tail % SLOTS];
            packet->length = read(device, packet->bytes, sizeof packet->bytes);
            if (packet->length <= 0) break;
            packet->due = now() + delay;
        }
        for (double time = now(); head < tail && queue[head % SLOTS].due <= time; head++) {
            struct packet *packet = &queue[head % SLOTS];
            if (write(device, packet->bytes, packet->length) < 0) continue;  // It is lost, as on a wire.
        }
    }
}
