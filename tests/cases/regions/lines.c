// The lines between regions, for a kernel without netem. It passes IP packets between the tun devices r0 to r3, which have
// the addresses 10.99.N.1. Each line of standard input, "FROM TO MICROSECONDS", sets the delay of one direction. A negative
// delay drops everything, including what is on its way.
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

enum { PLACES = 4, PACKETS_AT_ONCE = 256, IDLE_MICROS = 100000, PLACE_IN_DESTINATION = 18 };

struct packet {
    struct packet *next;
    long due, size;
    unsigned char bytes[];
};

static struct line {
    struct packet *first, *last;
    long delay;
} lines[PLACES][PLACES];

// The devices, and then standard input.
static struct pollfd files[PLACES + 1] = {[PLACES] = {.fd = 0, .events = POLLIN}};

static long now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1000000 + time.tv_nsec / 1000;
}

// Returns when the next packet is due.
static long deliver(void) {
    long next = now() + IDLE_MICROS;
    for (int from = 0; from < PLACES; from++) {
        for (int to = 0; to < PLACES; to++) {
            struct line *line = &lines[from][to];
            struct packet *packet;
            while ((packet = line->first) && packet->due <= now()) {
                if (line->delay >= 0 && write(files[to].fd, packet->bytes, packet->size) < 0) perror("write");
                line->first = packet->next;
                free(packet);
            }
            if (packet && packet->due < next) next = packet->due;
        }
    }
    return next;
}

static void take(int from) {
    static unsigned char bytes[65536];
    long size;
    for (int count = 0; count < PACKETS_AT_ONCE && (size = read(files[from].fd, bytes, sizeof bytes)) > 0; count++) {
        int to = bytes[PLACE_IN_DESTINATION];
        if (bytes[0] >> 4 != 4 || to >= PLACES || lines[from][to].delay < 0) continue;
        struct line *line = &lines[from][to];
        struct packet *packet = malloc(sizeof *packet + size);
        *packet = (struct packet){.due = now() + line->delay, .size = size};
        memcpy(packet->bytes, bytes, size);
        *(line->first ? &line->last->next : &line->first) = packet;
        line->last = packet;
    }
}

int main(void) {
    for (int place = 0; place < PLACES; place++) {
        struct ifreq request = {.ifr_flags = IFF_TUN | IFF_NO_PI};
        sprintf(request.ifr_name, "r%d", place);
        files[place] = (struct pollfd){.fd = open("/dev/net/tun", O_RDWR | O_NONBLOCK), .events = POLLIN};
        if (ioctl(files[place].fd, TUNSETIFF, &request)) return perror("/dev/net/tun"), 1;
    }
    setbuf(stdin, NULL);
    puts("ready");
    fflush(stdout);
    for (;;) {
        long wait = deliver() - now();
        ppoll(files, PLACES + 1, &(struct timespec){.tv_nsec = wait > 0 ? wait * 1000 : 0}, NULL);
        for (int place = 0; place < PLACES; place++) {
            if (files[place].revents) take(place);
        }
        if (files[PLACES].revents) {
            char text[64];
            unsigned from, to;
            long micros;
            if (!fgets(text, sizeof text, stdin)) return 0;
            if (sscanf(text, "%u %u %ld", &from, &to, &micros) == 3 && from < PLACES && to < PLACES) lines[from][to].delay = micros;
        }
    }
}
