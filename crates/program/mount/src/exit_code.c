/* Glibc loads this into every process of an enclosure. The program leaves its exit code in a page that it
 * shares with the first process, and gives the kernel 0. Every code takes the same steps. */
#define _GNU_SOURCE
#undef _FORTIFY_SOURCE
#include <fcntl.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

/* exit_code.rs has the same path and layout. */
#define PAGE_PATH "/dev/shm/.tallyguard-exit-code"
static struct {
    atomic_int owner;
    atomic_int code;
} *page;
#define HAS_EXITED 0x100

/* A child inherits the page, but its parent needs its true code. */
static int hides(int code) {
    if (!page || page->owner != getpid()) return 0;
    int unset = 0;
    atomic_compare_exchange_strong(&page->code, &unset, HAS_EXITED | (code & 0xff));
    return 1;
}

void _exit(int code) {
    for (;;) syscall(SYS_exit_group, hides(code) ? 0 : code);
}

void _Exit(int code) { _exit(code); }

/* Glibc's `exit` does not call the `_exit` above. Called again, it runs the remaining handlers and flushes. */
static void after_exit(int code, void *unused) {
    (void)unused;
    if (hides(code)) exit(0);
}

/* This is what `at_quick_exit` calls. Glibc gives the handler the code as well. */
int __cxa_at_quick_exit(void (*handler)(void *, int), void *library);

static void after_quick_exit(void *unused, int code) {
    (void)unused;
    if (hides(code)) quick_exit(0);
}

__attribute__((constructor)) static void begin(void) {
    if (getppid() != 1) return;
    int file = open(PAGE_PATH, O_RDWR | O_CLOEXEC);
    if (file < 0) return;
    void *mapped = mmap(0, sizeof *page, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    close(file);
    if (mapped == MAP_FAILED) return;
    page = mapped;
    /* The program comes before any orphan, and keeps its id across an `exec`. */
    int nobody = 0;
    atomic_compare_exchange_strong(&page->owner, &nobody, getpid());
    on_exit(after_exit, 0);
    __cxa_at_quick_exit(after_quick_exit, 0);
}
