/* Stands between a program and its syncs. It prints what each one covers, for power_cut.py, and
 * with the argument `--fail=N` it fails the one with that number. With `--fail=N,stop=M` it also
 * stops the process at step M, where a step is the end of a sync or of a look at a marker.
 * The variable FAILING_DISK can take the place of the argument, and SYNC_LOG names a file to print to. */
#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int syncs_before_failure = -1, steps_before_stop = -1;

__attribute__((constructor)) static void read_arguments(int count, char **arguments) {
    const char *setting = getenv("FAILING_DISK") ?: arguments[count - 1];
    sscanf(setting, "--fail=%d,stop=%d", &syncs_before_failure, &steps_before_stop);
    if (getenv("SYNC_LOG")) stdout = fopen(getenv("SYNC_LOG"), "a");
}

static void step(void) {
    if (steps_before_stop-- != 0) return;
    printf("stopped %d\n", (int)getpid());
    fflush(stdout);
    raise(SIGSTOP);
}

static void print_names(const char *path) {
    DIR *directory = opendir(path);
    for (struct dirent *entry; (entry = readdir(directory));) printf(" %s", entry->d_name);
    closedir(directory);
}

static void print_bytes(const char *path) {
    FILE *file = fopen(path, "r");
    putchar(' ');
    for (int byte; (byte = getc(file)) != EOF;) printf("%02x", byte);
    fclose(file);
}

/* Linux reports a failed write once to each open file, and a duplicate shares that report.
 * F_SETSIG keeps a number in the same place. */
static void owe_each_open_file_an_error(int descriptor) {
    struct stat failed, other;
    fstat(descriptor, &failed);
    for (int each = 0; each < 1024; each++)
        if (!fstat(each, &other) && other.st_dev == failed.st_dev && other.st_ino == failed.st_ino)
            fcntl(each, F_SETSIG, SIGUSR1);
}

int fsync(int descriptor) {
    char path[32];
    struct statx facts;
    snprintf(path, sizeof path, "/proc/self/fd/%d", descriptor);
    if (statx(descriptor, "", AT_EMPTY_PATH, STATX_BASIC_STATS | STATX_BTIME, &facts)) return -1;
    flockfile(stdout);
    int fails = syncs_before_failure-- == 0;
    if (fails && S_ISREG(facts.stx_mode)) owe_each_open_file_an_error(descriptor);
    fails |= fcntl(descriptor, F_GETSIG) == SIGUSR1;
    fcntl(descriptor, F_SETSIG, 0);
    printf("sync %s %s %llu-%lld.%09u", fails ? "failed" : "done",
           S_ISDIR(facts.stx_mode) ? "directory" : "file", facts.stx_ino, facts.stx_btime.tv_sec,
           facts.stx_btime.tv_nsec);
    (S_ISDIR(facts.stx_mode) ? print_names : print_bytes)(path);
    putchar('\n');
    fflush(stdout);
    step();
    funlockfile(stdout);
    errno = EIO;
    return fails ? -1 : 0;
}

int fdatasync(int descriptor) {
    return fsync(descriptor);
}

int close(int descriptor) {
    char link[32], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, ".syncing")) step();
    return (int)syscall(SYS_close, descriptor);
}
