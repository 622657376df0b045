/* A closure is left without being ended, and a commit is then made while the mesh is frozen.
 * The first line says how. Unless it has one of these words, the closure's coroutine is suspended.
 *
 *   inside    The coroutines' stacks are parts of the thread's own.
 *   overlap   Two closures wait in turn, and both end before the commit.
 *   moved     Another thread resumes the closure, and ends it.
 *   jump      The closure is left by longjmp.
 *
 * The second line names the handle for the commit: `other`, the closure's `own` connection, or its `tx`. */
#include <pthread.h>
#include <setjmp.h>
#include <ucontext.h>

#include "checking_sql.h"

enum { STACK = 1 << 20 };

static char *stacks;
static ucontext_t hub, coroutines[2];
static jmp_buf outside;
static bool jumps;
static tg_sql *own[2], *tx[2];

static void resume(int which) { swapcontext(&hub, &coroutines[which]); }

static void *resume_elsewhere(void *result) { return resume(0), result; }

static void closure(int which) {
    OK(tg_sql_begin(own[which], &tx[which], &error));
    OK(run(tx[which], "UPDATE t SET v = v + 1"));
    if (jumps) longjmp(outside, 1);
    swapcontext(&coroutines[which], &hub);
    OK(tg_sql_end(tx[which], run(tx[which], "UPDATE t SET v = v * 10"), &error));
    printf("stored %lld\n", number(own[which], "SELECT v FROM t"));
}

static void start(int which) {
    ucontext_t *it = &coroutines[which];
    getcontext(it);
    it->uc_stack.ss_sp = stacks + which * STACK, it->uc_stack.ss_size = STACK, it->uc_link = &hub;
    makecontext(it, (void (*)(void))closure, 1, which);
    resume(which);
}

int main(void) {
    static char line[40];
    char inside[2 * STACK];
    open_both();
    OK(run(other, "CREATE TABLE IF NOT EXISTS t (v)"));
    for (int which = 0; which < 2; which++) {
        OK(tg_sql_open(volume, which ? "second" : "first", &own[which], &error));
        OK(run(own[which], "CREATE TABLE IF NOT EXISTS t AS SELECT 3 AS v"));
        OK(tg_sql_set_busy_timeout(own[which], 100, &error));
    }
    setlinebuf(stdout);
    if (!fgets(line, sizeof line, stdin)) return 0;
    stacks = strstr(line, "inside") ? inside : malloc(sizeof inside);
    if (!(jumps = strstr(line, "jump"))) start(0);
    else if (!setjmp(outside)) closure(0);
    if (strstr(line, "overlap")) start(1), resume(0), resume(1);
    if (strstr(line, "moved")) {
        pthread_t thread;
        CHECK(!pthread_create(&thread, NULL, resume_elsewhere, NULL) && !pthread_join(thread, NULL));
    }
    puts("waiting");
    CHECK(fgets(line, sizeof line, stdin));
    tg_code code = strstr(line, "tx") ? tg_sql_commit(tx[0], &error)
                                      : run(strstr(line, "own") ? own[0] : other, "INSERT INTO t VALUES (1)");
    printf("%s%s\n", code ? error.name : "committed", code && error.in_doubt ? " in doubt" : "");
    return 0;
}
