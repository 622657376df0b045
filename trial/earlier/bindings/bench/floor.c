/* Times what a lone call is made of, with no Tallyguard. Usage: floor FOLDER PAUSE_US */
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <sched.h>
#include <semaphore.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

enum { RUNS = 400, RECORD = 150, BLOCK = 4096 };

static _Alignas(BLOCK) char bytes[16 * BLOCK];
static const char *folder;
static int cached, direct;
static sem_t ask, answer;
static pthread_t other;
static cpu_set_t all_cores;
static long long began, woke;
static bool is_pinned;

static void check(bool ok) {
    if (!ok) perror("floor"), exit(1);
}

static long long now_ns(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000000LL + now.tv_nsec;
}

static long long append(int run) {
    check(pwrite(cached, bytes, RECORD, run * RECORD) > 0 && !fdatasync(cached));
    return now_ns();
}

static long long append_directly(int run) {
    check(pwrite(direct, bytes, BLOCK, run * RECORD / BLOCK * BLOCK) > 0 && !fdatasync(direct));
    return now_ns();
}

static long long append_past_the_end(int run) {
    return append(run + sizeof bytes / RECORD);
}

/* As for a volume with a checkpoint and a log. */
static long long check_directory(int run) {
    struct statx found;
    check(!statx(AT_FDCWD, folder, 0, STATX_INO | STATX_SIZE, &found));
    for (int file = 0; file < 2; file++)
        check(!statx(AT_FDCWD, "cached", 0, STATX_INO | STATX_SIZE, &found) && pread(cached, bytes, 16, run) > 0);
    return now_ns();
}

static void *answer_wake_ups(void *nothing) {
    while (!sem_wait(&ask)) {
        if (is_pinned) check(!sched_setaffinity(0, sizeof all_cores, &all_cores));
        woke = now_ns();
        sem_post(&answer);
    }
    return nothing;
}

static long long wake(int run) {
    check(run >= 0 && !sem_post(&ask) && !sem_wait(&answer));
    return woke;
}

static long long wake_on_this_core(int run) {
    cpu_set_t here = {0};
    CPU_SET(sched_getcpu(), &here);
    check(is_pinned = !pthread_setaffinity_np(other, sizeof here, &here));
    return wake(run);
}

static int compare(const void *left, const void *right) {
    return (*(const long long *)left > *(const long long *)right) - (*(const long long *)left < *(const long long *)right);
}

static void show(const char *name, long long (*step)(int), int pause_us) {
    long long took[RUNS];
    for (int run = 0; run < RUNS; run++) {
        usleep(pause_us);
        began = now_ns();
        took[run] = step(run) - began;
    }
    qsort(took, RUNS, sizeof *took, compare);
    printf("%s %.1f; ", name, took[RUNS / 2] / 1e3);
}

static int zeroed(const char *name, int flags) {
    int file = open(name, O_RDWR | O_CREAT | O_TRUNC | flags, 0600);
    check(write(file, bytes, sizeof bytes) > 0 && !fsync(file));
    return file;
}

int main(int count, char **arguments) {
    check(count == 3 && !chdir(folder = arguments[1]));
    int pause_us = atoi(arguments[2]);
    cached = zeroed("cached", 0), direct = zeroed("direct", O_DIRECT);
    check(!sched_getaffinity(0, sizeof all_cores, &all_cores));
    check(!pthread_create(&other, NULL, answer_wake_ups, NULL));
    show("sync", append, pause_us);
    show("direct", append_directly, pause_us);
    show("growing", append_past_the_end, pause_us);
    show("checks", check_directory, pause_us);
    show("wake-up", wake, pause_us);
    show("on one core", wake_on_this_core, pause_us);
    puts("median µs");
    return 0;
}
